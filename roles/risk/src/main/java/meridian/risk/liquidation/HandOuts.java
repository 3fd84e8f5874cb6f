package meridian.risk.liquidation;

import java.util.Arrays;
import java.util.concurrent.TimeUnit;

/** What a {@link Ranking} has handed out to proposals whose results are not known yet. */
final class HandOuts {
    private static final long SETTLE_EVERY_NANOS = TimeUnit.MILLISECONDS.toNanos(5);
    /** The names would grow with the square of the proposals, and a crash has thousands of those. */
    private static final int MOST_NAMED_AGAIN = 256;

    // The fields of one entry.
    private static final int ACCOUNT_ID = 0;
    private static final int LIQUIDATION_COUNT = 1;
    private static final int PROPOSED_NANOS = 2;
    private static final int PLACE = 3;
    private static final int QUANTITY = 4;
    private static final int FIELDS = 5;

    @FunctionalInterface
    interface Return {
        void accept(int place, long quantity);
    }

    private final Holdings holdings;
    private final long[] next = new long[FIELDS];
    private long[] entries = new long[FIELDS];
    private int end;
    private long settledNanos;

    HandOuts(Holdings holdings) {
        this.holdings = holdings;
    }

    void clear() {
        end = 0;
    }

    void beginProposal(int accountId, long liquidationCount, long nowNanos) {
        settledNanos = end == 0 ? nowNanos : settledNanos;
        next[ACCOUNT_ID] = accountId;
        next[LIQUIDATION_COUNT] = liquidationCount;
        next[PROPOSED_NANOS] = nowNanos;
    }

    void add(int place, long quantity) {
        if (quantity > 0) {
            next[PLACE] = place;
            next[QUANTITY] = quantity;
            entries = end < entries.length ? entries : Arrays.copyOf(entries, 2 * end);
            System.arraycopy(next, 0, entries, end, FIELDS);
            end += FIELDS;
        }
    }

    /** The first place that has been handed out, if so few proposals have so few that each can name them all again. Otherwise it is none. */
    int firstPlaceIfFew(int none) {
        int count = end / FIELDS;
        int proposals = 0;
        int first = none;
        for (int at = 0; at < end && proposals * count <= MOST_NAMED_AGAIN; at += FIELDS) {
            proposals += at == 0 || entries[at + ACCOUNT_ID] != entries[at - FIELDS + ACCOUNT_ID] ? 1 : 0;
            first = Math.min(first, (int) entries[at + PLACE]);
        }
        return proposals * count <= MOST_NAMED_AGAIN ? first : none;
    }

    /** Returns those whose proposal the core has acted on, or must have ignored. */
    void settle(long nowNanos, Return ranking) {
        if (nowNanos - settledNanos < SETTLE_EVERY_NANOS) {
            return;
        }
        settledNanos = nowNanos;
        int kept = 0;
        for (int at = 0; at < end; at += FIELDS) {
            if (holdings.liquidationCount((int) entries[at + ACCOUNT_ID]) > entries[at + LIQUIDATION_COUNT]
                    || nowNanos - entries[at + PROPOSED_NANOS] > DistressedAccount.IGNORED_AFTER_NANOS) {
                ranking.accept((int) entries[at + PLACE], entries[at + QUANTITY]);
            } else {
                System.arraycopy(entries, at, entries, kept, FIELDS);
                kept += FIELDS;
            }
        }
        end = kept;
    }
}
