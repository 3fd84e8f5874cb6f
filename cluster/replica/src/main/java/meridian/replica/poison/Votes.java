package meridian.replica.poison;

import java.util.HashMap;
import java.util.HashSet;
import java.util.Map;
import java.util.NavigableMap;
import java.util.NavigableSet;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.function.LongUnaryOperator;
import java.util.stream.IntStream;
import meridian.protocol.Envelope;
import meridian.protocol.sbe.MoveWitnessesDecoder;
import meridian.protocol.sbe.RejectionVoteDecoder;
import org.agrona.DirectBuffer;

/** Counts the votes to reject records. Those who vote on a record are the witnesses that would have certified it. */
public final class Votes {
    public static final long NONE = 0;

    private final NavigableMap<Long, int[]> witnessesAfter = new TreeMap<>();
    private final Map<Long, Set<Integer>> voters = new HashMap<>();
    /** Witnesses that take over at once may certify a record that those before them have never applied. */
    private final NavigableSet<Long> moves = new TreeSet<>();

    private final LongUnaryOperator timelineAt;

    /** Votes on records up to that number are ignored. */
    public Votes(long afterSequence, int[] witnesses, LongUnaryOperator timelineAt) {
        this.timelineAt = timelineAt;
        witnessesAfter.put(afterSequence, witnesses);
    }

    /** The record that a node's record votes to reject, or {@link #NONE}. */
    public static long subjectOf(DirectBuffer payload, int offset, int length) {
        boolean isVote = length >= Envelope.HEADER_BYTES + RejectionVoteDecoder.BLOCK_LENGTH
                && Envelope.templateId(payload, offset) == RejectionVoteDecoder.TEMPLATE_ID;
        return isVote ? decode(payload, offset).recordSequence() : NONE;
    }

    void witnessesChanged(long sequence, int[] witnesses) {
        witnessesAfter.put(sequence, witnesses);
    }

    /** Takes any node's record, and returns the record that it rejects, or {@link #NONE}. */
    public long count(long sequence, int nodeId, DirectBuffer payload, int offset, int length) {
        if (length >= Envelope.HEADER_BYTES
                && Envelope.templateId(payload, offset) == MoveWitnessesDecoder.TEMPLATE_ID) {
            moves.add(sequence);
        }
        long subject = subjectOf(payload, offset, length);
        if (subject <= witnessesAfter.firstKey()
                || subject >= sequence
                || !moves.subSet(subject, false, sequence, false).isEmpty()
                || decode(payload, offset).timelineId() != timelineAt.applyAsLong(subject)) {
            return NONE;
        }
        int[] witnesses = witnessesAfter.lowerEntry(subject).getValue();
        if (IntStream.of(witnesses).noneMatch(witness -> witness == nodeId)) {
            return NONE;
        }
        Set<Integer> inFavour = voters.computeIfAbsent(subject, any -> new HashSet<>());
        inFavour.add(nodeId);
        return inFavour.size() > witnesses.length / 2 ? subject : NONE;
    }

    private static RejectionVoteDecoder decode(DirectBuffer payload, int offset) {
        return new RejectionVoteDecoder()
                .wrap(
                        payload,
                        offset + Envelope.HEADER_BYTES,
                        RejectionVoteDecoder.BLOCK_LENGTH,
                        RejectionVoteDecoder.SCHEMA_VERSION);
    }
}
