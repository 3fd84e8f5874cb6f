package meridian.core.wire;

import meridian.core.state.Execution;
import meridian.core.state.Order;
import meridian.core.state.Session;
import meridian.core.state.State;
import meridian.core.state.Tag;
import meridian.core.state.Ticket;
import meridian.protocol.sbe.CancelReason;
import meridian.protocol.sbe.FixExecType;
import meridian.protocol.sbe.FixOrderReportEncoder;
import meridian.protocol.sbe.FixRequestDecoder;
import meridian.protocol.sbe.Liquidity;
import meridian.protocol.sbe.RejectReason;
import org.agrona.concurrent.UnsafeBuffer;

/** What a Trader session that speaks FIX is told besides its responses. Each report has all that its FIX message needs. */
public final class FixReports {
    private static final int NO_REPEAT = -1;

    private final byte[] fields = new byte[FixRequestDecoder.BLOCK_LENGTH];

    /** A copy of the {@code FixRequest} that is being answered, since its cargo takes its place as the input. */
    public final FixRequestDecoder request =
            new FixRequestDecoder().wrap(new UnsafeBuffer(fields), 0, fields.length, FixRequestDecoder.SCHEMA_VERSION);

    private final State state;
    private final ClearingReports stream;
    private final Outlet<FixOrderReportEncoder> outlet;
    private final Tag tag = new Tag();
    private boolean isAnswering;
    private FixExecType type;

    /** That of the first copy, if the request is given its rejection again, and otherwise {@link #NO_REPEAT}. */
    private int firstFaultyTag;

    FixReports(Outlets outlets, ClearingReports stream) {
        this.state = outlets.state();
        this.stream = stream;
        outlet = outlets.open(new FixOrderReportEncoder()::wrapAndApplyHeader, FixOrderReportEncoder.BLOCK_LENGTH);
    }

    /** The next outcome is that of this {@code FixRequest}. */
    public void beginAnswering(Input input) {
        input.copyBlockTo(fields);
        isAnswering = true;
        firstFaultyTag = NO_REPEAT;
    }

    /** The request is given the rejection of an earlier one, which had this faulty tag or 0. */
    public void repeatRejection(int faultyTag) {
        firstFaultyTag = faultyTag;
    }

    public void endAnswering() {
        isAnswering = false;
    }

    /**
     * For a request that has changed nothing.
     *
     * @param refusal may be null
     * @param order may be null too. If it has ended, what it has open was cancelled
     */
    public void answer(Session session, FixExecType type, RejectReason refusal, Order order, boolean hasEnded) {
        begin(type, refusal);
        if (order != null) {
            describe(order, hasEnded);
        }
        repeatRequest();
        if (firstFaultyTag != NO_REPEAT) {
            outlet.encoder.faultyTag(firstFaultyTag).count(1);
        }
        send(session);
    }

    void accepted(Ticket ticket) {
        begin(FixExecType.Accepted);
        sendAbout(ticket, ticket.order.orderRef(), false);
    }

    void filled(Ticket ticket, Execution execution, Liquidity liquidity, long fee) {
        begin(FixExecType.Filled)
                .executionId(execution.id())
                .lastPrice(execution.price())
                .lastQuantity(execution.quantity())
                .liquidity(liquidity)
                .fee(fee);
        sendAbout(ticket, Responses.UNSOLICITED, false);
    }

    void cancelled(Ticket ticket, long clientOrderId, CancelReason reason) {
        begin(FixExecType.Cancelled).cancelReason(reason);
        sendAbout(ticket, clientOrderId, true);
    }

    /** Gives the order the request's ClOrdID, and returns that. */
    Tag rename(Order order) {
        request.getClOrdId(tag.bytes, 0);
        tag.pack();
        state.tags.rename(order, tag);
        return tag;
    }

    void replaced(Ticket ticket, long clientOrderId) {
        begin(FixExecType.Replaced);
        sendAbout(ticket, clientOrderId, false);
    }

    void triggered(Ticket ticket, RejectReason refusal) {
        begin(FixExecType.Triggered, refusal);
        sendAbout(ticket, Responses.UNSOLICITED, false);
    }

    void massCancelled(Session session, int count) {
        if (isAnswering) {
            begin(FixExecType.MassCancelled).count(count);
            repeatRequest();
            send(session);
        }
    }

    boolean coversOrdersWithoutResponses() {
        return state.version.active() >= 5;
    }

    boolean isOutcome(long clientOrderId) {
        return isAnswering && clientOrderId != Responses.UNSOLICITED;
    }

    private FixOrderReportEncoder begin(FixExecType type) {
        this.type = type;
        return outlet.cleared().execType(type);
    }

    private void begin(FixExecType type, RejectReason refusal) {
        FixOrderReportEncoder report = begin(type);
        if (refusal != null) {
            report.refusal(refusal);
        }
    }

    private void sendAbout(Ticket ticket, long clientOrderId, boolean hasEnded) {
        describe(ticket.order, hasEnded);
        if (isOutcome(clientOrderId)) {
            repeatRequest();
        } else {
            state.tags.read(ticket.order.tag(), tag);
            outlet.encoder.putClOrdId(tag.bytes, 0);
        }
        send(ticket.session);
    }

    private void describe(Order order, boolean hasEnded) {
        outlet.encoder
                .orderId(order.id())
                .instrumentId((short) order.instrument())
                .side(order.side())
                .price(order.isImposed() ? 0 : order.price())
                .quantity(order.filled() + order.open())
                .openQuantity(hasEnded ? 0 : order.open())
                .filledQuantity(order.filled())
                .filledValue(order.filledValue());
        if (!hasEnded && type != FixExecType.Triggered && order.isWaiting()) {
            outlet.encoder.triggerPrice(state.stops.presentTrigger(order));
        }
    }

    private void repeatRequest() {
        outlet.encoder
                .kind(request.kind())
                .code(request.code())
                .faultyTag(request.faultyTag())
                .putSymbol(fields, FixRequestDecoder.symbolEncodingOffset())
                .putClOrdId(fields, FixRequestDecoder.clOrdIdEncodingOffset())
                .putOrigClOrdId(fields, FixRequestDecoder.origClOrdIdEncodingOffset());
    }

    private void send(Session session) {
        outlet.encoder.accountId(session.account());
        stream.sendToTrader(session.id(), outlet);
    }
}
