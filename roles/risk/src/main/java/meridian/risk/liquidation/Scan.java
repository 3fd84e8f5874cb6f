package meridian.risk.liquidation;

import java.util.ArrayList;
import java.util.List;
import meridian.core.Core;

/** Passes over all accounts, a slice at a time. It reads the core, so only looks may touch it. */
final class Scan {
    private static final int ACCOUNTS_PER_SLICE = 512;

    /** So that the first to be found can be proposed without a second look. Any more would wait for their turn anyway. */
    private static final int STATES_PER_SLICE = 4;

    /** @param state null for all but the first few */
    record Found(int accountId, long maintenance, AccountState state) {}

    /** @param restUntilNanos another slice would find nothing to do before this */
    record Slice(List<Found> distressed, long restUntilNanos) {}

    private final long startNanos;
    private PassSchedule passes;
    private int nextAccountId = 1;

    Scan(long nowNanos) {
        startNanos = nowNanos;
    }

    Slice next(Core core, long nowNanos, boolean anyDistressed) {
        if (passes == null) {
            passes = new PassSchedule(core::markPrice, startNanos);
        }
        List<Found> found = new ArrayList<>();
        OpenBooks open = new OpenBooks(core);
        int last = Math.min(nextAccountId + ACCOUNTS_PER_SLICE - 1, core.highestAccountId());
        for (; nextAccountId <= last; nextAccountId++) {
            if (core.belowMaintenance(nextAccountId)) {
                AccountState state = found.size() < STATES_PER_SLICE
                        ? AccountState.look(core, open, nextAccountId, null, null)
                        : null;
                found.add(new Found(nextAccountId, core.margin(nextAccountId).maintenance(), state));
            }
        }
        if (nextAccountId <= core.highestAccountId()) {
            return new Slice(found, nowNanos);
        }
        if (passes.begins(nowNanos, core.sequence(), anyDistressed || !found.isEmpty())) {
            nextAccountId = 1;
            return new Slice(found, nowNanos);
        }
        return new Slice(found, passes.nextLookNanos());
    }
}
