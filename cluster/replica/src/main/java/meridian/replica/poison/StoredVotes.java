package meridian.replica.poison;

import java.util.ArrayList;
import java.util.List;
import meridian.core.Core;
import meridian.protocol.RecordKind;
import meridian.stream.block.Block;
import meridian.stream.block.RecordCursor;
import org.agrona.DirectBuffer;
import org.agrona.concurrent.UnsafeBuffer;

/** The votes in a stored stream. Those that reject a poisoned record come after it, so a replay collects them in a first pass. */
public final class StoredVotes {
    private record Vote(long subject, long sequence, int nodeId, DirectBuffer payload) {}

    private final RecordCursor records = new RecordCursor();
    private final List<Vote> votes = new ArrayList<>();

    public void note(Block block) {
        records.open(block, block.firstSequence())
                .deliver(
                        (sequence, timeNanos, kind, writerId, payload, offset, length) -> {
                            long subject =
                                    kind == RecordKind.SERVICE ? Votes.subjectOf(payload, offset, length) : Votes.NONE;
                            if (subject != Votes.NONE) {
                                UnsafeBuffer copy = new UnsafeBuffer(new byte[length]);
                                copy.putBytes(0, payload, offset, length);
                                votes.add(new Vote(subject, sequence, writerId, copy));
                            }
                        },
                        Long.MAX_VALUE);
    }

    /** Has the core reject its next record, which is in that timeline, if the witnesses did. */
    public void judgeNext(Core core, long timelineId) {
        long next = core.sequence() + 1;
        if (votes.isEmpty() || votes.stream().noneMatch(vote -> vote.subject == next)) {
            return;
        }
        Votes count = new Votes(next - 1, core.control().witnesses(), any -> timelineId);
        if (votes.stream()
                .anyMatch(vote ->
                        count.count(vote.sequence, vote.nodeId, vote.payload, 0, vote.payload.capacity()) == next)) {
            core.reject(next);
        }
    }
}
