package meridian.core.wire;

import meridian.core.state.Version;
import meridian.protocol.Channel;
import meridian.protocol.OutputHandler;

/** Opens the outlets of one channel. */
record Outlets(Channel channel, Chain chain, OutputHandler handler, Version version) {
    <E> Outlet<E> open(Outlet.Wrap<E> wrap, int blockLength) {
        return new Outlet<>(channel, chain, handler, version, wrap, blockLength);
    }
}
