package meridian.core.state;

import static meridian.core.store.Invariant.invariant;

import meridian.core.store.Layout;
import meridian.core.store.Numbers;
import meridian.core.store.Store;
import meridian.core.store.SummedSlabs;
import meridian.core.store.WantedLines;

/**
 * Finds who holds most on one side of a perpetual. That is seldom asked, and keeping all holders in order would make every fill dearer.
 * So each perpetual has only a bit for each account, which changes when a position is opened or closed. Its holders are put in order
 * when it is asked about, and stay so for a few seconds. The answer is the same either way, so this is no part of the state.
 */
public final class Holders {
    private static final long KEPT_NANOS = 3_000_000_000L;
    private static final int SIDES = 2 * (Instruments.MAX_ID + 1);
    private static final long ACCOUNT_MASK = (1 << Layout.ID_BITS) - 1;
    private static final int WORDS_PER_BOOK = (1 << Layout.ID_BITS) / Long.SIZE;

    private final Positions positions;
    private final Accounts accounts;
    private final SummedSlabs bits;
    private final WantedLines wanted;

    /** The bits that have yet to change. They change together, so that their cache misses overlap. */
    private final Numbers flips = new Numbers(AccountTable.GROUP);

    private final Position position;
    private final Numbers group = new Numbers(AccountTable.GROUP);
    private final int[] counts = new int[SIDES];
    /** Each has its side's holders, among ranks that they have had since and have lost. */
    private final LargestFirst[] ranks = new LargestFirst[SIDES];

    private final long[] askedNanos = new long[SIDES];
    private int rankedSides;

    Holders(Store store, Positions positions, Accounts accounts) {
        this.positions = positions;
        this.accounts = accounts;
        bits = new SummedSlabs(store);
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
        if (ranks[side] == null) {
            ranks[side] = rankAll(instrument, sign);
            rankedSides++;
        }
        askedNanos[side] = nowNanos;
        for (LargestFirst candidates = ranks[side]; ; candidates.removeLargest()) {
            int account = (int) (~candidates.largest() & ACCOUNT_MASK);
            if (candidates.largest() == rank(account, sign * positions.size(account, instrument))) {
                return account;
            }
        }
    }

    public void onMove(int account, int instrument, long sizeBefore, long size) {
        counts[side(instrument, 1)] += (int) (isPositive(size) - isPositive(sizeBefore));
        counts[side(instrument, -1)] += (int) (isPositive(-size) - isPositive(-sizeBefore));
        int opensOrCloses = (int) (Arithmetic.maskUnlessZero(sizeBefore) ^ Arithmetic.maskUnlessZero(size)) & 1;
        flips.addIf(opensOrCloses, instrument * WORDS_PER_BOOK * Long.SIZE + account);
        if (flips.size == AccountTable.GROUP) {
            flipBits();
        }
        if (rankedSides > 0 && size != 0) {
            rerank(side(instrument, size), rank(account, Math.abs(size)));
        }
    }

    /** For each tick. */
    public void forgetUnused(long nowNanos) {
        flipBits();
        for (int side = 0; side < SIDES && rankedSides > 0; side++) {
            if (ranks[side] != null && nowNanos - askedNanos[side] > KEPT_NANOS) {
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

    private void rerank(int side, long rank) {
        if (ranks[side] != null && !ranks[side].offer(rank)) {
            forget(side);
        }
    }

    private void forget(int side) {
        ranks[side] = null;
        rankedSides--;
    }

    /** It leaves room for as many changes as there are holders, so that those pay for doing it again. */
    private LargestFirst rankAll(int instrument, long sign) {
        flipBits();
        LargestFirst all = new LargestFirst(2 * count(instrument, sign) + AccountTable.GROUP);
        for (int word = 0; word <= accounts.highestRow() / Long.SIZE; word++) {
            for (long held = bits.getLong(instrument * WORDS_PER_BOOK + word); held != 0; held &= held - 1) {
                group.add(word * Long.SIZE + Long.numberOfTrailingZeros(held));
                if (group.size == AccountTable.GROUP) {
                    rankGroup(instrument, sign, all);
                }
            }
        }
        rankGroup(instrument, sign, all);
        invariant(all.size() == count(instrument, sign), "no holder is missing");
        return all;
    }

    private void rankGroup(int instrument, long sign, LargestFirst into) {
        Numbers rows = positions.rowsOf(group, instrument);
        for (int index = 0; index < rows.size; index++) {
            position.moveTo(rows.values[index]);
            if (sign * position.size() > 0) {
                into.offer(rank(position.account(), sign * position.size()));
            }
        }
        group.clear();
    }

    private static long isPositive(long size) {
        return -size >>> (Long.SIZE - 1);
    }

    private static int side(int instrument, long sign) {
        return 2 * instrument + (sign > 0 ? 1 : 0);
    }

    /** No position is far beyond the largest quantity, 10^12, which takes 40 bits. */
    private static long rank(int account, long held) {
        return held << Layout.ID_BITS | ~account & ACCOUNT_MASK;
    }
}
