package meridian.stream;

import meridian.stream.block.Block;

/** The digests of the blocks that a reader has opened last. */
final class RecentDigests {
    private final long[] firstSequences;
    private final long[] digests;
    private int newest;
    private int count;

    RecentDigests(int blocks) {
        firstSequences = new long[blocks];
        digests = new long[blocks];
    }

    void clear() {
        count = 0;
    }

    /** A block that is opened again after a rewind is known already. */
    void add(Block block) {
        if (count == 0) {
            add(block.firstSequence() - 1, block.previousDigest());
        }
        if (block.firstSequence() > firstSequences[newest]) {
            add(block.firstSequence(), block.digest());
        }
    }

    private void add(long firstSequence, long digest) {
        newest = (newest + 1) % digests.length;
        firstSequences[newest] = firstSequence;
        digests[newest] = digest;
        count = Math.min(count + 1, digests.length);
    }

    long at(long sequence) {
        for (int back = 0; back < count; back++) {
            int index = Math.floorMod(newest - back, digests.length);
            if (firstSequences[index] <= sequence) {
                return digests[index];
            }
        }
        throw new IllegalArgumentException("record " + sequence + " was not read lately");
    }
}
