package meridian.core.wire;

import meridian.protocol.Channel;
import meridian.protocol.OutputHandler;
import meridian.protocol.sbe.MessageHeaderEncoder;
import org.agrona.MutableDirectBuffer;
import org.agrona.concurrent.UnsafeBuffer;

/** The buffer for one kind of output. Its header is written once, and each message goes out through the chain. */
final class Outlet<E> {
    private static final int STREAM = 0;
    private static final int NUMBER = 8;
    private static final int MESSAGE = 16;

    final E encoder;

    private final Channel channel;
    private final Chain chain;
    private final OutputHandler handler;
    private final byte[] bytes;
    private final UnsafeBuffer buffer;

    @FunctionalInterface
    interface Wrap<E> {
        E wrap(MutableDirectBuffer buffer, int offset, MessageHeaderEncoder header);
    }

    Outlet(Channel channel, Chain chain, OutputHandler handler, Wrap<E> wrap, int blockLength) {
        this.channel = channel;
        this.chain = chain;
        this.handler = handler;
        this.bytes = new byte[MESSAGE + MessageHeaderEncoder.ENCODED_LENGTH + blockLength];
        this.buffer = new UnsafeBuffer(bytes);
        this.encoder = wrap.wrap(buffer, MESSAGE, new MessageHeaderEncoder());
    }

    void send(int key, long number) {
        buffer.putLong(STREAM, (long) key << Integer.SIZE | channel.ordinal());
        buffer.putLong(NUMBER, number);
        chain.cover(bytes, bytes.length);
        handler.onOutput(channel, key, number, buffer, MESSAGE, bytes.length - MESSAGE);
    }
}
