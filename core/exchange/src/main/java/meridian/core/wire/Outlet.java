package meridian.core.wire;

import static meridian.core.store.Invariant.invariant;

import meridian.core.state.Version;
import meridian.protocol.Channel;
import meridian.protocol.Envelope;
import meridian.protocol.OutputHandler;
import meridian.protocol.sbe.MessageHeaderEncoder;
import org.agrona.MutableDirectBuffer;
import org.agrona.concurrent.UnsafeBuffer;

/**
 * The buffer for one kind of output. Each message goes out through the chain, with the header and the fields of the active cluster
 * version, so the binary's own schema changes no byte.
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
    private int end;

    @FunctionalInterface
    interface Wrap<E> {
        E wrap(MutableDirectBuffer buffer, int offset, MessageHeaderEncoder header);
    }

    Outlet(Channel channel, Chain chain, OutputHandler handler, Version version, Wrap<E> wrap, int blockLength) {
        this.channel = channel;
        this.channelCode = channel.ordinal();
        this.chain = chain;
        this.handler = handler;
        this.bytes = new byte[BLOCK + blockLength];
        this.buffer = new UnsafeBuffer(bytes);
        this.encoder = wrap.wrap(buffer, MESSAGE, new MessageHeaderEncoder());
        version.follow(() -> conformTo(version));
    }

    private void conformTo(Version version) {
        int blockLength = Math.min(bytes.length - BLOCK, version.blockLength(Envelope.templateId(buffer, MESSAGE)));
        new MessageHeaderEncoder()
                .wrap(buffer, MESSAGE)
                .blockLength(blockLength)
                .version(version.active());
        end = BLOCK + blockLength;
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
        invariant(end >= BLOCK, "the active version has every output that is sent");
        Bytes.putInt64(bytes, STREAM, (long) key << Integer.SIZE | channelCode);
        Bytes.putInt64(bytes, NUMBER, number);
        chain.cover(bytes, end);
        handler.onOutput(channel, key, number, buffer, MESSAGE, end - MESSAGE);
    }
}
