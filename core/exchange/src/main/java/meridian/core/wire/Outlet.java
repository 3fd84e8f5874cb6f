package meridian.core.wire;

import meridian.protocol.Channel;
import meridian.protocol.OutputHandler;
import meridian.protocol.sbe.MessageHeaderEncoder;
import org.agrona.MutableDirectBuffer;
import org.agrona.concurrent.UnsafeBuffer;

/**
 * The buffer for one kind of output. Its header is written once, and each message goes out through the chain.
 * The frequent kinds are written field by field at the encoder's offsets (see {@link Bytes}), and the rest by the encoder.
 */
final class Outlet<E> {
    private static final int STREAM = 0;
    private static final int NUMBER = 8;
    private static final int MESSAGE = 16;
    private static final int BLOCK = MESSAGE + MessageHeaderEncoder.ENCODED_LENGTH;

    final E encoder;

    private final Channel channel;
    private final int channelCode;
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
        this.channelCode = channel.ordinal();
        this.chain = chain;
        this.handler = handler;
        this.bytes = new byte[BLOCK + blockLength];
        this.buffer = new UnsafeBuffer(bytes);
        this.encoder = wrap.wrap(buffer, MESSAGE, new MessageHeaderEncoder());
    }

    Outlet<E> int64(int blockOffset, long value) {
        Bytes.putInt64(bytes, BLOCK + blockOffset, value);
        return this;
    }

    Outlet<E> int32(int blockOffset, int value) {
        Bytes.putInt32(bytes, BLOCK + blockOffset, value);
        return this;
    }

    Outlet<E> int16(int blockOffset, int value) {
        Bytes.putInt16(bytes, BLOCK + blockOffset, (short) value);
        return this;
    }

    Outlet<E> int8(int blockOffset, int value) {
        Bytes.putInt8(bytes, BLOCK + blockOffset, (byte) value);
        return this;
    }

    void send(int key, long number) {
        Bytes.putInt64(bytes, STREAM, (long) key << Integer.SIZE | channelCode);
        Bytes.putInt64(bytes, NUMBER, number);
        chain.cover(bytes, bytes.length);
        handler.onOutput(channel, key, number, buffer, MESSAGE, bytes.length - MESSAGE);
    }
}
