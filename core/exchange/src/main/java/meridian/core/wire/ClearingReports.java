package meridian.core.wire;

import meridian.core.state.Account;
import meridian.core.state.ClearingSession;
import meridian.core.state.Execution;
import meridian.core.state.FillAmounts;
import meridian.core.state.Logins;
import meridian.core.state.Order;
import meridian.core.state.State;
import meridian.core.state.Timelines;
import meridian.core.state.Venue;
import meridian.protocol.sbe.ChangeCause;
import meridian.protocol.sbe.ClearingBalanceChangedEncoder;
import meridian.protocol.sbe.ClearingFillEncoder;
import meridian.protocol.sbe.ClearingLogonAnsweredEncoder;
import meridian.protocol.sbe.ClearingNumberReservedEncoder;
import meridian.protocol.sbe.Flag;
import meridian.protocol.sbe.Liquidity;

/** What clearing firms are told. */
public final class ClearingReports {
    private static final long TIMELINE_NAME_BITS = (1L << 40) - 1;

    private final Venue venue;
    private final Logins logins;
    private final Timelines timelines;
    private final ClearingSession recipient;
    private final Outlet<ClearingFillEncoder> filled;
    private final Outlet<ClearingBalanceChangedEncoder> balanceChanged;
    private final Outlet<ClearingNumberReservedEncoder> reserved;
    private final Outlet<ClearingLogonAnsweredEncoder> answered;

    private int namedTimeline;
    private long timelineName;

    ClearingReports(State state, Outlets outlets) {
        venue = state.venue;
        logins = state.logins;
        timelines = state.timelines;
        recipient = new ClearingSession(state.clearingSessions);
        filled = outlets.open(new ClearingFillEncoder()::wrapAndApplyHeader, ClearingFillEncoder.BLOCK_LENGTH);
        balanceChanged = outlets.open(
                new ClearingBalanceChangedEncoder()::wrapAndApplyHeader, ClearingBalanceChangedEncoder.BLOCK_LENGTH);
        reserved = outlets.open(
                new ClearingNumberReservedEncoder()::wrapAndApplyHeader, ClearingNumberReservedEncoder.BLOCK_LENGTH);
        answered = outlets.open(
                new ClearingLogonAnsweredEncoder()::wrapAndApplyHeader, ClearingLogonAnsweredEncoder.BLOCK_LENGTH);
    }

    public void filled(int firm, Order order, Execution execution, Liquidity liquidity, FillAmounts amounts) {

        long number = recipient.moveTo(firm).nextReportNumber();
        for (int session = firm; session != 0; session = nextRecipient()) {
            report(filled, ClearingFillEncoder.sinceLastReportEncodingOffset(), session, number)
                    .int64(ClearingFillEncoder.executionIdEncodingOffset(), execution.id())
                    .int32(ClearingFillEncoder.accountIdEncodingOffset(), order.account())
                    .int32(ClearingFillEncoder.sessionIdEncodingOffset(), order.session())
                    .int64(ClearingFillEncoder.orderIdEncodingOffset(), order.id())
                    .int64(ClearingFillEncoder.orderRefEncodingOffset(), order.orderRef())
                    .int16(ClearingFillEncoder.instrumentIdEncodingOffset(), order.instrument())
                    .int8(ClearingFillEncoder.sideEncodingOffset(), order.side().value())
                    .int8(ClearingFillEncoder.liquidityEncodingOffset(), liquidity.value())
                    .int64(ClearingFillEncoder.priceEncodingOffset(), execution.price())
                    .int64(ClearingFillEncoder.quantityEncodingOffset(), execution.quantity())
                    .int64(ClearingFillEncoder.openQuantityEncodingOffset(), order.open())
                    .int64(ClearingFillEncoder.filledQuantityEncodingOffset(), order.filled())
                    .int64(ClearingFillEncoder.filledValueEncodingOffset(), order.filledValue())
                    .int64(ClearingFillEncoder.feeEncodingOffset(), amounts.fee)
                    .int64(ClearingFillEncoder.proceedsEncodingOffset(), amounts.proceeds)
                    .int64(ClearingFillEncoder.fundingEncodingOffset(), amounts.funding)
                    .int64(ClearingFillEncoder.balanceEncodingOffset(), amounts.balance);
        }
    }

    public void balanceChanged(
            Account account, int asset, ChangeCause cause, long amount, long balance, long reference) {

        long number = recipient.moveTo(account.clearingSession()).nextReportNumber();
        for (int session = account.clearingSession(); session != 0; session = nextRecipient()) {
            report(balanceChanged, ClearingBalanceChangedEncoder.sinceLastReportEncodingOffset(), session, number)
                    .int32(ClearingBalanceChangedEncoder.accountIdEncodingOffset(), account.id())
                    .int16(ClearingBalanceChangedEncoder.assetIdEncodingOffset(), asset)
                    .int8(ClearingBalanceChangedEncoder.causeEncodingOffset(), cause.value())
                    .int64(ClearingBalanceChangedEncoder.amountEncodingOffset(), amount)
                    .int64(ClearingBalanceChangedEncoder.balanceEncodingOffset(), balance)
                    .int64(ClearingBalanceChangedEncoder.referenceEncodingOffset(), reference);
        }
    }

    /** A negative token is for a report that is repeated. */
    public void numberReserved(ClearingSession session, long token) {
        reserved.encoder
                .sequence(venue.sequence())
                .time(venue.nowNanos())
                .token(token)
                .sinceLastReport(logins.countSinceLastReport(session.id(), false))
                .reportNumber(recipient.moveTo(session.firm()).lastReportNumber());
        reserved.send(session.id(), logins.nextClearingNumber(session.id()));
    }

    public void logonAnswered(ClearingSession session, long token, boolean accepted) {
        answered.encoder
                .sequence(venue.sequence())
                .time(venue.nowNanos())
                .token(token)
                .sinceLastReport(logins.countSinceLastReport(session.id(), false))
                .reportNumber(recipient.moveTo(session.firm()).lastReportNumber())
                .received(session.received())
                .resumeLimit(session.resumeLimit())
                .reportsKept(session.reportsKept())
                .accepted(accepted ? Flag.Yes : Flag.No)
                .putSenderCompId(session.senderCompId(), 0);
        answered.send(session.id(), logins.nextClearingNumber(session.id()));
    }

    /**
     * Every kind of report takes the firm's next report number, and each of the firm's sessions gets a copy that begins here.
     *
     * @param sinceLastReportOffset of that field, which {@code reportNumber} and {@code timeline} must follow
     */
    private Transcript report(Outlet<?> outlet, int sinceLastReportOffset, int session, long reportNumber) {
        if (namedTimeline != timelines.current()) {
            namedTimeline = timelines.current();
            timelineName = timelines.hasPredecessor() ? timelines.currentId() & TIMELINE_NAME_BITS : 0;
        }
        long sinceLastReport = logins.countSinceLastReport(session, true);
        return outlet.begin(session, logins.nextClearingNumber(session))
                .int64(sinceLastReportOffset, sinceLastReport)
                .int64(sinceLastReportOffset + Long.BYTES, reportNumber)
                .int64(sinceLastReportOffset + 2 * Long.BYTES, timelineName);
    }

    /** Returns 0 after the firm's last session. */
    private int nextRecipient() {
        return recipient.nextOfFirm() == 0
                ? 0
                : recipient.moveTo(recipient.nextOfFirm()).id();
    }
}
