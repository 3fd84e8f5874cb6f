package meridian.risk;

import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicReference;
import meridian.core.Core;
import meridian.core.view.AccountView;
import meridian.core.view.AssetView;
import meridian.core.view.BalanceView;
import meridian.core.view.InstrumentView;
import meridian.core.view.PositionView;
import meridian.platform.Admin;
import meridian.replica.ReplicaContext;

/**
 * Finds the running total that is nearest to the end of 64 bits, where every replica would stop. Totals take years to get
 * there, so it looks slowly.
 */
final class LargestTotal {
    private static final long STEP_NANOS = TimeUnit.MILLISECONDS.toNanos(20);
    /** Accounts gather positions over time. This keeps a second's work, and its garbage, the same. */
    private static final long NANOS_PER_TOTAL = TimeUnit.MICROSECONDS.toNanos(500);

    private static final int IDS_PER_STEP = 16;
    private static final long ONE_PERCENT = Long.MAX_VALUE / 100;
    private static final Total NONE = new Total(0, "");

    private record Total(long percent, String name) {}

    private final Core core;
    private final AtomicReference<Total> largest;
    private Total largestInPass = NONE;
    private int nextId = 1;
    private long stepAtNanos;
    private int totalsInStep;

    LargestTotal(ReplicaContext replica) {
        core = replica.core();
        stepAtNanos = replica.node().clock().nanoTime();
        // The admin port outlives this role, and must not keep its core in memory.
        AtomicReference<Total> shown = new AtomicReference<>(NONE);
        largest = shown;
        Admin admin = replica.node().admin();
        admin.gauge(
                "largest_total_percent",
                "How far the largest running total is towards overflow",
                () -> shown.get().percent());
        admin.fact("largest_total", () -> shown.get().name());
    }

    /** Accounts, instruments and assets are all numbered from 1, so one pass over the IDs visits them all. */
    void poll(long nowNanos) {
        if (nowNanos - stepAtNanos < Math.max(STEP_NANOS, totalsInStep * NANOS_PER_TOTAL)) {
            return;
        }
        stepAtNanos = nowNanos;
        totalsInStep = 0;
        for (int end = nextId + IDS_PER_STEP; nextId < end; nextId++) {
            visitAccount(core.account(nextId));
            visitInstrument(nextId <= Core.MAX_INSTRUMENT_ID ? core.instrument(nextId) : null);
            visitAsset(nextId <= Core.MAX_ASSET_ID ? core.asset(nextId) : null);
        }
        if (nextId > Math.max(core.highestAccountId(), Math.max(Core.MAX_INSTRUMENT_ID, Core.MAX_ASSET_ID))) {
            note(core.insuranceFund(), "the insurance fund", 0, 0);
            largest.set(largestInPass);
            largestInPass = NONE;
            nextId = 1;
        }
    }

    private void visitAccount(AccountView account) {
        if (account == null) {
            return;
        }
        for (BalanceView balance : account.balances()) {
            note(balance.balance(), "the balance of account %d in asset %d", account.id(), balance.assetId());
        }
        for (PositionView position : account.positions()) {
            note(
                    position.unrealised(),
                    "the unrealised profit, with funding, of account %d in instrument %d",
                    account.id(),
                    position.instrumentId());
        }
        note(account.margin().equity(), "the equity of account %d", account.id(), 0);
        note(account.margin().gross(), "the gross exposure of account %d", account.id(), 0);
    }

    private void visitInstrument(InstrumentView instrument) {
        if (instrument != null) {
            note(
                    instrument.fundingIndex(),
                    "the funding index of instrument %d",
                    instrument.listing().instrumentId(),
                    0);
        }
    }

    private void visitAsset(AssetView asset) {
        if (asset != null) {
            note(asset.fees(), "the fees in asset %d", asset.id(), 0);
        }
    }

    private void note(long amount, String nameFormat, int firstId, int secondId) {
        totalsInStep++;
        long percent = Math.abs(amount / ONE_PERCENT);
        if (percent > largestInPass.percent()) {
            largestInPass = new Total(percent, nameFormat.formatted(firstId, secondId));
        }
    }
}
