package meridian.reference.model;

import static meridian.reference.model.Rejection.require;

import java.util.EnumSet;
import java.util.Set;
import java.util.function.BiConsumer;
import java.util.function.Consumer;
import meridian.protocol.sbe.AmendSessionDecoder;
import meridian.protocol.sbe.Flag;
import meridian.protocol.sbe.IndexPriceDecoder;
import meridian.protocol.sbe.ListInstrumentDecoder;
import meridian.protocol.sbe.NewOrderDecoder;
import meridian.protocol.sbe.RejectReason;
import meridian.protocol.sbe.SessionKind;
import meridian.protocol.sbe.ShedDecoder;
import meridian.protocol.sbe.ShedTaggedDecoder;
import meridian.protocol.sbe.TimeInForce;
import org.agrona.sbe.MessageDecoderFlyweight;

/** The checks of section 3 that every request passes first, and what it costs. */
final class Requests {
    static final Set<SessionKind> TRADERS = EnumSet.of(SessionKind.Trader);
    static final Set<SessionKind> OPERATORS = EnumSet.of(SessionKind.Operator);
    static final Set<SessionKind> PRICE_SOURCES = EnumSet.of(SessionKind.Operator, SessionKind.PriceFeed);

    private static final int BYTES_PER_UNIT = 64;
    private static final int SHED_BYTES = 16;
    private static final int SHED_TAGGED_BYTES = 52;

    private final Venue venue;
    private final Outputs outputs;
    private final OrderChanges changes;
    private final Timers timers;
    private final FixRequests fix;
    private final StaffRoles roles;
    private final Nonces nonces;
    private final FirstOutcomes firstOutcomes;
    private final ById<Kind<?>> kindsByTemplate = new ById<>();
    private int declaredVersion = Governance.FIRST_VERSION;

    private record Kind<T extends MessageDecoderFlyweight>(
            T decoder, int sinceVersion, Set<SessionKind> senders, BiConsumer<Session, T> action) {
        void perform(Session session) {
            action.accept(session, decoder);
        }
    }

    Requests(Venue venue, Outputs outputs, OrderChanges changes, Timers timers, FixRequests fix, StaffRoles roles) {
        this.fix = fix;
        this.roles = roles;
        this.nonces = new Nonces(venue);
        this.firstOutcomes = new FirstOutcomes(venue);
        this.venue = venue;
        this.outputs = outputs;
        this.changes = changes;
        this.timers = timers;
    }

    /** The requests that are declared from here on exist from this cluster version. */
    void fromVersion(int version) {
        declaredVersion = version;
    }

    /** The action gives the outcome, unless it throws a {@link Rejection}. */
    <T extends MessageDecoderFlyweight> void on(T decoder, Set<SessionKind> senders, BiConsumer<Session, T> action) {
        kindsByTemplate.put(decoder.sbeTemplateId(), new Kind<>(decoder, declaredVersion, senders, action));
    }

    <T extends MessageDecoderFlyweight> void thenDone(T decoder, Set<SessionKind> senders, Consumer<T> action) {
        on(decoder, senders, (session, fields) -> {
            action.accept(fields);
            outputs.done(session);
        });
    }

    void perform(Session session, Payload payload) {
        Long resentMillis = fix.unwrap(session);
        boolean replay = !session.disabled && !session.locked && nonces.open(session, payload);
        firstOutcomes.onRequest(session, payload, venue.fixMessage != null ? resentMillis : nonces.judgedMillis);
        try {
            checkAndPerform(session, payload, replay);
        } catch (Rejection rejection) {
            nonces.afterRequest(true);
            throw firstOutcomes.outcome(session, rejection);
        }
        nonces.afterRequest(false);
        fix.onCarriedOut(session);
    }

    private boolean isShed(Payload payload) {
        return (payload.length() == SHED_BYTES && payload.isWhole(ShedDecoder.TEMPLATE_ID, 0))
                || (payload.length() == SHED_TAGGED_BYTES
                        && payload.isWhole(ShedTaggedDecoder.TEMPLATE_ID, 0)
                        && venue.version >= 6);
    }

    private void checkAndPerform(Session session, Payload payload, boolean replay) {
        require(!session.disabled, RejectReason.SessionDisabled);
        require(!session.locked, RejectReason.LoginEnded);
        require(!isShed(payload), RejectReason.Overloaded);
        int length = payload.length();
        if (replay) {
            throw nonces.rejectionOfReplay(session, payload);
        }

        // Checks 3 to 7 change nothing, so they can run early, to tell whether this is a useful cancel.
        Kind<?> kind = null;
        Rejection failed = null;
        boolean usefulCancel = false;
        try {
            kind = decode(session, payload);
            usefulCancel = changes.cancelsSomething(session, kind.decoder);
        } catch (Rejection rejection) {
            failed = rejection;
        }
        timers.beforeRequest(session);
        if (usefulCancel) {
            venue.countIf(!session.hasAllowance(venue.nowNanos, Numbers.SECOND / 2), Case.CANCEL_WITHOUT_ALLOWANCE);
        } else {
            venue.check(!session.timerHasRunOut(venue), RejectReason.CancelUnfinished, Case.REQUEST_AFTER_TIMER);
            require(session.account == null || !session.account.blocked, RejectReason.AccountBlocked);
            boolean closes = kind != null
                    && kind.decoder instanceof NewOrderDecoder order
                    && order.reduceOnly() == Flag.Yes
                    && order.timeInForce() == TimeInForce.ImmediateOrCancel;
            long aheadNanos = closes ? Numbers.SECOND : Numbers.SECOND / 2;
            session.checkAllowance(venue.nowNanos, aheadNanos);
            venue.check(
                    closes || session.account == null || session.account.dueNanos - venue.nowNanos <= aheadNanos,
                    RejectReason.RateLimit,
                    Case.ACCOUNT_WITHOUT_ALLOWANCE);
            venue.countIf(
                    session.account != null && session.account.dueNanos - venue.nowNanos > Numbers.SECOND / 2,
                    Case.CLOSING_BEYOND_ALLOWANCE);
        }
        int units = fix.isOne() ? 1 : Math.max(1, (length + BYTES_PER_UNIT - 1) / BYTES_PER_UNIT);
        venue.countIf(units > 1 && session.isRateLimited(), Case.REQUEST_OF_SEVERAL_UNITS);
        session.spend(usefulCancel ? units - 1 : units, venue.nowNanos);
        require(!firstOutcomes.isOld(), RejectReason.TagForgotten);
        if (failed != null) {
            throw failed;
        }
        venue.check(
                !session.outdated || !hasTimeOfObservation(kind.decoder),
                RejectReason.StaleIndex,
                Case.PRICE_FROM_ANOTHER_TIMELINE);
        venue.check(
                venue.version < 7 || session.kind != SessionKind.Operator || !session.outdated || !venue.hasLostRecords,
                RejectReason.VenueRestarted,
                Case.OPERATOR_OUTLIVED_A_LOSS);
        kind.perform(session);
        if (kind.decoder instanceof AmendSessionDecoder amendment && amendment.sessionId() == session.id) {
            session.spend(units, venue.nowNanos);
        }
    }

    private static boolean hasTimeOfObservation(MessageDecoderFlyweight request) {
        return (request instanceof IndexPriceDecoder price && price.observedAt() != 0)
                || (request instanceof ListInstrumentDecoder listing && listing.observedAt() != 0);
    }

    private Kind<?> decode(Session session, Payload payload) {
        Kind<?> kind = Venue.found(kindsByTemplate.get(payload.template()), RejectReason.UnknownRequest);
        require(kind.sinceVersion <= venue.version, RejectReason.UnknownRequest);
        payload.read(kind.decoder);
        require(kind.senders.contains(session.kind), RejectReason.NotPermitted);
        venue.check(!session.readOnly, RejectReason.NotPermitted, Case.REQUEST_WITH_READ_ONLY_KEY);
        roles.check(session, kind.decoder);
        require(fix.isOne() || payload.isZeroBeyond(kind.decoder), RejectReason.FeatureNotActive);
        return kind;
    }
}
