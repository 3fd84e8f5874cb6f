package meridian.backup.restore;

import java.util.Map;
import java.util.stream.IntStream;
import meridian.backup.BackupException;
import meridian.core.Core;
import meridian.core.UnknownVersionException;
import meridian.replica.poison.StoredVotes;
import meridian.stream.block.Block;
import meridian.stream.block.RecordCursor;

/** Executes the records after a snapshot, and holds the hashes against those that the venue's witnesses had. */
final class Replay {

    private final Core core;
    private final RecordCursor records = new RecordCursor();
    private final StoredVotes votes = new StoredVotes();
    private long provedThrough;

    /** @param core as a certified snapshot has it */
    Replay(Core core) {
        this.core = core;
        provedThrough = core.sequence();
    }

    /** For a first pass over the blocks, since the votes that reject a poisoned record come after it. */
    void noteVotes(Block block) {
        votes.note(block);
    }

    void apply(Block block, Map<Integer, Long> chains) throws Damage {

        long next = core.sequence() + 1;
        try {
            for (records.open(block, next); records.hasNext(); next++) {
                votes.judgeNext(core, block.timelineId());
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
