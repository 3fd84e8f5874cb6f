package meridian.reference.model;

import java.util.Map;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import meridian.protocol.RecordHandler;
import meridian.protocol.RecordKind;
import meridian.protocol.sbe.MoveWitnessesDecoder;
import meridian.protocol.sbe.RejectionVoteDecoder;
import org.agrona.DirectBuffer;

/** The votes that reject a poisoned record (section 9). They come after it, so this is shown the sequence ahead of the model, on any one thread. */
final class RejectionVotes implements RecordHandler {
    private record Motion(long sequence, long timelineId) {}

    private final Map<Motion, Set<Integer>> voters = new ConcurrentHashMap<>();
    private final Payload payload = new Payload();
    private long lastMove;

    @Override
    public void onRecord(
            long sequence, long timeNanos, RecordKind kind, int writerId, DirectBuffer buffer, int offset, int length) {
        if (kind != RecordKind.SERVICE) {
            return;
        }
        payload.wrap(buffer, offset, length, Governance.FIRST_VERSION);
        if (payload.names(MoveWitnessesDecoder.TEMPLATE_ID)) {
            lastMove = sequence;
        } else if (payload.isFramed()
                && payload.template() == RejectionVoteDecoder.TEMPLATE_ID
                && payload.blockLength() >= RejectionVoteDecoder.BLOCK_LENGTH) {
            RejectionVoteDecoder vote = payload.read(new RejectionVoteDecoder());
            if (lastMove <= vote.recordSequence() && vote.recordSequence() < sequence) {
                voters.computeIfAbsent(
                                new Motion(vote.recordSequence(), vote.timelineId()),
                                first -> ConcurrentHashMap.newKeySet())
                        .add(writerId);
            }
        }
    }

    /** Whether a majority of the present witnesses has voted against the record that the venue is at. */
    boolean reject(Venue venue, long timelineId) {
        Set<Integer> nodes = voters.isEmpty() ? null : voters.get(new Motion(venue.sequence, timelineId));
        return nodes != null
                && 2 * nodes.stream().filter(venue.witnesses::contains).count() > venue.witnesses.size();
    }
}
