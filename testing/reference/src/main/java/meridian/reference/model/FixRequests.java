package meridian.reference.model;

import static meridian.reference.model.Rejection.require;

import java.util.List;
import java.util.Set;
import meridian.protocol.sbe.CancelOrderDecoder;
import meridian.protocol.sbe.ExtendedOrderDecoder;
import meridian.protocol.sbe.FixRequestDecoder;
import meridian.protocol.sbe.FixRequestKind;
import meridian.protocol.sbe.Flag;
import meridian.protocol.sbe.MassCancelDecoder;
import meridian.protocol.sbe.MassQuoteDecoder;
import meridian.protocol.sbe.MessageHeaderDecoder;
import meridian.protocol.sbe.NewOrderDecoder;
import meridian.protocol.sbe.RejectReason;
import meridian.protocol.sbe.ReplaceAccountOrderDecoder;
import meridian.protocol.sbe.ReplaceOrderDecoder;
import meridian.protocol.sbe.ReplaceStopDecoder;
import meridian.protocol.sbe.SetLeverageDecoder;
import meridian.protocol.sbe.ShedDecoder;
import meridian.protocol.sbe.TimeInForce;
import meridian.protocol.sbe.TriggerKind;
import meridian.protocol.sbe.TriggerSource;
import org.agrona.concurrent.UnsafeBuffer;

/** Section 17: what a {@code FixRequest} is checked for before its cargo becomes the request. */
final class FixRequests {
    private static final int CARGO = FixRequestDecoder.BLOCK_LENGTH;
    private static final int CARGO_BLOCK = CARGO + MessageHeaderDecoder.ENCODED_LENGTH;
    private static final Set<Integer> WITH_DEADLINES = Set.of(
            NewOrderDecoder.TEMPLATE_ID,
            ReplaceOrderDecoder.TEMPLATE_ID,
            ExtendedOrderDecoder.TEMPLATE_ID,
            ReplaceStopDecoder.TEMPLATE_ID,
            ReplaceAccountOrderDecoder.TEMPLATE_ID,
            MassQuoteDecoder.TEMPLATE_ID);

    private final Venue venue;
    private final Payload payload;
    private final Outputs outputs;
    private final UnsafeBuffer bytes = new UnsafeBuffer(new byte[1 << 17]);

    FixRequests(Venue venue, Payload payload, Outputs outputs) {
        this.venue = venue;
        this.payload = payload;
        this.outputs = outputs;
    }

    /**
     * For every request, before check 1. Points the payload at the cargo, if that is to be the request.
     *
     * @return the time in milliseconds by which it is old, or null if it cannot be
     */
    Long unwrap(Session session) {
        int cargoLength = payload.length() - CARGO_BLOCK;
        open(session);
        if (venue.fixMessage == null || venue.fixMessage.fields().resent() != Flag.Yes) {
            return null;
        }
        boolean hasDeadline = cargoLength >= MessageHeaderDecoder.ENCODED_LENGTH + 16
                && WITH_DEADLINES.contains(
                        (int) bytes.getShort(CARGO + MessageHeaderDecoder.templateIdEncodingOffset()));
        long deadline = hasDeadline ? bytes.getLong(CARGO_BLOCK + ExtendedOrderDecoder.deadlineEncodingOffset()) : 0;
        boolean isNow = deadline == 0 && venue.fixMessage.fields().faultyTag() == 0;
        return (isNow ? venue.nowNanos : Math.abs(deadline)) / 1_000_000 - 61_500;
    }

    private void open(Session session) {
        if (!isOne() || !payload.isFramed() || payload.blockLength() < FixRequestDecoder.BLOCK_LENGTH) {
            return;
        }
        int cargoLength = payload.blockLength() - FixRequestDecoder.BLOCK_LENGTH;
        payload.copyBlockTo(bytes);
        FixRequestDecoder request = new FixRequestDecoder()
                .wrap(bytes, 0, FixRequestDecoder.BLOCK_LENGTH, FixRequestDecoder.SCHEMA_VERSION);
        FixRequestKind kind = request.kind();
        boolean overtakes = venue.finalVersion >= 7 && request.logon() < 0;
        if (!session.speaksFix
                || (overtakes ? -request.logon() : request.logon()) != session.logon
                || request.msgSeqNum() <= session.received
                || !Numbers.isKnown(kind)
                || kind == FixRequestKind.None
                || (kind == FixRequestKind.Leverage && venue.finalVersion < 6)) {
            venue.count(Case.FIX_OUT_OF_TURN);
            return;
        }
        session.received = request.msgSeqNum();
        session.owesBefore = overtakes ? request.msgSeqNum() : session.owesBefore;
        String tag =
                kind == FixRequestKind.NewOrder || kind == FixRequestKind.Replace ? Tags.text(request::clOrdId) : "";
        Order repeated = venue.tags.takerOf(session.account, tag);
        Order named = namesAnOrder(kind)
                ? venue.tags.takerOf(session.account, venue.tags.original(session.account, request))
                : null;
        venue.countIf(
                venue.version >= 7 && named != null && named.session != session, Case.FIX_NAMES_ANOTHER_SESSIONS_ORDER);
        Order own = named != null && (named.session == session || venue.version >= 7) ? named : null;
        RejectReason flaw = repeated != null || venue.tags.refusalOf(session.account, tag) != null
                ? RejectReason.DuplicateTag
                : Rejection.reasonOf(() -> check(session, request, own, cargoLength));
        boolean aboutRepeat = repeated != null && (kind == FixRequestKind.NewOrder || request.resent() == Flag.Yes);
        venue.fixMessage = new FixMessage(request, flaw, aboutRepeat ? repeated : own, repeated != null, null);
        venue.countIf(flaw != null, Case.FIX_FLAWED);
        if (flaw != null || kind == FixRequestKind.Status) {
            return;
        }
        if (kind == FixRequestKind.Cancel) {
            bytes.putLong(CARGO_BLOCK + CancelOrderDecoder.orderRefEncodingOffset(), own.ref);
        } else if (kind == FixRequestKind.Replace) {
            bytes.putLong(CARGO_BLOCK + ReplaceStopDecoder.orderRefEncodingOffset(), own.ref);
            if (!own.waits()) {
                bytes.putLong(CARGO_BLOCK + ReplaceStopDecoder.triggerPriceEncodingOffset(), 0);
            }
        }
        payload.wrap(bytes, CARGO, cargoLength, venue.version);
    }

    /** For every request that has not been rejected. */
    void onCarriedOut(Session session) {
        FixRequestDecoder request = venue.fixMessage == null ? null : venue.fixMessage.fields();
        if (request != null && (request.kind() == FixRequestKind.Cancel || request.kind() == FixRequestKind.Replace)) {
            venue.tags.addLastName(
                    session.account, Tags.text(request::clOrdId), venue.tags.original(session.account, request));
        }
    }

    /** Whether the payload is a {@code FixRequest}. */
    boolean isOne() {
        return payload.names(FixRequestDecoder.TEMPLATE_ID) && venue.version >= 4;
    }

    /** The outcome of one whose cargo has not become the request. */
    void answer(Session session) {
        require(venue.fixMessage != null, RejectReason.LoginEnded);
        require(venue.fixMessage.flaw() == null, venue.fixMessage.flaw());
        venue.count(
                venue.fixMessage.subject().open == 0 ? Case.FIX_STATUS_OF_ENDED_ORDER : Case.FIX_STATUS_OF_OPEN_ORDER);
        outputs.done(session);
    }

    /** Checks 2 to 6. */
    private void check(Session session, FixRequestDecoder request, Order order, int cargoLength) {
        FixRequestKind kind = request.kind();
        require(request.faultyTag() == 0, RejectReason.InvalidField);
        require(!namesAnOrder(kind) || order != null, RejectReason.UnknownOrder);
        if (kind == FixRequestKind.Status) {
            return;
        }
        if (order != null) {
            require(order.open > 0, RejectReason.UnknownOrder);
            require(order.session == session, RejectReason.NotPermitted);
            require(
                    order.instrument.id == request.instrumentId() && request.code() == (order.buys() ? '1' : '2'),
                    RejectReason.InvalidField);
        }
        if (kind == FixRequestKind.Replace) {
            checkReplace(request, order, cargoLength);
        }
        int template = bytes.getShort(CARGO + MessageHeaderDecoder.templateIdEncodingOffset());
        require(
                cargoLength >= 16 && (template == ShedDecoder.TEMPLATE_ID || template == cargoOf(kind)),
                RejectReason.Malformed);
    }

    private void checkReplace(FixRequestDecoder request, Order order, int cargoLength) {
        String tag = Tags.text(request::clOrdId);
        require(
                !tag.isEmpty()
                        && Tags.isValid(tag)
                        && (request.displayQuantity() == 0 || request.displayQuantity() == order.display)
                        && (request.expiresAt() == 0
                                || request.expiresAt() == (order.expiresAt == 0 ? -1 : order.expiresAt))
                        && (request.postOnly() != Flag.Yes || order.timeInForce == TimeInForce.PostOnly)
                        && (request.reduceOnly() != Flag.Yes || order.reduceOnly),
                RejectReason.InvalidField);
        if (venue.version >= 5
                && cargoLength >= MessageHeaderDecoder.ENCODED_LENGTH + ReplaceStopDecoder.BLOCK_LENGTH
                && bytes.getShort(CARGO + MessageHeaderDecoder.templateIdEncodingOffset())
                        == ReplaceStopDecoder.TEMPLATE_ID) {
            checkWhatIsRuledOut(order);
        }
        venue.tags.checkRoomToRename(order);
    }

    private void checkWhatIsRuledOut(Order order) {
        require(
                !rulesOut(2, order.timeInForce.value())
                        && !rulesOut(3, order.selfTradeRule.value())
                        && !(order.reduceOnly && rulesOut(4, 1)),
                RejectReason.InvalidField);
        boolean reached = false;
        for (TriggerKind kind : List.of(TriggerKind.Stop, TriggerKind.TakeProfit)) {
            for (TriggerSource source : List.of(TriggerSource.Mark, TriggerSource.LastTrade)) {
                WaitingOrders.TriggerQueue queue = order.instrument.waiting.queueFor(order.side, kind, source);
                boolean isStated = rulesOut(0, 1) == (kind == TriggerKind.TakeProfit) && !rulesOut(1, source.value());
                if (order.waits() && order.queue == queue) {
                    require(
                            !rulesOut(0, (order.distance != 0 ? TriggerKind.Trailing : kind).value())
                                    && !rulesOut(1, source.value()),
                            RejectReason.InvalidField);
                } else if (!order.waits() && isStated) {
                    long trigger = bytes.getLong(CARGO_BLOCK + ReplaceStopDecoder.triggerPriceEncodingOffset());
                    reached |= trigger > 0 && queue.reaches(queue.extreme(), trigger);
                }
            }
        }
        require(
                order.waits()
                        || !rulesOut(0, 0)
                        || (reached && (order.releasedAt != 0 || order.id < venue.anyVersionChangeAt)),
                RejectReason.InvalidField);
    }

    private boolean rulesOut(int term, int value) {
        return ((bytes.getByte(CARGO_BLOCK + ReplaceStopDecoder.orderRefEncodingOffset() + term) >> value) & 1) == 1;
    }

    private static boolean namesAnOrder(FixRequestKind kind) {
        return kind != FixRequestKind.NewOrder && kind != FixRequestKind.MassCancel && kind != FixRequestKind.Leverage;
    }

    private static int cargoOf(FixRequestKind kind) {
        return switch (kind) {
            case NewOrder -> ExtendedOrderDecoder.TEMPLATE_ID;
            case Cancel -> CancelOrderDecoder.TEMPLATE_ID;
            case Replace -> ReplaceStopDecoder.TEMPLATE_ID;
            case Leverage -> SetLeverageDecoder.TEMPLATE_ID;
            default -> MassCancelDecoder.TEMPLATE_ID;
        };
    }
}
