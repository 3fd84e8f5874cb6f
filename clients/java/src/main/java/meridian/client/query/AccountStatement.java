package meridian.client.query;

import java.util.List;
import meridian.protocol.sbe.AccountReportDecoder;
import meridian.protocol.sbe.BalanceReportDecoder;
import meridian.protocol.sbe.Flag;
import meridian.protocol.sbe.PositionReportDecoder;

/** An account just after the record with this sequence number. Margin figures are in atoms of the margin asset. */
public record AccountStatement(
        long sequence,
        long timeNanos,
        int accountId,
        boolean blocked,
        boolean withdrawalsFrozen,
        int openOrders,
        int maxOpenOrders,
        int maxIcebergs,
        long liquidationCount,
        long equity,
        long initialMargin,
        long maintenanceMargin,
        long free,
        List<Balance> balances,
        List<Position> positions) {
    public record Balance(int assetId, long balance, long holds) {}

    /** Size and cost are negative for a short. Buys and sells are the quantities of open orders. */
    public record Position(int instrumentId, long size, long cost, long unrealised, long buys, long sells) {}

    static AccountStatement of(Replies replies) {
        AccountReportDecoder account = replies.only(new AccountReportDecoder());
        return new AccountStatement(
                replies.sequence(),
                replies.timeNanos(),
                account.accountId(),
                account.blocked() == Flag.Yes,
                account.withdrawalsFrozen() == Flag.Yes,
                account.openOrders(),
                account.maxOpenOrders(),
                account.maxIcebergs(),
                account.liquidationCount(),
                account.equity(),
                account.initialMargin(),
                account.maintenanceMargin(),
                account.free(),
                replies.all(new BalanceReportDecoder(), AccountStatement::balance),
                replies.all(new PositionReportDecoder(), AccountStatement::position));
    }

    private static Balance balance(BalanceReportDecoder report) {
        return new Balance(report.assetId(), report.balance(), report.holds());
    }

    private static Position position(PositionReportDecoder report) {
        return new Position(
                report.instrumentId(),
                report.size(),
                report.cost(),
                report.unrealised(),
                report.buys(),
                report.sells());
    }
}
