package meridian.risk.liquidation;

import java.util.Arrays;
import java.util.concurrent.TimeUnit;

/** What a {@link Ranking} has handed out to proposals whose results are not known yet. */
final class HandOuts {
    private static final long SETTLE_EVERY_NANOS = TimeUnit.MILLISECONDS.toNanos(5);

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

    boolean isEmpty() {
        return end == 0;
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
