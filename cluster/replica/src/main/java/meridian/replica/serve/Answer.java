package meridian.replica.serve;

import meridian.protocol.Envelope;
import meridian.protocol.sbe.MessageHeaderEncoder;
import meridian.replica.ReplicaContext;
import org.agrona.ExpandableArrayBuffer;
import org.agrona.sbe.MessageEncoderFlyweight;

/** Messages made from the core's state at one sequence number, held back until that number is certified. */
public final class Answer {
    private static final int LENGTH_BYTES = Short.BYTES;

    private final ReplicaContext replica;
    private final long sequence;
    private final ExpandableArrayBuffer buffer;
    private final MessageHeaderEncoder header = new MessageHeaderEncoder();
    private int end;

    /** Fill it before the core moves on. */
    public Answer(ReplicaContext replica) {
        this(replica, replica.core().sequence(), 1024);
    }

    public Answer(ReplicaContext replica, long sequence, int expectedBytes) {
        this.replica = replica;
        this.sequence = sequence;
        this.buffer = new ExpandableArrayBuffer(expectedBytes);
    }

    /** Makes room for one more message, and points the encoder at it. */
    public <E extends MessageEncoderFlyweight> E add(E encoder) {
        int length = Envelope.HEADER_BYTES + encoder.sbeBlockLength();
        buffer.checkLimit(end + LENGTH_BYTES + length);
        buffer.putShort(end, (short) length);
        Envelope.begin(encoder, header, buffer, end + LENGTH_BYTES);
        end += LENGTH_BYTES + length;
        return encoder;
    }

    int length() {
        return end;
    }

    /** Sends messages from this position on, if they are certified and while there is room. Returns where it stopped. */
    int send(int position, SoupConnection connection) {
        int at = position;
        while (at < end && replica.certified() >= sequence && connection.hasRoom()) {
            int length = buffer.getShort(at);
            connection.send(buffer, at + LENGTH_BYTES, length);
            at += LENGTH_BYTES + length;
        }
        return at;
    }
}
