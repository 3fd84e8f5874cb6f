package meridian.core.stages;

import meridian.core.state.Assets;
import meridian.core.state.VenueTotals;
import meridian.core.store.CannotStage;

/** What one lane's part of a record adds to the venue's totals. {@link HandOver} adds it, in the order of the sequence. */
final class CollectedTotals implements VenueTotals {
    int executions;
    /** A record trades on one book, so its fees are in one asset. */
    int feeAsset;

    long fees;
    long unmatched;
    long overdrawn;

    void clear() {
        executions = 0;
        fees = unmatched = overdrawn = 0;
    }

    /** It counts from 1 in each record. The executions before it are added once all books have counted theirs. */
    @Override
    public long nextExecutionId() {
        return ++executions;
    }

    @Override
    public void addFees(int asset, long amount) {
        feeAsset = asset;
        fees = Math.addExact(fees, amount);
    }

    @Override
    public void addUnmatched(long amount) {
        unmatched = Math.addExact(unmatched, amount);
    }

    @Override
    public void addOverdrawn(int asset, long amount) {
        if (asset != Assets.MARGIN_ASSET) {
            throw CannotStage.NEEDS_VENUE;
        }
        overdrawn = Math.addExact(overdrawn, amount);
    }
}
