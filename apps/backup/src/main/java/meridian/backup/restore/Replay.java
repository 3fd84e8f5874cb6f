package meridian.backup.restore;

import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;
import meridian.backup.BackupException;
import meridian.core.Core;
import meridian.core.UnknownVersionException;
import meridian.protocol.RecordKind;
import meridian.replica.poison.Votes;
import meridian.stream.block.Block;
import meridian.stream.block.RecordCursor;
import org.agrona.DirectBuffer;
import org.agrona.concurrent.UnsafeBuffer;

/** Executes the records after a snapshot, and holds the hashes against those that the venue's witnesses had. */
final class Replay {
    private record Vote(long subject, long sequence, int nodeId, DirectBuffer payload) {}

    private final Core core;
    private final RecordCursor records = new RecordCursor();
    private final List<Vote> votes = new ArrayList<>();
    private long provedThrough;
    private long timelineId;

    /** @param core as a certified snapshot has it */
    Replay(Core core) {
        this.core = core;
        provedThrough = core.sequence();
    }

    /** For a first pass over the blocks, since the votes that reject a poisoned record come after it. */
    void noteVotes(Block block) {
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

    void apply(Block block, Map<Integer, Long> chains) throws Damage {
        timelineId = block.timelineId();
        long next = core.sequence() + 1;
        try {
            for (records.open(block, next); records.hasNext(); next++) {
                if (!votes.isEmpty() && isRejected(next)) {
                    core.reject(next);
                }
                records.deliver(core, 1);
            }
        } catch (UnknownVersionException e) {
            throw new BackupException(e.getMessage());
        } catch (RuntimeException | StackOverflowError | AssertionError e) {
            throw new Damage(next - 1, "record " + next + " throws " + e);
        }
        if (!chains.isEmpty()) {
            compare(chains);
        }
    }

    private boolean isRejected(long sequence) {
        if (votes.stream().noneMatch(vote -> vote.subject == sequence)) {
            return false;
        }
        Votes count = new Votes(sequence - 1, core.control().witnesses(), any -> timelineId);
        return votes.stream()
                .anyMatch(vote ->
                        count.count(vote.sequence, vote.nodeId, vote.payload, 0, vote.payload.capacity()) == sequence);
    }

    private void compare(Map<Integer, Long> chains) throws Damage {
        int[] witnesses = core.control().witnesses();
        long[] attested = IntStream.of(witnesses)
                .filter(chains::containsKey)
                .mapToLong(chains::get)
                .sorted()
                .toArray();
        int majority = witnesses.length / 2 + 1;
        for (int first = 0; first + majority <= attested.length; first++) {
            if (attested[first] != attested[first + majority - 1]) {
                continue;
            } else if (attested[first] != core.chain()) {
                throw new Damage(
                        provedThrough,
                        "at record " + core.sequence() + " the replay has another hash than the venue had");
            }
            provedThrough = core.sequence();
        }
    }

    /** The last record at which a majority of the witnesses is known to have had the replay's hash. */
    long provedThrough() {
        return provedThrough;
    }
}
