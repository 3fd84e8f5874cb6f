package meridian.core.state;

import static meridian.core.store.Invariant.invariant;

import java.util.Arrays;
import meridian.core.store.Layout;
import meridian.core.store.Numbers;
import meridian.core.store.Places;

/**
 * Finds who holds most on one side of a perpetual. That is seldom asked, and keeping all holders in order would make every fill dearer.
 * So a side gets a list of its largest only when it is asked about, from a visit to every account, and loses it a few seconds later.
 * The answer is the same with or without a list, so this is no part of the state.
 */
public final class Holders {
    /** As many as one record may deleverage, so that none makes more than two visits to every account. */
    private static final int LISTED = 1_024;

    private static final long KEPT_NANOS = 3_000_000_000L;
    private static final int SIDES = 2 * (Instruments.MAX_ID + 1);
    private static final long ACCOUNT_MASK = (1 << Layout.ID_BITS) - 1;

    private final Positions positions;
    private final Places places;
    private final int[] counts = new int[SIDES];
    private final Largest[] lists = new Largest[SIDES];
    private int listedSides;

    Holders(Positions positions, Places places) {
        this.positions = positions;
        this.places = places;
    }

    /** How many accounts hold a position of this sign. */
    public int count(int instrument, long sign) {
        return counts[side(instrument, sign)];
    }

    /** The account with the largest position of this sign, and of equals the lowest. There must be one. */
    public int largest(int instrument, long sign, long nowNanos) {
        int side = side(instrument, sign);
        if (lists[side] == null || lists[side].length == 0) {
            listedSides += lists[side] == null ? 1 : 0;
            lists[side] = list(instrument, sign);
        }
        Largest list = lists[side];
        list.askedNanos = nowNanos;
        invariant(list.length > 0, "a position has another side");
        long rank = list.ranks[list.length - 1];
        int account = (int) (~rank & ACCOUNT_MASK);
        invariant(rank == rank(account, sign * positions.size(account, instrument)), "a holder is listed by its size");
        return account;
    }

    public void onMove(int account, int instrument, long sizeBefore, long size) {
        counts[side(instrument, 1)] += (int) (isPositive(size) - isPositive(sizeBefore));
        counts[side(instrument, -1)] += (int) (isPositive(-size) - isPositive(-sizeBefore));
        if (listedSides > 0) {
            relist(account, instrument, sizeBefore, size);
        }
    }

    private static long isPositive(long size) {
        return -size >>> (Long.SIZE - 1);
    }

    private void relist(int account, int instrument, long sizeBefore, long size) {
        if (sizeBefore != 0) {
            int side = side(instrument, sizeBefore);

            if (lists[side] != null) {
                lists[side].remove(rank(account, Math.abs(sizeBefore)));
            }
        }
        if (size != 0) {
            int side = side(instrument, size);

            if (lists[side] != null) {
                lists[side].offer(rank(account, Math.abs(size)));
            }
        }
    }

    public void forgetUnused(long nowNanos) {
        for (int side = 0; side < SIDES; side++) {
            if (lists[side] != null && nowNanos - lists[side].askedNanos > KEPT_NANOS) {
                lists[side] = null;
                listedSides--;
            }
        }
    }

    private Largest list(int instrument, long sign) {
        Largest list = new Largest();
        Position position = new Position(positions);
        for (int first = 1; first <= places.count(); first += AccountTable.GROUP) {
            Numbers rows = positions.rowsOfGroup(first, instrument);
            for (int index = 0; index < rows.size; index++) {
                position.moveTo(rows.values[index]);
                if (sign * position.size() > 0) {
                    list.offer(rank(position.account(), sign * position.size()));
                }
            }
        }
        return list;
    }

    private static int side(int instrument, long sign) {
        return 2 * instrument + (sign > 0 ? 1 : 0);
    }

    /** No position is far beyond the largest quantity, 10^12, which takes 40 bits. */
    private static long rank(int account, long held) {
        return held << Layout.ID_BITS | ~account & ACCOUNT_MASK;
    }

    /** All the holders whose ranks are above a floor, in ascending order. */
    private static final class Largest {
        private final long[] ranks = new long[2 * LISTED];
        private int length;
        private long floor;
        private long askedNanos;

        void offer(long rank) {
            if (rank <= floor) {
                return;
            }
            int place = -Arrays.binarySearch(ranks, 0, length, rank) - 1;
            invariant(place >= 0, "a holder is listed once");
            System.arraycopy(ranks, place, ranks, place + 1, length++ - place);
            ranks[place] = rank;
            if (length == ranks.length) {
                floor = ranks[LISTED - 1];
                length = LISTED;
                System.arraycopy(ranks, LISTED, ranks, 0, LISTED);
            }
        }

        void remove(long rank) {
            if (rank > floor) {
                int place = Arrays.binarySearch(ranks, 0, length, rank);
                invariant(place >= 0, "no large holder is missing");
                System.arraycopy(ranks, place + 1, ranks, place, --length - place);
            }
        }
    }
}
