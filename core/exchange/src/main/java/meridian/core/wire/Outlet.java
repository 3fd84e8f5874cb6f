package meridian.core.wire;

import static meridian.core.store.Invariant.invariant;

import java.util.Arrays;
import meridian.core.state.State;
import meridian.core.state.Venue;
import meridian.core.state.Version;
import meridian.protocol.Channel;
import meridian.protocol.Envelope;
import meridian.protocol.sbe.MessageHeaderEncoder;
import org.agrona.MutableDirectBuffer;
import org.agrona.concurrent.UnsafeBuffer;

/**
 * One kind of output that is too rare to have an event of its own. It is made by the encoder, and then {@link #send sent} whole.
 * It has the header and the fields of the active cluster version, so the binary's own schema changes no byte.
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

    /** Is negative while the active version lacks this kind. */
    private int blockLength;

    @FunctionalInterface
    interface Wrap<E> {
        E wrap(MutableDirectBuffer buffer, int offset, MessageHeaderEncoder header);
    }

    Outlet(Channel channel, Transcript transcript, State state, Wrap<E> wrap, int fullLength) {
        this.channel = Publisher.code(channel);
        this.transcript = transcript;
        this.venue = state.venue;
        this.fullLength = fullLength;
        this.bytes = new byte[BLOCK + fullLength];
        this.buffer = new UnsafeBuffer(bytes);
        this.encoder = wrap.wrap(buffer, 0, new MessageHeaderEncoder());
        state.version.follow(() -> conformTo(state.version));
    }

    private void conformTo(Version version) {
        blockLength = Math.min(fullLength, version.blockLength(Envelope.templateId(buffer, 0)));
        new MessageHeaderEncoder().wrap(buffer, 0).blockLength(blockLength).version(version.active());
    }

    /** For a kind whose block ends with the last entry that is used. It must come before each {@link #send}. */
    void endAt(int length) {
        blockLength = length;
        Bytes.putInt16(bytes, MessageHeaderEncoder.blockLengthEncodingOffset(), (short) length);
    }

    /** For a kind of which most fields are 0. */
    E cleared() {
        Arrays.fill(bytes, BLOCK, bytes.length, (byte) 0);
        return encoder;
    }

    /** It writes the record's number and time, with which every output begins. */
    void send(int key, long number) {
        invariant(blockLength >= 0, "the active version has every output that is sent");
        Bytes.putInt64(bytes, BLOCK, venue.sequence());
        Bytes.putInt64(bytes, BLOCK + Long.BYTES, venue.nowNanos());
        transcript.addMessage(channel, key, number, bytes, BLOCK + blockLength);
    }
}
