package meridian.core;

import meridian.core.state.Account;
import meridian.core.state.ClearingSession;
import meridian.core.state.Order;
import meridian.core.state.Session;
import meridian.core.state.State;
import meridian.core.state.StopQueues;
import meridian.core.state.Tag;
import meridian.core.state.TagOutcome;
import meridian.core.state.Tags;
import meridian.core.wire.FixReports;
import meridian.core.wire.Input;
import meridian.protocol.Envelope;
import meridian.protocol.FixedTerms;
import meridian.protocol.sbe.CancelOrderDecoder;
import meridian.protocol.sbe.ExtendedOrderDecoder;
import meridian.protocol.sbe.FixExecType;
import meridian.protocol.sbe.FixRequestDecoder;
import meridian.protocol.sbe.FixRequestKind;
import meridian.protocol.sbe.Flag;
import meridian.protocol.sbe.MassCancelDecoder;
import meridian.protocol.sbe.RejectReason;
import meridian.protocol.sbe.ReplaceStopDecoder;
import meridian.protocol.sbe.SetLeverageDecoder;
import meridian.protocol.sbe.ShedDecoder;
import meridian.protocol.sbe.TimeInForce;
import meridian.protocol.sbe.TriggerKind;
import meridian.protocol.sbe.TriggerSource;

/** Counts a trader's FIX message as received, finds the order that it names, and leaves the request that it carries to {@link Requests}. */
final class FixRequests {
    private static final long NO_EXPIRY = -1;

    private final Input input;
    private final State state;
    private final Tags tags;
    private final FixReports reports;
    private final FixRequestDecoder request;
    private final ReplaceStopDecoder replace;
    private final ClearingSession engine;
    private final Account account;
    private final Order order;
    private final Tag tag = new Tag();
    private final Tag lastName = new Tag();
    private final Tag original = new Tag();
    private boolean isInTurn;
    private boolean isCopyOfAnOrder;
    private boolean isUndecided;
    private RejectReason flaw;

    private long deadlineNanos;

    /** The order that an answer describes, if there is one. */
    private final TagOutcome named = new TagOutcome();

    private boolean isNamed;

    FixRequests(Input input, State state, FixReports reports) {
        this.input = input;
        this.state = state;
        this.tags = state.tags;
        this.reports = reports;
        request = reports.request;
        replace = input.bind((buffer, block, length, version) ->
                new ReplaceStopDecoder().wrap(buffer, block + Envelope.FIX_CARGO_OFFSET, length, version));
        engine = new ClearingSession(state.clearingSessions);
        account = new Account(state.accounts);
        order = new Order(state.orders);
    }

    /** Afterwards the input is the cargo, unless the request has a {@link #flaw} or asks for a status. */
    void begin(Session session) {
        reports.beginAnswering(input);
        isUndecided = false;
        isInTurn = input.isWhole(FixRequestDecoder.TEMPLATE_ID, FixRequestDecoder.BLOCK_LENGTH)
                && session.speaksFix()
                && (state.version.finalised() >= 7 ? Math.abs(request.logon()) : request.logon())
                        == engine.moveTo(session.id()).logon()
                && request.msgSeqNum() > engine.received()
                && request.kind() != FixRequestKind.None
                && (request.kind() != FixRequestKind.Leverage || state.version.finalised() >= 6)
                && Input.isValid(request.kind(), FixRequestKind.SBE_UNKNOWN);
        if (!isInTurn) {
            flaw = RejectReason.LoginEnded;
            return;
        }
        engine.setReceived(request.msgSeqNum());
        if (request.logon() < 0) {
            state.fixReceipts.setOwesBefore(session.id(), request.msgSeqNum());
        }
        account.moveTo(session.account());
        deadlineNanos = input.deadline();
        flaw = findFlaw(session, request.kind());
        if (flaw == null && request.kind() != FixRequestKind.Status) {
            unload();
        }
    }

    RejectReason flaw() {
        return flaw;
    }

    /** Whether the present request is a {@code FixRequest} in its turn. */
    boolean isInTurn() {
        return isInTurn;
    }

    /** For one that is in turn. */
    boolean takesATag() {
        return request.kind() == FixRequestKind.NewOrder || request.kind() == FixRequestKind.Replace;
    }

    boolean isResent() {
        return isInTurn && request.resent() == Flag.Yes;
    }

    /** Its cargo's. An order that was shed has none, but was still in time. One that the front end could not read may be of any age. */
    long deadlineNanos() {
        return deadlineNanos != 0 || request.faultyTag() != 0 ? deadlineNanos : state.venue.nowNanos();
    }

    RejectReason flawOr(RejectReason refusal) {
        return flaw != null ? flaw : refusal;
    }

    /** The engine is told this reason, whatever the flaw was. */
    void overrule(RejectReason reason) {
        flaw = reason;
    }

    /** If the present request is a replace that has named an order. */
    void copyReplacedTagTo(Tag tagOfOrder) {
        if (isInTurn && request.kind() == FixRequestKind.Replace && isNamed && state.version.finalised() >= 7) {
            tagOfOrder.setWords(original);
        }
    }

    /** This copy is rejected, but the engine must not take that for the fate of its order. */
    void leaveUndecided() {
        isUndecided = true;
    }

    /** @param refusal null if the request has had another outcome */
    void end(Session session, RejectReason refusal) {
        if (isInTurn
                && (refusal != null
                        || request.kind() == FixRequestKind.Status
                        || request.kind() == FixRequestKind.Leverage)) {
            boolean isStatus = refusal == null || (isCopyOfAnOrder && request.resent() == Flag.Yes);
            boolean hasEnded = isNamed && !pickUp();
            if (hasEnded) {
                named.recall(account.id(), order);
            }
            reports.answer(
                    session,
                    isStatus ? FixExecType.Status : isUndecided ? FixExecType.Undecided : FixExecType.Refused,
                    flawOr(refusal),
                    isNamed ? order : null,
                    hasEnded);
        }
        if (isInTurn && refusal == null && state.version.finalised() >= 6) {
            nameEndedOrder(request.kind());
        }
        isInTurn = false;
        reports.endAnswering();
    }

    /** The last report of an order that a cancel or a replace has ended bears that request's ClOrdID, so that must find the order too. */
    private void nameEndedOrder(FixRequestKind kind) {
        if (kind != FixRequestKind.Cancel && kind != FixRequestKind.Replace) {
            return;
        }
        request.getClOrdId(lastName.bytes, 0);
        if (!lastName.pack() || lastName.isEmpty() || tags.lookUp(account.id(), lastName, named)) {
            return;
        }
        if (lookUpOriginal() && !named.isOpen()) {
            state.tagMemory.addName(account.id(), lastName, named);
        }
    }

    /** A copy is known as one before anything else, so that no other rejection can be taken for the fate of its order. */
    private RejectReason findFlaw(Session session, FixRequestKind kind) {
        request.getClOrdId(tag.bytes, 0);
        boolean isDuplicate = takesATag() && lookUp();
        isNamed = isCopyOfAnOrder = isDuplicate && named.rejection() == null;
        boolean namesAnOrder =
                kind == FixRequestKind.Cancel || kind == FixRequestKind.Replace || kind == FixRequestKind.Status;
        if (namesAnOrder && !(isCopyOfAnOrder && request.resent() == Flag.Yes)) {
            isNamed = lookUpOriginal() && (named.session() == session.id() || state.version.active() >= 7);
        }
        if (isDuplicate) {
            return RejectReason.DuplicateTag;
        }
        if (request.faultyTag() != 0) {
            return RejectReason.InvalidField;
        }
        if (kind == FixRequestKind.Status) {
            return isNamed ? null : RejectReason.UnknownOrder;
        }
        RejectReason refusal = namesAnOrder ? checkChange(session, kind) : null;
        return refusal != null || hasCargoFor(kind) ? refusal : RejectReason.Malformed;
    }

    private boolean lookUp() {
        return tag.pack() && tags.lookUp(account.id(), tag, named);
    }

    /** An engine names an order by its last replace without waiting for the answer, so one that was rejected names the order too. */
    private boolean lookUpOriginal() {
        request.getOrigClOrdId(original.bytes, 0);
        boolean isKnown = original.pack() && tags.lookUp(account.id(), original, named);
        if (isKnown && named.rejection() != null && !named.original.isEmpty()) {
            original.setWords(named.original);
            isKnown = tags.lookUp(account.id(), original, named);
        }
        return isKnown && named.rejection() == null;
    }

    private boolean pickUp() {
        return named.isOpen() && state.openOrders.find(account, named.session(), named.orderRef(), order);
    }

    /** The front end has scaled the numbers for the instrument that was named, so that must be the order's. */
    private RejectReason checkChange(Session session, FixRequestKind kind) {
        if (!isNamed || !pickUp()) {
            return RejectReason.UnknownOrder;
        }
        if (order.session() != session.id()) {
            return RejectReason.NotPermitted;
        }
        if (request.instrumentId() != order.instrument() || request.code() != '0' + order.sideCode()) {
            return RejectReason.InvalidField;
        }
        if (kind == FixRequestKind.Cancel) {
            return null;
        }
        request.getClOrdId(tag.bytes, 0);
        if (!tag.pack() || tag.isEmpty() || !keepsFixedTerms() || isRuledOut()) {
            return RejectReason.InvalidField;
        }
        return tags.mayRename(order) ? null : RejectReason.VenueFull;
    }

    private boolean keepsFixedTerms() {
        long expiresAt = state.expiries.expiresAtNanos(order);
        return (request.displayQuantity() == 0 || request.displayQuantity() == order.display())
                && (request.expiresAt() == 0 || request.expiresAt() == (expiresAt == 0 ? NO_EXPIRY : expiresAt))
                && (request.postOnly() != Flag.Yes || order.timeInForce() == TimeInForce.PostOnly)
                && (request.reduceOnly() != Flag.Yes || order.isReduceOnly());
    }

    private boolean isRuledOut() {
        if (state.version.active() < 5
                || input.cargoTemplateId() != ReplaceStopDecoder.TEMPLATE_ID
                || input.length()
                        < Envelope.FIX_CARGO_OFFSET + Envelope.HEADER_BYTES + ReplaceStopDecoder.BLOCK_LENGTH) {
            return false;
        }
        long terms = FixedTerms.bit(order.timeInForce())
                | FixedTerms.bit(order.selfTradeRule())
                | (order.isReduceOnly() ? FixedTerms.REDUCE_ONLY : 0);
        if (order.isWaiting()) {
            return rulesOut(
                    terms | FixedTerms.bit(state.stops.kind(order)) | FixedTerms.bit(state.stops.source(order)));
        }
        return rulesOut(terms) || (rulesOut(FixedTerms.bit(TriggerKind.None)) && !isAReleasedStop());
    }

    /** A stop that has been released is like any other order, but its engine goes on calling it a stop. That holds while it would not wait. */
    private boolean isAReleasedStop() {
        return state.releasedStops.mayInclude(order)
                && (isTriggerReachedBy(TriggerSource.Mark) || isTriggerReachedBy(TriggerSource.LastTrade));
    }

    private boolean isTriggerReachedBy(TriggerSource source) {
        if (rulesOut(FixedTerms.bit(source))) {
            return false;
        }
        int queue = StopQueues.queue(
                order.instrument(),
                order.side(),
                rulesOut(FixedTerms.bit(TriggerKind.Stop)) ? TriggerKind.TakeProfit : TriggerKind.Stop,
                source);
        long price = state.stops.judgingPrice(state.instruments.listed(order.instrument()), queue);
        return replace.triggerPrice() > 0 && StopQueues.reaches(queue, price, replace.triggerPrice());
    }

    private boolean rulesOut(long terms) {
        return (replace.orderRef() & terms) != 0;
    }

    private boolean hasCargoFor(FixRequestKind kind) {
        int wanted = switch (kind) {
            case NewOrder -> ExtendedOrderDecoder.TEMPLATE_ID;
            case Cancel -> CancelOrderDecoder.TEMPLATE_ID;
            case Replace -> ReplaceStopDecoder.TEMPLATE_ID;
            case Leverage -> SetLeverageDecoder.TEMPLATE_ID;
            default -> MassCancelDecoder.TEMPLATE_ID;
        };
        return input.cargoTemplateId() == wanted || input.cargoTemplateId() == ShedDecoder.TEMPLATE_ID;
    }

    private void unload() {
        input.unloadCargo();
        if (request.kind() == FixRequestKind.Cancel) {
            input.overwrite(CancelOrderDecoder.orderRefEncodingOffset(), order.orderRef());
        } else if (request.kind() == FixRequestKind.Replace) {
            input.overwrite(ReplaceStopDecoder.orderRefEncodingOffset(), order.orderRef());
            if (!order.isWaiting()) {
                // An engine goes on repeating the StopPx of an order that has been released.
                input.overwrite(ReplaceStopDecoder.triggerPriceEncodingOffset(), 0);
            }
        }
    }
}
