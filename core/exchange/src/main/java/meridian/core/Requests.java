package meridian.core;

import meridian.core.admin.Administration;
import meridian.core.admin.RuleSwitch;
import meridian.core.admin.Treasury;
import meridian.core.admin.VersionSwitch;
import meridian.core.state.CancelJobs;
import meridian.core.state.OpenOrders;
import meridian.core.state.Session;
import meridian.core.state.State;
import meridian.core.state.SweepQuotas;
import meridian.core.state.Ticket;
import meridian.core.state.Venue;
import meridian.core.trading.Cancels;
import meridian.core.trading.OrderEntry;
import meridian.core.trading.TimeLimits;
import meridian.core.trading.Trading;
import meridian.core.wire.CancelRequest;
import meridian.core.wire.Input;
import meridian.core.wire.OrderRequest;
import meridian.core.wire.ReplaceRequest;
import meridian.core.wire.Responses;
import meridian.protocol.Envelope;
import meridian.protocol.sbe.ActivateDecoder;
import meridian.protocol.sbe.CancelAccountOrderDecoder;
import meridian.protocol.sbe.CancelOrderDecoder;
import meridian.protocol.sbe.ExtendedOrderDecoder;
import meridian.protocol.sbe.FixRequestDecoder;
import meridian.protocol.sbe.Flag;
import meridian.protocol.sbe.MassCancelDecoder;
import meridian.protocol.sbe.NewOrderDecoder;
import meridian.protocol.sbe.OnceDecoder;
import meridian.protocol.sbe.RejectReason;
import meridian.protocol.sbe.ReplaceOrderDecoder;
import meridian.protocol.sbe.SetVersionDecoder;
import meridian.protocol.sbe.TimeInForce;

/** Checks a session's request in the ways common to all, hands it on, and sees that it gets its one outcome. */
final class Requests {
    private static final int BYTES_PER_UNIT = 64;
    /** How far ahead meetings may be paid for. An order that closes has as much again, so that sweeps cannot trap a position. */
    private static final long AHEAD_NANOS = 500_000_000;

    private final Input input;
    private final Venue venue;
    private final SweepQuotas sweepQuotas;
    private final OpenOrders openOrders;
    private final CancelJobs cancelJobs;
    /** The sender, and then the order that it places or names. */
    private final Ticket ticket;

    private final Session session;
    private final Responses responses;
    private final Treasury treasury;
    private final RuleSwitch ruleSwitch;
    private final ActivateDecoder activate;
    private final VersionSwitch versionSwitch;
    private final SetVersionDecoder setVersion;
    private final OrderEntry entry;
    private final Cancels cancels;
    private final TimeLimits timeLimits;
    private final FixRequests fix;
    private final OnceRequests once;
    private final FirstOutcomes firstOutcomes;
    private final Routes routes;
    private final OrderRequest newOrder;
    private final CancelRequest cancel;
    private final ReplaceRequest replace;

    /** Why the present request is rejected unless it cancels something, or null. */
    private RejectReason barred;

    Requests(Input input, State state, Trading trading, Administration admin, Responses responses) {
        this.input = input;
        this.venue = state.venue;
        this.sweepQuotas = state.sweepQuotas;
        this.openOrders = state.openOrders;
        this.cancelJobs = state.cancelJobs;
        this.ticket = new Ticket(state);
        this.session = ticket.session;
        this.responses = responses;
        this.treasury = admin.treasury();
        this.ruleSwitch = admin.ruleSwitch();
        this.activate = input.bind(new ActivateDecoder()::wrap);
        this.versionSwitch = admin.versionSwitch();
        this.setVersion = input.bind(new SetVersionDecoder()::wrap);
        this.entry = trading.entry();
        this.cancels = trading.cancels();
        this.timeLimits = trading.timeLimits();
        this.newOrder = input.bindRequest(OrderRequest::new);
        this.cancel = input.bindRequest(CancelRequest::new);
        this.replace = input.bindRequest(ReplaceRequest::new);
        this.fix = new FixRequests(input, state, responses.fix);
        this.once = new OnceRequests(input, state, responses.breach);
        this.firstOutcomes = new FirstOutcomes(input, state, responses.breach, fix, responses.fix);
        this.routes = new Routes(input, state, ticket, trading, admin, responses, fix, once, () -> barred);
    }

    void onRequest(int sessionId) {
        if (!session.find(sessionId)) {
            return;
        }
        long clientOrderId = session.nextClientOrderId();
        responses.breach.forget();
        boolean isFix = isFixRequest();
        firstOutcomes.begin();
        if (isFix) {
            fix.begin(session);
            if (fix.isResent()) {
                firstOutcomes.onResent(session, fix.deadlineNanos());
            }
        }
        RejectReason refusal = admit(clientOrderId);
        if (refusal != null) {
            if (firstOutcomes.takeTag(session)) {
                refusal = firstOutcomes.settle(session, isFix ? fix.flawOr(refusal) : refusal);
                fix.overrule(refusal);
            }
            long detail = switch (refusal) {
                case ReplicaLacksRules -> ruleSwitch.lackingNode(activate);
                case NodeLacksVersion -> versionSwitch.lackingNode(setVersion.clusterVersion());
                case SimilarReference -> treasury.similarReference();
                default -> 0;
            };
            responses.rejected(
                    session, clientOrderId, detail == 0 ? refusal : responses.breach.of(refusal, detail, 0, 0));
        }
        if (isFix) {
            fix.end(session, refusal);
        }
        once.end(session, refusal != null);
        session.countRequest();
    }

    void rejectUnread(int sessionId) {
        if (session.find(sessionId)) {
            responses.breach.forget();
            responses.rejected(session, session.nextClientOrderId(), RejectReason.RejectedByOperator);
            session.countRequest();
        }
    }

    /** Every request is paid for, whatever becomes of it, except that a trader can always cancel what is open. */
    private RejectReason admit(long clientOrderId) {
        if (session.isDisabled() || session.isLocked()) {
            return session.isDisabled() ? RejectReason.SessionDisabled : RejectReason.LoginEnded;
        }
        boolean isReplay = false;
        if (input.templateId() == OnceDecoder.TEMPLATE_ID) {
            firstOutcomes.onMadeAt(session, once.madeMillis());
            isReplay = !once.open(session);
        }
        if (Envelope.isShed(input.templateId(), input.length()) && input.isWellFramed()) {
            return RejectReason.Overloaded; // Not the trader's fault, so it is free.
        }
        if (isReplay) {
            return once.replayed(session);
        }
        if (session.account() != 0) {
            ticket.account.moveTo(session.account());
        }
        barred = whyBarred();
        boolean cancelling = input.templateId() == CancelOrderDecoder.TEMPLATE_ID
                || input.templateId() == MassCancelDecoder.TEMPLATE_ID
                || input.templateId() == CancelAccountOrderDecoder.TEMPLATE_ID;
        if (barred != null && !cancelling) {
            return barred;
        }
        int openBefore = openOrders.count();
        RejectReason refusal = firstOutcomes.isTooOld(session) ? RejectReason.TagForgotten : dispatch(clientOrderId);
        boolean usefulCancel =
                cancelling && (openOrders.count() < openBefore || cancelJobs.hasOneBegunBy(venue.sequence()));
        if (barred != null && !usefulCancel) {
            return barred;
        }
        int units = isFixRequest() ? 1 : Math.max(1, (input.length() + BYTES_PER_UNIT - 1) / BYTES_PER_UNIT);
        session.charge(usefulCancel ? units - 1 : units, 0, venue.nowNanos());
        return refusal;
    }

    private boolean isFixRequest() {
        return input.templateId() == FixRequestDecoder.TEMPLATE_ID;
    }

    private RejectReason whyBarred() {
        if (timeLimits.settleTimer(session)) {
            return RejectReason.CancelUnfinished;
        }
        if (session.account() != 0 && ticket.account.isBlocked()) {
            return RejectReason.AccountBlocked;
        }
        boolean allowed = session.hasAllowance(venue.nowNanos(), AHEAD_NANOS)
                        && sweepQuotas.hasAllowance(session.account(), AHEAD_NANOS)
                || closesAtOnce() && session.hasAllowance(venue.nowNanos(), 2 * AHEAD_NANOS);
        return allowed ? null : rateLimited();
    }

    private RejectReason rateLimited() {
        long waitNanos = session.nanosUntilAllowance(venue.nowNanos());
        return waitNanos > 0
                ? responses.breach.of(RejectReason.RateLimit, session.ordersPerSecond(), waitNanos)
                : RejectReason.RateLimit;
    }

    private boolean closesAtOnce() {
        return (input.templateId() == NewOrderDecoder.TEMPLATE_ID
                        || input.templateId() == ExtendedOrderDecoder.TEMPLATE_ID)
                && routes.checkForm() == null
                && newOrder.reduceOnly() == Flag.Yes
                && newOrder.timeInForce() == TimeInForce.ImmediateOrCancel;
    }

    /** Nearly all requests are a trader's, in the present form of one of three templates, and so would pass the checks of form. */
    private RejectReason dispatch(long clientOrderId) {
        int template = session.mayTrade() ? input.templateId() : 0;
        if (template == NewOrderDecoder.TEMPLATE_ID && input.isExactly(NewOrderDecoder.BLOCK_LENGTH)) {
            return entry.onNewOrder(ticket, clientOrderId, newOrder);
        }
        if (template == CancelOrderDecoder.TEMPLATE_ID && input.isExactly(CancelOrderDecoder.BLOCK_LENGTH)) {
            return cancels.onCancel(ticket, clientOrderId, cancel);
        }
        if (template == ReplaceOrderDecoder.TEMPLATE_ID && input.isExactly(ReplaceOrderDecoder.BLOCK_LENGTH)) {
            return entry.onReplace(ticket, clientOrderId, replace);
        }
        return routes.dispatch(clientOrderId);
    }
}
