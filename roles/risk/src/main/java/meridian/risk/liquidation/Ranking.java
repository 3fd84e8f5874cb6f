package meridian.risk.liquidation;

import java.util.Arrays;
import java.util.BitSet;
import meridian.core.state.DeleveragingLines;
import meridian.protocol.sbe.LiquidateEncoder;
import org.agrona.collections.IntArrayList;

/**
 * The holders of one side of a perpetual, most profitable and most leveraged first. It remembers how much of each position it has
 * handed out, so that proposals which are on their way together do not all name the same few. Few are ever named, so they are sorted only as they are wanted.
 */
final class Ranking {
    static final int NAMES_PER_MESSAGE = LiquidateEncoder.counterpartiesLength();
    static final int MOST_NAMES = 32 * NAMES_PER_MESSAGE;
    /** Holders below this share of a position come last, so that dust cannot use up a proposal's names. */
    private static final int SMALLEST_SHARE = 8 * NAMES_PER_MESSAGE;
    /** Bounds the search for holders that are large enough. */
    private static final int MOST_PASSED_OVER = 4_096;

    private final BookSide side;
    private final Holdings holdings;
    private PairHeap unplaced = new PairHeap();
    // By place in the order of score.
    private int[] accountIds = new int[0];
    private long[] left = new long[0];
    private long[] promised = new long[0];
    private long[] joinedLine = new long[0];
    private int[] namedIn = new int[0];
    /** Those places, the largest holder first. It is empty until it is needed. */
    private final IntArrayList bySize = new IntArrayList();

    private final HandOuts handOuts;
    private final HandOuts.Return onReturn = this::takeBack;

    private int holders;
    private int placed;
    // In each order, none before this has anything left.
    private int firstByScore;
    private int firstBySize;

    private final BitSet joining = new BitSet();
    private final int[] placesOfNames = new int[MOST_NAMES];
    private long line;

    private int takes;
    /** By the one in hand. */
    private long handedOut;

    Ranking(BookSide side, Holdings holdings) {
        this.side = side;
        this.holdings = holdings;
        handOuts = new HandOuts(holdings);
    }

    /** Begins again with those that {@link ScoredHolders} has gathered, and gives an empty heap in exchange. */
    PairHeap restart(PairHeap scored) {
        PairHeap old = unplaced;
        old.clear();
        unplaced = scored;
        holders = scored.size();
        placed = firstByScore = firstBySize = 0;
        bySize.clear();
        handOuts.clear();
        return old;
    }

    /** Return times leverage. A loss is divided by leverage instead, so that more leverage always ranks earlier. */
    static double score(double profit, double cost, double gross, double equity) {
        if (equity <= 0) {
            return Double.NEGATIVE_INFINITY;
        }
        double paid = cost < 1 ? 1 : cost;
        return profit >= 0 ? profit * gross / (paid * equity) : profit * equity / (paid * gross);
    }

    /** Puts back in line what was handed out for proposals that the core has dealt with, and that the holders still have. */
    void settle(long nowNanos) {
        handOuts.settle(nowNanos, onReturn);
    }

    private void takeBack(int place, long quantity) {
        promised[place] -= quantity;
        left[place] = Math.max(0, side.heldBy(holdings, accountIds[place]) - promised[place]);
        if (left[place] > 0) {
            firstByScore = Math.min(firstByScore, place);
            firstBySize = 0;
        }
    }

    /** The following takes are for the proposal that has this account and count. */
    void beginProposal(int accountId, long liquidationCount, long nowNanos) {
        if (handOuts.isEmpty()) {
            line = 1 + Math.floorMod(nowNanos * BookSide.COUNT + side.index(), DeleveragingLines.HIGHEST_LINE);
        }
        joining.clear();
        handOuts.beginProposal(accountId, liquidationCount, nowNanos);
    }

    /** The book may take a proposal, so the core keeps its holders under this number for those that are sent before its result is known. */
    long line() {
        return line;
    }

    /** Of the holder that the proposal names at this index. */
    int placeOf(int index) {
        return placesOfNames[index];
    }

    /** Whether the proposal's name at this index is new to the line. */
    boolean joinsLine(int index) {
        return joining.get(index);
    }

    /** Whether all that its holders had has been handed out, or has moved to accounts that it does not know. */
    boolean isSpent() {
        while (firstByScore < placed && left[firstByScore] == 0) {
            firstByScore++;
        }
        return firstByScore == holders;
    }

    /**
     * Names the first in the queue against a position of this size, by what they hold now: enough to close the least quantity, and more
     * to fill the last message. The most that the core would close is handed out.
     *
     * @param fillInOrder if not, the rest of the last message is left free
     * @param names must be empty
     */
    void take(long size, long least, long most, boolean fillInOrder, IntArrayList names) {
        if (isSpent()) {
            return;
        }
        takes++;
        handedOut = 0;
        int end = Math.min(holders, firstByScore + MOST_PASSED_OVER);
        for (int place = firstByScore; place < end; place++) {
            placeThrough(place);
            offer(place, size / SMALLEST_SHARE, Math.max(least, most), names);
            if (areEnough(names, least, fillInOrder)) {
                return;
            }
        }
        sortBySize();
        end = Math.min(holders, firstBySize + MOST_PASSED_OVER);
        for (int rank = firstBySize; rank < end && !areEnough(names, least, fillInOrder); rank++) {
            offer(bySize.getInt(rank), 0, Math.max(least, most), names);
        }
    }

    private boolean areEnough(IntArrayList names, long least, boolean fillInOrder) {
        boolean mayEnd = !names.isEmpty() && (!fillInOrder || names.size() % NAMES_PER_MESSAGE == 0);
        return names.size() == MOST_NAMES || (mayEnd && handedOut >= least);
    }

    private void offer(int place, long tooLittle, long most, IntArrayList names) {
        if (left[place] <= tooLittle || namedIn[place] == takes) {
            return;
        }
        left[place] = Math.min(left[place], side.heldBy(holdings, accountIds[place]));
        if (left[place] > tooLittle) {
            long quantity = Math.min(left[place], most - handedOut);
            left[place] -= quantity;
            promised[place] += quantity;
            handOuts.add(place, quantity);
            handedOut += quantity;
            if (quantity > 0 && joinedLine[place] != line) {
                joinedLine[place] = line;
                joining.set(names.size());
            }
            namedIn[place] = takes;
            placesOfNames[names.size()] = place;
            names.addInt(accountIds[place]);
        }
    }

    private void placeThrough(int place) {
        if (place >= left.length) {
            int length = Math.max(place + 1, 2 * left.length + NAMES_PER_MESSAGE);
            accountIds = Arrays.copyOf(accountIds, length);
            left = Arrays.copyOf(left, length);
            promised = Arrays.copyOf(promised, length);
            joinedLine = Arrays.copyOf(joinedLine, length);
            namedIn = Arrays.copyOf(namedIn, length);
        }
        for (; placed <= place; placed++) {
            accountIds[placed] = ScoredHolders.accountIdOf(unplaced.firstKey());
            left[placed] = unplaced.removeFirst();
            promised[placed] = 0;
            joinedLine[placed] = 0;
        }
    }

    private void sortBySize() {
        if (bySize.isEmpty()) {
            placeThrough(holders - 1);
            PairHeap largestFirst = unplaced; // It is empty now, and large enough.
            for (int place = 0; place < holders; place++) {
                largestFirst.add(-left[place], place);
            }
            while (!largestFirst.isEmpty()) {
                bySize.addInt((int) largestFirst.removeFirst());
            }
        }
        while (firstBySize < holders && left[bySize.getInt(firstBySize)] == 0) {
            firstBySize++;
        }
    }
}
