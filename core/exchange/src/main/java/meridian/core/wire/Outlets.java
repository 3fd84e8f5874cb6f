package meridian.core.wire;

import meridian.core.state.State;
import meridian.protocol.Channel;

/** Opens the outlets of one channel. */
record Outlets(Channel channel, Transcript transcript, State state) {
    <E> Outlet<E> open(Outlet.Wrap<E> wrap, int blockLength) {
        return new Outlet<>(channel, transcript, state, wrap, blockLength);
    }
}
