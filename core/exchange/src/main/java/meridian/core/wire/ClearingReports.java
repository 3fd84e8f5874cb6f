package meridian.core.wire;

import static meridian.core.wire.Transcript.head;

import meridian.core.state.Account;
import meridian.core.state.ClearingSession;
import meridian.core.state.FixOrigins;
import meridian.core.state.FixReceipts;
import meridian.core.state.Logins;
import meridian.core.state.Order;
import meridian.core.state.State;
import meridian.core.state.Tag;
import meridian.core.state.Tags;
import meridian.core.state.Timelines;
import meridian.core.store.Table;
import meridian.protocol.sbe.ChangeCause;
import meridian.protocol.sbe.ClearingBalanceChangedEncoder;
import meridian.protocol.sbe.ClearingFillEncoder;
import meridian.protocol.sbe.ClearingLogonAnsweredEncoder;
import meridian.protocol.sbe.ClearingNumberReservedEncoder;
import meridian.protocol.sbe.FixOrderReportEncoder;
import meridian.protocol.sbe.Flag;
import meridian.protocol.sbe.LogonBar;

/** What clearing firms are told. */
public final class ClearingReports {
    private static final long TIMELINE_NAME_BITS = (1L << 40) - 1;

    private final Transcript transcript;
    private final Logins.ClearingCounts counts;
    private final Timelines timelines;
    private final FixOrigins origins;
    private final FixReceipts receipts;
    private final Tags tags;
    private final Tag tag = new Tag();
    private final ClearingSession recipient;
    private final Outlet<ClearingBalanceChangedEncoder> balanceChanged;
    private final Outlet<ClearingNumberReservedEncoder> reserved;
    private final Outlet<ClearingLogonAnsweredEncoder> answered;

    private int namedTimeline;
    private long timelineName;

    ClearingReports(State state, Outlets outlets) {
        transcript = outlets.transcript();
        counts = new Logins.ClearingCounts(state.logins);
        timelines = state.timelines;
        origins = state.fixOrigins;
        receipts = state.fixReceipts;
        tags = state.tags;
        recipient = new ClearingSession(state.clearingSessions);
        balanceChanged = outlets.open(
                new ClearingBalanceChangedEncoder()::wrapAndApplyHeader, ClearingBalanceChangedEncoder.BLOCK_LENGTH);
        reserved = outlets.open(
                new ClearingNumberReservedEncoder()::wrapAndApplyHeader, ClearingNumberReservedEncoder.BLOCK_LENGTH);
        answered = outlets.open(
                new ClearingLogonAnsweredEncoder()::wrapAndApplyHeader, ClearingLogonAnsweredEncoder.BLOCK_LENGTH);
    }

    /** Must follow {@link Responses#filled}, whose amounts it does not repeat. */
    public void filled(int firm, Order order) {
        long number = recipient.moveTo(firm).nextReportNumber();
        boolean isTagged = order.tag() != Table.NONE;
        for (int session = firm; session != 0; session = nextRecipient()) {
            long head = head(Transcript.CLEARED, isTagged ? 1 : 0, session, order.session());
            long sinceLastReport = counts.moveTo(session).countSinceLastReport(true);
            transcript.add(ClearingFillEncoder.BLOCK_LENGTH, head, counts.nextNumber(), sinceLastReport, number);
            transcript.and(timelineName(), order.id());
            transcript.and(order.filled(), order.filledValue());
            if (isTagged) {
                transcribeTag(order);
            }
        }
    }

    /** Every kind of report takes the firm's next report number, and each of the firm's sessions gets a copy. */
    public void balanceChanged(
            Account account, int asset, ChangeCause cause, long amount, long balance, long reference) {
        balanceChanged
                .encoder
                .reportNumber(recipient.moveTo(account.clearingSession()).nextReportNumber())
                .timeline(timelineName())
                .accountId(account.id())
                .assetId((short) asset)
                .cause(cause)
                .amount(amount)
                .balance(balance)
                .reference(reference);
        for (int session = account.clearingSession(); session != 0; session = nextRecipient()) {
            balanceChanged.encoder.sinceLastReport(counts.moveTo(session).countSinceLastReport(true));
            balanceChanged.send(session, counts.nextNumber());
        }
    }

    /** A negative token is for a report that is repeated. */
    public void numberReserved(ClearingSession session, long token) {
        reserved.encoder
                .token(token)
                .sinceLastReport(counts.moveTo(session.id()).countSinceLastReport(false))
                .reportNumber(recipient.moveTo(session.firm()).lastReportNumber());
        reserved.send(session.id(), counts.nextNumber());
    }

    public void logonAnswered(
            ClearingSession session, long token, boolean accepted, LogonBar bar, boolean numbersFell) {
        answered.encoder
                .token(token)
                .sinceLastReport(counts.moveTo(session.id()).countSinceLastReport(false))
                .reportNumber(recipient.moveTo(session.firm()).lastReportNumber())
                .received(session.received())
                .resumeLimit(session.resumeLimit())
                .reportsKept(
                        bar == LogonBar.HistoryLost || bar == LogonBar.LossUnconfirmed
                                ? origins.firstLostReport(session.id()) - 1
                                : session.reportsKept())
                .origin(origins.of(session.id()))
                .accepted(accepted ? Flag.Yes : Flag.No)
                .bar(bar)
                .setBack(accepted ? origins.setBackMillis(session.id()) : 0)
                .setBackBefore(accepted ? origins.setBackBefore(session.id()) : 0)
                .firstUnconfirmed(receipts.firstUnconfirmed(session.id()))
                .resetAt(receipts.resetAt(session.id()))
                .lastRepeat(receipts.lastRepeat(session.id()))
                .numbersFell(numbersFell ? Flag.Yes : Flag.No)
                .putSenderCompId(session.senderCompId(), 0);
        answered.send(session.id(), counts.nextNumber());
    }

    void sendToTrader(int session, Outlet<FixOrderReportEncoder> report) {
        report.encoder
                .sinceLastReport(counts.moveTo(session).countSinceLastReport(true))
                .reportNumber(recipient.moveTo(session).nextReportNumber())
                .timeline(timelineName());
        report.send(session, counts.nextNumber());
    }

    private void transcribeTag(Order order) {
        tags.readPacked(order.tag(), tag);
        transcript.and(tag.word(0), tag.word(1));
        transcript.and(tag.word(2), tag.word(3));
    }

    private long timelineName() {
        if (namedTimeline != timelines.current()) {
            namedTimeline = timelines.current();
            timelineName = timelines.hasPredecessor() ? timelines.currentId() & TIMELINE_NAME_BITS : 0;
        }
        return timelineName;
    }

    /** Returns 0 after the firm's last session. */
    private int nextRecipient() {
        return recipient.nextOfFirm() == 0
                ? 0
                : recipient.moveTo(recipient.nextOfFirm()).id();
    }
}
