package meridian.risk;

import java.util.concurrent.TimeUnit;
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
    private static final int IDS_PER_STEP = 16;
    private static final long ONE_PERCENT = Long.MAX_VALUE / 100;
    private static final Total NONE = new Total(0, "");

    private record Total(long percent, String name) {}

    private final Core core;
    private volatile Total largest = NONE;
    private Total largestInPass = NONE;
    private int nextId = 1;
    private long stepAtNanos;

    LargestTotal(ReplicaContext replica) {
        core = replica.core();
        stepAtNanos = replica.node().clock().nanoTime();
        Admin admin = replica.node().admin();
        admin.gauge(
                "largest_total_percent",
                "How far the largest running total is towards overflow",
                () -> largest.percent());
        admin.fact("largest_total", () -> largest.name());
    }

    /** Accounts, instruments and assets are all numbered from 1, so one pass over the IDs visits them all. */
    void poll(long nowNanos) {
        if (nowNanos - stepAtNanos < STEP_NANOS) {
            return;
        }
        stepAtNanos = nowNanos;
        for (int end = nextId + IDS_PER_STEP; nextId < end; nextId++) {
            visitAccount(core.account(nextId));
            visitInstrument(nextId <= Core.MAX_INSTRUMENT_ID ? core.instrument(nextId) : null);
            visitAsset(nextId <= Core.MAX_ASSET_ID ? core.asset(nextId) : null);
        }
        if (nextId > Math.max(core.highestAccountId(), Math.max(Core.MAX_INSTRUMENT_ID, Core.MAX_ASSET_ID))) {
            note(core.insuranceFund(), "the insurance fund", 0, 0);
            largest = largestInPass;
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
        long percent = Math.abs(amount / ONE_PERCENT);
        if (percent > largestInPass.percent()) {
            largestInPass = new Total(percent, nameFormat.formatted(firstId, secondId));
        }
    }
}
