package meridian.risk.liquidation;

import meridian.core.Core;
import meridian.core.view.MarginView;

/**
 * How an account stands that is below its maintenance margin.
 *
 * @param urgent whether it is below half of that, and so may be deleveraged, and could soon cost the fund money
 * @param outOfDate whether the replica has been behind for so long that the venue may have changed much since
 */
record Distress(int accountId, MarginView margin, boolean urgent, boolean outOfDate) {
    /** Null if the account is healthy. For a look. */
    static Distress of(Core core, int accountId) {
        if (!core.belowMaintenance(accountId)) {
            return null;
        }
        MarginView margin = core.margin(accountId);
        int positions = 0;
        for (int id = core.nextPosition(accountId, 0); id != 0; id = core.nextPosition(accountId, id)) {
            positions++;
        }
        return new Distress(accountId, margin, margin.equity() < (margin.maintenance() + positions + 1) / 2, false);
    }

    /** For a replica that is behind, and cannot know how far the account has fallen since. The core closes no more than it must. */
    Distress atWorst() {
        MarginView bankrupt = new MarginView(
                Math.min(-1, margin.equity()), margin.initial(), margin.maintenance(), margin.free(), margin.gross());
        return new Distress(accountId, bankrupt, true, true);
    }

    /** Whether it is below a quarter of its maintenance margin, where a proposal that falls short may be the last in time. */
    boolean isDire() {
        return margin.equity() < margin.maintenance() / 4;
    }

    /** About how much of a position of this value must be closed for the equity to come to this margin. */
    double shareToClose(long value, double wantedMargin, double penaltyRate) {
        double freedByAll = Math.max(1, (wantedMargin / Math.max(1, margin.gross()) - penaltyRate) * value);
        return margin.equity() < 0 ? 1 : Math.min(1, Math.max(1, wantedMargin - margin.equity()) / freedByAll);
    }
}
