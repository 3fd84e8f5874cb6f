package meridian.client.query;

import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.stream.Collectors;
import meridian.protocol.sbe.AccountReportDecoder;
import meridian.protocol.sbe.BalanceReportDecoder;
import meridian.protocol.sbe.Flag;
import meridian.protocol.sbe.LeverageReportDecoder;
import meridian.protocol.sbe.MarginMode;
import meridian.protocol.sbe.PositionReportDecoder;
import meridian.protocol.sbe.SubAccountReportDecoder;

/** An account just after the record with this sequence number. Margin figures are those of its cross pool, in atoms of the margin asset. Its parent is 0 unless it is a sub-account.
 * The marks are those at which its positions have been valued, by instrument. A replica of release 0.6.0 gives none. */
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
        List<Position> positions,
        Optional<FeeTier> feeTier,
        int parentId,
        List<Integer> subAccountIds,
        List<Leverage> leverages,
        Map<Integer, Long> marks) {
    /** In the margin asset, the holds include the margins of isolated positions. */
    public record Balance(int assetId, long balance, long holds) {}

    /** Size and cost are negative for a short. Buys and sells are the quantities of open orders. */
    public record Position(int instrumentId, long size, long cost, long unrealised, long buys, long sells) {}

    /**
     * What the account has chosen for a perpetual, or with the instrument 0 for all others. The amounts are 0 unless it is isolated.
     *
     * @param hundredths 0 for the most that the book allows
     * @param positionLimit which an operator has set, or -1
     */
    public record Leverage(
            int instrumentId,
            MarginMode mode,
            int hundredths,
            long margin,
            long equity,
            long initialMargin,
            long maintenanceMargin,
            long positionLimit) {}

    /** What holds for that perpetual, whether or not the account has chosen anything for it. */
    public Leverage leverageOn(int instrumentId) {
        return chosenFor(instrumentId)
                .orElseGet(() -> new Leverage(
                        instrumentId, chosenFor(0).map(Leverage::mode).orElse(MarginMode.Cross), 0, 0, 0, 0, 0, -1));
    }

    private Optional<Leverage> chosenFor(int instrumentId) {
        return leverages.stream()
                .filter(choice -> choice.instrumentId() == instrumentId)
                .findFirst();
    }

    static AccountStatement of(Replies replies) {
        AccountReportDecoder account = replies.only(new AccountReportDecoder());
        int id = account.accountId();
        List<Integer> family = replies.all(new SubAccountReportDecoder(), SubAccountReportDecoder::accountId);
        boolean isSubAccount = family.contains(id);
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
                replies.all(new PositionReportDecoder(), AccountStatement::position),
                FeeTier.allOf(replies).stream().findFirst(),
                isSubAccount ? replies.only(new SubAccountReportDecoder()).parentId() : 0,
                isSubAccount ? List.of() : family,
                replies.all(new LeverageReportDecoder(), AccountStatement::leverage),
                replies
                        .all(
                                new PositionReportDecoder(),
                                report -> Map.entry((int) report.instrumentId(), report.markPrice()))
                        .stream()
                        .filter(mark -> mark.getValue() > 0)
                        .collect(Collectors.toUnmodifiableMap(Map.Entry::getKey, Map.Entry::getValue)));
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

    private static Leverage leverage(LeverageReportDecoder report) {
        return new Leverage(
                report.instrumentId(),
                report.marginMode(),
                report.leverage(),
                report.margin(),
                report.equity(),
                report.initialMargin(),
                report.maintenanceMargin(),
                report.positionLimit());
    }
}
