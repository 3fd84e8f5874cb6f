package meridian.risk.liquidation;

import java.util.List;
import meridian.core.Core;
import meridian.core.view.AccountView;
import meridian.core.view.MarginView;
import meridian.core.view.PositionView;

/**
 * An account below its maintenance margin, as one look at the core found it.
 *
 * @param closable its positions on books that are open
 * @param opponents null unless the look was given a ranking, and found the account still in need of it
 */
record AccountState(AccountView account, List<PositionView> closable, Ranking.Opponents opponents) {
    /** Null if the account is healthy. */
    static AccountState look(Core core, OpenBooks open, int accountId, Proposal last, Ranking ranking) {
        if (!core.belowMaintenance(accountId)) {
            return null;
        }
        AccountView account = core.account(accountId);
        List<PositionView> closable = account.positions().stream()
                .filter(position -> position.size() != 0)
                .filter(position -> open.has(position.instrumentId()))
                .toList();
        long size = ranking == null ? 0 : core.positionSize(accountId, last.instrumentId());
        boolean opposed = size != 0 && ranking.opposes(size) && isUrgent(account);
        return new AccountState(account, closable, opposed ? ranking.first(core, Math.abs(size)) : null);
    }

    boolean isUrgent() {
        return isUrgent(account);
    }

    long size(int instrumentId) {
        for (PositionView position : account.positions()) {
            if (position.instrumentId() == instrumentId) {
                return position.size();
            }
        }
        return 0;
    }

    private static boolean isUrgent(AccountView account) {
        MarginView margin = account.margin();
        return margin.equity() < (margin.maintenance() + account.positions().size() + 1) / 2;
    }
}
