package meridian.replica.poison;

import java.util.HashSet;
import java.util.Set;
import meridian.protocol.Envelope;
import meridian.protocol.RecordHandler;
import meridian.protocol.RecordKind;
import meridian.protocol.sbe.NodeAliveDecoder;
import meridian.protocol.sbe.RiskAliveDecoder;
import meridian.stream.StreamTail;
import org.agrona.DirectBuffer;

/** Reads on beyond the record before which the core stands, for the votes that reject it. */
final class Halt implements RecordHandler {
    private static final int RECORDS_PER_CYCLE = 65_536;
    private static final int INCARNATION = Envelope.HEADER_BYTES + NodeAliveDecoder.incarnationEncodingOffset();

    private final long sequence;
    private final long timeNanos;
    private final StreamTail tail;
    private final Votes votes;
    private final RiskAliveDecoder riskAlive = new RiskAliveDecoder();
    private final int nodeId;
    private final Set<Integer> laterLives = new HashSet<>();
    private boolean hasReadToTheEnd;
    private boolean rejected;
    private boolean passedByOthers;

    Halt(long sequence, long timeNanos, int[] witnesses, StreamTail tail, int nodeId) {
        this.nodeId = nodeId;
        this.sequence = sequence;
        this.timeNanos = timeNanos;
        this.tail = tail;
        votes = new Votes(sequence - 1, witnesses, tail::timelineAt);
        tail.seek(sequence + 1);
    }

    /** Returns whether there is more to read at once. */
    boolean poll() {
        boolean more = tail.poll(this, RECORDS_PER_CYCLE) == RECORDS_PER_CYCLE;
        hasReadToTheEnd |= !more;
        return more;
    }

    @Override
    public void onRecord(
            long later, long laterNanos, RecordKind kind, int writerId, DirectBuffer payload, int offset, int length) {
        if (kind == RecordKind.SERVICE) {
            rejected |= votes.count(later, writerId, payload, offset, length) == sequence;
            passedByOthers |= seenByRisk(payload, offset, length) > timeNanos;
            if (writerId == nodeId
                    && length >= INCARNATION + Integer.BYTES
                    && Envelope.templateId(payload, offset) == NodeAliveDecoder.TEMPLATE_ID) {
                laterLives.add(payload.getInt(offset + INCARNATION, NodeAliveDecoder.BYTE_ORDER));
            }
        }
    }

    /** A risk replica speaks only of states that are certified. */
    private long seenByRisk(DirectBuffer payload, int offset, int length) {
        if (length < Envelope.HEADER_BYTES + RiskAliveDecoder.stateTimeEncodingOffset()
                || Envelope.templateId(payload, offset) != RiskAliveDecoder.TEMPLATE_ID) {
            return 0;
        }
        return riskAlive
                .wrap(
                        payload,
                        offset + Envelope.HEADER_BYTES,
                        RiskAliveDecoder.BLOCK_LENGTH,
                        RiskAliveDecoder.SCHEMA_VERSION)
                .seenTime();
    }

    long sequence() {
        return sequence;
    }

    boolean hasReadToTheEnd() {
        return hasReadToTheEnd;
    }

    /** The incarnations of this node that have announced themselves after the record. */
    Set<Integer> laterLives() {
        return laterLives;
    }

    boolean isRejected() {
        return rejected;
    }

    /** Whether the sequence shows that the venue has gone beyond the record. */
    boolean isPassedByOthers() {
        return passedByOthers;
    }
}
