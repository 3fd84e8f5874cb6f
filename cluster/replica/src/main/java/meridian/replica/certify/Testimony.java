package meridian.replica.certify;

import java.util.LinkedHashMap;
import java.util.Map;

/** What one witness has attested, held against this replica's own chain. */
final class Testimony {
    private static final int PENDING = 1024;
    private static final int DISSENTS = 64;

    // Attestations of numbers that we have not reached yet, oldest first.
    private final long[] pendingSequences = new long[PENDING];
    private final long[] pendingChains = new long[PENDING];
    private long pendingHead;
    private long pendingTail;

    private final LinkedHashMap<Long, Long> dissents = new LinkedHashMap<>();
    private long agreedThrough;
    private long lastDissent;

    void hear(long sequence, long chain, ChainHistory own) {
        if (sequence <= own.newest()) {
            compare(sequence, chain, own);
            return;
        }
        boolean repeated = pendingTail > pendingHead && sequence <= pendingSequences[slot(pendingTail - 1)];
        if (repeated) {
            return;
        }
        // A replica far behind keeps the oldest, which it will reach first, and the very newest.
        if (pendingTail - pendingHead == PENDING) {
            pendingTail--;
        }
        pendingSequences[slot(pendingTail)] = sequence;
        pendingChains[slot(pendingTail++)] = chain;
    }

    boolean hasPending() {
        return pendingHead < pendingTail;
    }

    void compareReached(ChainHistory own) {
        while (pendingHead < pendingTail && pendingSequences[slot(pendingHead)] <= own.newest()) {
            compare(pendingSequences[slot(pendingHead)], pendingChains[slot(pendingHead)], own);
            pendingHead++;
        }
    }

    /** The chain covers all that came before, so agreement at a number is agreement at every earlier one. */
    long agreedThrough() {
        return agreedThrough;
    }

    /** The chain values, by number, on which the witness has differed from us since it last agreed. */
    Map<Long, Long> dissents() {
        return dissents;
    }

    boolean dissentsAfter(long sequence) {
        return !dissents.isEmpty() && lastDissent > sequence;
    }

    private void compare(long sequence, long chain, ChainHistory own) {
        long ours = own.atOr(sequence, 0);
        if (sequence <= agreedThrough || !own.has(sequence)) {
            return;
        }
        if (ours == chain) {
            agreedThrough = sequence;
            if (!dissents.isEmpty()) {
                dissents.clear();
            }
            return;
        }
        lastDissent = Math.max(lastDissent, sequence);
        dissents.put(sequence, chain);
        if (dissents.size() > DISSENTS) {
            dissents.remove(dissents.keySet().iterator().next());
        }
    }

    private static int slot(long index) {
        return (int) index & (PENDING - 1);
    }
}
