package meridian.core;

import static meridian.core.state.Arithmetic.NANOS_PER_MILLI;

import meridian.core.state.Session;
import meridian.core.state.State;
import meridian.core.state.Tag;
import meridian.core.state.TagOutcome;
import meridian.core.wire.Breach;
import meridian.core.wire.FixReports;
import meridian.core.wire.Input;
import meridian.protocol.sbe.ExtendedOrderDecoder;
import meridian.protocol.sbe.Flag;
import meridian.protocol.sbe.RejectReason;
import meridian.protocol.sbe.ShedTaggedDecoder;

/**
 * Makes the first outcome under a tag final. Every rejection of a request with a tag passes through here, whichever check has made it.
 * A copy gets its first copy's outcome instead, and a first copy's rejection is remembered.
 */
final class FirstOutcomes {
    /** An order's lifetime, and the minute for which a FIX front end takes a copy with PossResend for fresh. */
    private static final long FIRST_COPY_BEFORE_DEADLINE_MILLIS = 61_500;

    private final Input input;
    private final State state;
    private final Breach breach;
    private final FixRequests fix;
    private final FixReports reports;
    private final ExtendedOrderDecoder order;
    private final ShedTaggedDecoder shed;
    private final Tag tag = new Tag();
    private final TagOutcome first = new TagOutcome();
    private boolean isOld;

    FirstOutcomes(Input input, State state, Breach breach, FixRequests fix, FixReports reports) {
        this.input = input;
        this.state = state;
        this.breach = breach;
        this.fix = fix;
        this.reports = reports;
        order = input.bind(new ExtendedOrderDecoder()::wrap);
        shed = input.bind(new ShedTaggedDecoder()::wrap);
    }

    /** For the start of each request. */
    void begin() {
        isOld = false;
    }

    /** For a FIX message that its engine says it may have sent before. */
    void onResent(Session session, long deadlineNanos) {
        long firstMillis = deadlineNanos / NANOS_PER_MILLI - FIRST_COPY_BEFORE_DEADLINE_MILLIS;
        isOld = state.tagHorizons.isAfter(session.account(), firstMillis);
    }

    /** An earlier copy may have been made some time before this one, so the account's tags must go back twice as far. */
    void onMadeAt(Session session, long madeMillis) {
        isOld = isBeforeHorizon(session, madeMillis);
    }

    private boolean isBeforeHorizon(Session session, long madeMillis) {
        long nowMillis = state.venue.nowNanos() / NANOS_PER_MILLI;
        return state.tagHorizons.isAfter(
                session.account(), 2 * Math.max(0, Math.min(madeMillis, nowMillis)) - nowMillis);
    }

    /** Whether the request must not be carried out, since its tag may have had an outcome that is no longer known. */
    boolean isTooOld(Session session) {
        return (isOld || mayHaveDatedTag()) && takeTag(session) && isOld;
    }

    /** It spares most requests the reading of their tags. */
    private boolean mayHaveDatedTag() {
        return fix.isInTurn()
                ? reports.request.clOrdId(DatedTags.VERSION_AT) == DatedTags.VERSION
                : input.templateId() == ExtendedOrderDecoder.TEMPLATE_ID
                        && order.tag(DatedTags.VERSION_AT) == DatedTags.VERSION;
    }

    /** Whether the request has a tag, which is then in hand. */
    boolean takeTag(Session session) {
        if (state.version.finalised() < 6 || !session.mayTrade()) {
            return false;
        }
        if (fix.isInTurn()) {
            if (!fix.takesATag()) {
                return false;
            }
            reports.request.getClOrdId(tag.bytes, 0);
        } else if (session.isDisabled() || session.isLocked()) {
            return false;
        } else if (isOrder()) {
            order.getTag(tag.bytes, 0);
        } else if (input.isWhole(ShedTaggedDecoder.TEMPLATE_ID, ShedTaggedDecoder.BLOCK_LENGTH)) {
            shed.getTag(tag.bytes, 0);
        } else {
            return false;
        }
        long madeMillis = state.version.finalised() >= 7 ? DatedTags.madeMillis(tag.bytes) : DatedTags.UNDATED;
        isOld |= madeMillis != DatedTags.UNDATED && isBeforeHorizon(session, madeMillis);
        return tag.pack() && !tag.isEmpty();
    }

    /** With the tag in hand, returns the reason that the request is given in place of this one. */
    RejectReason settle(Session session, RejectReason refusal) {
        if (!state.tags.lookUp(session.account(), tag, first)) {
            if (isOld || refusal == RejectReason.Replayed) {
                return refusal == RejectReason.Replayed ? refusal : RejectReason.TagForgotten;
            }
            breach.copyTo(refusal, fix.isInTurn() ? reports.request.faultyTag() : 0, first);
            first.setUnplaced(!hasPlace(session));
            fix.copyReplacedTagTo(first.original);
            state.tagMemory.addRejection(session, tag, first);
        } else if (first.rejection() == null) {
            return breach.naming(RejectReason.DuplicateTag, first);
        } else {
            reports.repeatRejection(first.faultyTag());
            if (isUndecided() && hasPlace(session)) {
                first.setUnplaced(false);
                state.tagMemory.addRejection(session, tag, first);
            }
        }
        if (isUndecided()) {
            fix.leaveUndecided();
        }
        return breach.repeat(first, !isUndecided());
    }

    /** Only a rejection that will be remembered may be called final. */
    private boolean isUndecided() {
        return first.isUnplaced() && state.version.finalised() >= 7;
    }

    private boolean hasPlace(Session session) {
        boolean closes = state.version.finalised() >= 7 && isOrder() && order.reduceOnly() == Flag.Yes;
        return state.tagMemory.hasPlace(session.account(), closes);
    }

    private boolean isOrder() {
        return input.isWhole(ExtendedOrderDecoder.TEMPLATE_ID, ExtendedOrderDecoder.attachToEncodingOffset());
    }
}
