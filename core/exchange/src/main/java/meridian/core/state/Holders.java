package meridian.core.state;

import static meridian.core.store.Invariant.invariant;

import java.util.BitSet;
import meridian.core.store.Layout;
import meridian.core.store.Numbers;
import meridian.core.store.Store;
import meridian.core.store.SummedSlabs;
import meridian.core.store.WantedLines;

/**
 * Finds who holds most on one side of a perpetual. That is seldom asked, and keeping all holders in order would make every fill dearer.
 * So each perpetual has only a bit for each account, which changes when a position is opened or closed, and each side has a <i>ceiling</i>
 * for each block of accounts, which no holder in it is above. A question puts the ceilings in order, and visits a block's holders only when
 * its ceiling is on top and out of date. That order is kept for a few seconds. The answer is the same either way, so this is no part of the state.
 */
public final class Holders {
    private static final long KEPT_NANOS = 3_000_000_000L;
    private static final int SIDES = 2 * (Instruments.MAX_ID + 1);
    private static final long ACCOUNT_MASK = (1 << Layout.ID_BITS) - 1;
    private static final int WORDS_PER_BOOK = (1 << Layout.ID_BITS) / Long.SIZE;
    private static final int BLOCK_ACCOUNTS = 1_024;
    private static final int BLOCKS = (1 << Layout.ID_BITS) / BLOCK_ACCOUNTS;

    /** Has a rank at least as high as that of each holder, and the very rank of each in a visited block, among some that have been lost. */
    private record Candidates(LargestFirst ranks, BitSet visitedBlocks) {}

    private final Positions positions;
    private final Accounts accounts;
    private final SummedSlabs bits;
    private final SummedSlabs ceilings;
    private final WantedLines wanted;

    /** The bits that have yet to change. They change together, so that their cache misses overlap. */
    private final Numbers flips = new Numbers(AccountTable.GROUP);

    /** Likewise the ceilings that may have to rise, and to what. */
    private final Numbers rising = new Numbers(AccountTable.GROUP);

    private final long[] risenRanks = new long[AccountTable.GROUP];

    private final Position position;
    private final Numbers group = new Numbers(AccountTable.GROUP);
    private final int[] counts = new int[SIDES];
    private final Candidates[] candidates = new Candidates[SIDES];

    private final long[] askedNanos = new long[SIDES];
    private int rankedSides;
    private long visits;

    Holders(Store store, Positions positions, Accounts accounts) {
        this.positions = positions;
        this.accounts = accounts;
        bits = new SummedSlabs(store);
        ceilings = new SummedSlabs(store);
        wanted = store.wanted;
        position = new Position(positions);
    }

    /** How many accounts hold a position of this sign. */
    public int count(int instrument, long sign) {
        return counts[side(instrument, sign)];
    }

    /** The account with the largest position of this sign, and of equals the lowest. There must be one. */
    public int largest(int instrument, long sign, long nowNanos) {
        int side = side(instrument, sign);
        if (candidates[side] == null) {
            candidates[side] = rankBlocks(side);
            rankedSides++;
        }
        askedNanos[side] = nowNanos;
        LargestFirst ranks = candidates[side].ranks();
        while (true) {
            int account = (int) (~ranks.largest() & ACCOUNT_MASK);
            if (ranks.largest() == rank(account, sign * positions.size(account, instrument))) {
                return account;
            }
            ranks.removeLargest();
            if (!candidates[side].visitedBlocks().get(account / BLOCK_ACCOUNTS)) {
                rankBlock(instrument, sign, account / BLOCK_ACCOUNTS);
            }
        }
    }

    /** How many holders it has looked at to rank them. */
    public long visits() {
        return visits;
    }

    public void onMove(int account, int instrument, long sizeBefore, long size) {
        counts[side(instrument, 1)] += (int) (isPositive(size) - isPositive(sizeBefore));
        counts[side(instrument, -1)] += (int) (isPositive(-size) - isPositive(-sizeBefore));
        int opensOrCloses = (int) (Arithmetic.maskUnlessZero(sizeBefore) ^ Arithmetic.maskUnlessZero(size)) & 1;
        flips.addIf(opensOrCloses, instrument * WORDS_PER_BOOK * Long.SIZE + account);
        if (flips.size == AccountTable.GROUP) {
            flipBits();
        }
        risenRanks[rising.size] = rank(account, Math.abs(size));
        // It has grown if the change has its sign.
        int hasGrown = (int) ((~(size ^ (size - sizeBefore)) & Arithmetic.maskUnlessZero(size)) >>> (Long.SIZE - 1));
        rising.addIf(hasGrown, side(instrument, size) * BLOCKS + account / BLOCK_ACCOUNTS);
        if (rising.size == AccountTable.GROUP) {
            raiseCeilings();
        }
        if (rankedSides > 0 && size != 0) {
            rerank(side(instrument, size), rank(account, Math.abs(size)));
        }
    }

    /** For each tick. */
    public void forgetUnused(long nowNanos) {
        flipBits();
        for (int side = 0; side < SIDES && rankedSides > 0; side++) {
            if (candidates[side] != null && nowNanos - askedNanos[side] > KEPT_NANOS) {
                forget(side);
            }
        }
    }

    private void flipBits() {
        for (int index = 0; index < flips.size; index++) {
            bits.wantWord(flips.values[index] / Long.SIZE);
        }
        wanted.fetch();
        for (int index = 0; index < flips.size; index++) {
            int word = flips.values[index] / Long.SIZE;
            bits.setLong(word, bits.getLong(word) ^ (1L << flips.values[index]));
        }
        flips.clear();
    }

    private void raiseCeilings() {
        ceilings.touchWords(rising, 1);
        for (int index = 0; index < rising.size; index++) {
            ceilings.setLong(rising.values[index], Math.max(ceilings.getLong(rising.values[index]), risenRanks[index]));
        }
        rising.clear();
    }

    /** It allows as many changes as there are holders and blocks, so that those pay for doing it again. */
    private void rerank(int side, long rank) {
        if (candidates[side] != null) {
            candidates[side].ranks().offer(rank);
            if (candidates[side].ranks().size() > 2 * (counts[side] + BLOCKS)) {
                forget(side);
            }
        }
    }

    private void forget(int side) {
        candidates[side] = null;
        rankedSides--;
    }

    private Candidates rankBlocks(int side) {
        raiseCeilings();
        LargestFirst ranks = new LargestFirst();
        for (int block = 0; block <= accounts.highestRow() / BLOCK_ACCOUNTS; block++) {
            long ceiling = ceilings.getLong(side * BLOCKS + block);
            if (ceiling != 0) {
                ranks.offer(ceiling);
            }
        }
        return new Candidates(ranks, new BitSet(BLOCKS));
    }

    private void rankBlock(int instrument, long sign, int block) {
        flipBits();
        raiseCeilings();
        long highest = 0;
        for (int word = block * BLOCK_ACCOUNTS / Long.SIZE; word < (block + 1) * BLOCK_ACCOUNTS / Long.SIZE; word++) {
            for (long held = bits.getLong(instrument * WORDS_PER_BOOK + word); held != 0; held &= held - 1) {
                group.add(word * Long.SIZE + Long.numberOfTrailingZeros(held));
                if (group.size == AccountTable.GROUP) {
                    highest = Math.max(highest, rankGroup(instrument, sign));
                }
            }
        }
        highest = Math.max(highest, rankGroup(instrument, sign));
        ceilings.setLong(side(instrument, sign) * BLOCKS + block, highest);
        candidates[side(instrument, sign)].visitedBlocks().set(block);
    }

    /** Returns the highest rank, or 0. */
    private long rankGroup(int instrument, long sign) {
        Numbers rows = positions.rowsOf(group, instrument);
        invariant(rows.size == group.size, "each holder has a position");
        visits += rows.size;
        long highest = 0;
        for (int index = 0; index < rows.size; index++) {
            position.moveTo(rows.values[index]);
            if (sign * position.size() > 0) {
                long rank = rank(position.account(), sign * position.size());
                candidates[side(instrument, sign)].ranks().offer(rank);
                highest = Math.max(highest, rank);
            }
        }
        group.clear();
        return highest;
    }

    private static long isPositive(long size) {
        return -size >>> (Long.SIZE - 1);
    }

    private static int side(int instrument, long sign) {
        return 2 * instrument + (int) isPositive(sign);
    }

    /** No position is far beyond the largest quantity, 10^12, which takes 40 bits. */
    private static long rank(int account, long held) {
        return held << Layout.ID_BITS | ~account & ACCOUNT_MASK;
    }
}
