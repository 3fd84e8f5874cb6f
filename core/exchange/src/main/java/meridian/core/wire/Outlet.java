package meridian.core.wire;

import static meridian.core.store.Invariant.invariant;

import meridian.core.state.State;
import meridian.core.state.Venue;
import meridian.core.state.Version;
import meridian.protocol.Channel;
import meridian.protocol.Envelope;
import meridian.protocol.sbe.MessageHeaderEncoder;
import org.agrona.MutableDirectBuffer;
import org.agrona.concurrent.UnsafeBuffer;

/**
 * One kind of output. Each message has the header and the fields of the active cluster version, so the binary's own schema changes no byte.
 * The frequent kinds are written straight into the transcript, after {@link #begin}. The rest are made by the encoder, and then {@link #send sent}.
 */
final class Outlet<E> {
    private static final int BLOCK = MessageHeaderEncoder.ENCODED_LENGTH;

    final E encoder;

    private final int channel;
    private final Transcript transcript;
    private final Venue venue;
    private final byte[] bytes;
    private final UnsafeBuffer buffer;
    private final int fullLength;

    /** Is 0 while the active version lacks this kind. */
    private long header;

    @FunctionalInterface
    interface Wrap<E> {
        E wrap(MutableDirectBuffer buffer, int offset, MessageHeaderEncoder header);
    }

    Outlet(Channel channel, Transcript transcript, State state, Wrap<E> wrap, int blockLength) {
        this.channel = channel.ordinal();
        this.transcript = transcript;
        this.venue = state.venue;
        this.fullLength = blockLength;
        this.bytes = new byte[BLOCK + blockLength];
        this.buffer = new UnsafeBuffer(bytes);
        this.encoder = wrap.wrap(buffer, 0, new MessageHeaderEncoder());
        state.version.follow(() -> conformTo(state.version));
    }

    private void conformTo(Version version) {
        int blockLength = Math.min(fullLength, version.blockLength(Envelope.templateId(buffer, 0)));
        new MessageHeaderEncoder().wrap(buffer, 0).blockLength(blockLength).version(version.active());
        header = blockLength < 0 ? 0 : Bytes.int64(bytes, 0);
    }

    /** Writes the record's number and time, with which every output begins. The caller must write all the other fields. */
    Transcript begin(int key, long number) {
        invariant(header != 0, "the active version has every output that is sent");
        return transcript
                .beginOutput(channel, key, number, header, fullLength)
                .int64(0, venue.sequence())
                .int64(Long.BYTES, venue.nowNanos());
    }

    void send(int key, long number) {
        begin(key, number).block(bytes, BLOCK, fullLength);
    }
}
