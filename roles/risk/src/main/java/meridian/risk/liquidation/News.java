package meridian.risk.liquidation;

import java.util.Arrays;
import meridian.core.Core;
import meridian.core.view.MarginTerms;
import meridian.core.view.MarginVisitor;

/** Carries what one look has read to the role's thread. It is used again and again, so that it makes no garbage. */
final class News implements MarginVisitor {
    // The words of a change: an account, and one of its positions unless the key is 0.
    private static final int HEAD = 0;
    private static final int CASH = 1;
    private static final int KEY = 2;
    private static final int SIZE = 3;
    private static final int COST = 4;
    private static final int PAID = 5;
    private static final int WORDS = 6;

    // The head has the account's ID, these marks, and in its upper half the count of liquidations.
    private static final int ISOLATED = 1 << 28;
    private static final int HAS_ORDERS = 1 << 29;
    private static final int WHOLE = 1 << 30;

    /** So many changes' cache misses overlap. */
    private static final int GROUP_WORDS = 64 * WORDS;

    private static final int PERPETUAL_WORDS = 8;
    private static final int BOOKS_PER_DEPTH = 8;

    /** On its way to the core it asks how deep the books are, by {@link BookSide}. */
    final long[] wanted = new long[BookSide.COUNT];

    boolean complete;
    long sequence;
    long timeNanos;
    int accounts;

    private long[] changes = new long[GROUP_WORDS];
    private int changesEnd;

    private final long[] prices = new long[PERPETUAL_WORDS * Core.MAX_INSTRUMENT_ID];
    private final MarginTerms[] terms = new MarginTerms[Core.MAX_INSTRUMENT_ID + 1];
    private int pricesEnd;
    private int depthsCounted;

    /** Keeps the compiler from dropping loads that only fill the cache. */
    @SuppressWarnings("UnusedVariable")
    private long touched;

    @Override
    public void onAccount(int accountId, long cash, boolean hasOrders, long liquidationCount, boolean whole) {
        add((liquidationCount << Integer.SIZE) | accountId | (hasOrders ? HAS_ORDERS : 0) | (whole ? WHOLE : 0), cash);
    }

    @Override
    public void onIsolatedPool(int accountId, long cash, boolean hasOrders, long liquidationCount) {
        onAccount(accountId | ISOLATED, cash, hasOrders, liquidationCount, false);
    }

    @Override
    public void onPosition(int instrumentId, long size, long cost, long paidFundingIndex, long exposure) {
        if (changes[changesEnd - WORDS + KEY] != 0) {
            add(changes[changesEnd - WORDS + HEAD] & ~WHOLE, changes[changesEnd - WORDS + CASH]);
        }
        int at = changesEnd - WORDS;
        changes[at + KEY] = Positions.key(instrumentId, exposure);
        changes[at + SIZE] = size;
        changes[at + COST] = cost;
        changes[at + PAID] = paidFundingIndex;
    }

    @Override
    @SuppressWarnings(
            "ReferenceEquality") // Writing the same again would take the cache line from the role's processor.
    public void onPerpetual(int id, MarginTerms itsTerms, long mark, long fundingIndex, long openInterest) {
        if (terms[id] != itsTerms) {
            terms[id] = itsTerms;
        }
        prices[pricesEnd++] = id;
        prices[pricesEnd++] = mark;
        prices[pricesEnd++] = fundingIndex;
        prices[pricesEnd++] = openInterest;
    }

    @Override
    public void onSide(int holders, boolean mayBeLiquidated, long depth, boolean hasBackstop) {
        prices[pricesEnd++] = 4L * holders + (hasBackstop ? 2 : 0) + (mayBeLiquidated ? 1 : 0);
        prices[pricesEnd++] = depth;
        depthsCounted += depth > 1 ? 1 : 0;
    }

    boolean hasPrices() {
        return pricesEnd > 0;
    }

    /** What reading them has cost the core, in books. */
    int costOfPrices() {
        return pricesEnd / PERPETUAL_WORDS + BOOKS_PER_DEPTH * depthsCounted;
    }

    void clear() {
        changesEnd = pricesEnd = depthsCounted = 0;
    }

    /** Returns whether anything has moved. */
    boolean passPricesOn(Holdings holdings, Drift drift) {
        boolean moved = false;
        for (int at = 0; at < pricesEnd; ) {
            int id = (int) prices[at++];
            long mark = prices[at++];
            long fundingIndex = prices[at++];
            moved |= drift.advance(id, Drift.move(holdings.perpetual(id), terms[id], mark, fundingIndex), timeNanos);
            Perpetual perpetual = holdings.onPerpetual(id, terms[id], mark, fundingIndex, prices[at++]);
            for (int sign = 1; sign >= -1; sign -= 2) {
                Perpetual.Side side = perpetual.side(sign);
                side.holders = (int) (prices[at] / 4);
                side.hasBackstop = (prices[at] & 2) != 0;
                side.mayBeLiquidated = prices[at++] % 2 != 0;
                side.depth = prices[at++];
            }
        }
        return moved;
    }

    void passChangesOn(Holdings holdings) {
        for (int at = 0; at < changesEnd; at += WORDS) {
            if (at % GROUP_WORDS == 0) {
                readAhead(holdings, at, Math.min(changesEnd, at + GROUP_WORDS));
            }
            long head = changes[at + HEAD];
            holdings.onAccount(
                    (head & ISOLATED) == 0
                            ? holdings.ids.ofCrossPool(accountId(at))
                            : holdings.ids.ofIsolatedPool(accountId(at), Positions.instrumentIdOf(changes[at + KEY])),
                    changes[at + CASH],
                    (head & HAS_ORDERS) != 0,
                    head >>> Integer.SIZE,
                    (head & WHOLE) != 0);
            if (changes[at + KEY] != 0) {
                holdings.onPosition(changes[at + KEY], changes[at + SIZE], changes[at + COST], changes[at + PAID]);
            }
        }
    }

    private void readAhead(Holdings holdings, int from, int to) {
        long sum = 0;
        for (int at = from; at < to; at += WORDS) {
            sum += holdings.touch(accountId(at));
        }
        for (int at = from; at < to; at += WORDS) {
            sum += holdings.touch(accountId(at), Positions.instrumentIdOf(changes[at + KEY]));
        }
        touched = sum;
    }

    private int accountId(int at) {
        return (int) changes[at + HEAD] & (ISOLATED - 1);
    }

    private void add(long head, long cash) {
        if (changesEnd == changes.length) {
            changes = Arrays.copyOf(changes, 2 * changesEnd);
        }
        changes[changesEnd + HEAD] = head;
        changes[changesEnd + CASH] = cash;
        changes[changesEnd + KEY] = 0;
        changesEnd += WORDS;
    }
}
