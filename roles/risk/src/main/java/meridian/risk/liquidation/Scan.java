package meridian.risk.liquidation;

import java.util.ArrayList;
import java.util.List;
import meridian.core.Core;
import org.agrona.collections.IntArrayList;
import org.agrona.collections.IntHashSet;

/** Passes over all accounts, a slice at a time. It reads the core, so only looks may touch it. */
final class Scan {
    private static final int ACCOUNTS_PER_SLICE = 512;

    /**
     * @param busy for each account that would cost a roll call much work, or no longer would, its ID and then that number of orders
     * @param restUntilNanos another slice would find nothing to do before this
     */
    record Slice(List<Distress> distressed, IntArrayList newAccounts, IntArrayList busy, long restUntilNanos) {}

    private final IntHashSet knownBusy = new IntHashSet();
    private final long startNanos;
    private PassSchedule passes;
    private int nextPlace = 1;
    private int knownPlaces;

    Scan(long nowNanos) {
        startNanos = nowNanos;
    }

    Slice next(Core core, long nowNanos, boolean anyDistressed) {
        if (passes == null) {
            passes = new PassSchedule(core::markPrice, startNanos);
        }
        List<Distress> found = new ArrayList<>();
        IntArrayList newAccounts = new IntArrayList();
        IntArrayList busy = new IntArrayList();
        while (knownPlaces < core.accounts()) {
            newAccounts.addInt(core.accountAt(++knownPlaces));
        }
        int last = Math.min(nextPlace + ACCOUNTS_PER_SLICE - 1, core.accounts());
        for (; nextPlace <= last; nextPlace++) {
            int accountId = core.accountAt(nextPlace);
            int orders = core.ordersBeforeLiquidating(accountId);
            if (orders > RollCall.FEW_ORDERS) {
                knownBusy.add(accountId);
                busy.addInt(accountId);
                busy.addInt(orders);
            } else if (knownBusy.remove(accountId)) {
                busy.addInt(accountId);
                busy.addInt(0);
            }
            Distress distress = Distress.of(core, accountId);
            if (distress != null) {
                found.add(distress);
            }
        }
        if (nextPlace <= core.accounts()) {
            return new Slice(found, newAccounts, busy, nowNanos);
        }
        if (passes.begins(nowNanos, core.sequence(), anyDistressed || !found.isEmpty())) {
            nextPlace = 1;
            return new Slice(found, newAccounts, busy, nowNanos);
        }
        return new Slice(found, newAccounts, busy, passes.nextLookNanos());
    }
}
