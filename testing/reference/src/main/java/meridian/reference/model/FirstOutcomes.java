package meridian.reference.model;

import java.util.regex.Matcher;
import java.util.regex.Pattern;
import meridian.protocol.sbe.ExtendedOrderDecoder;
import meridian.protocol.sbe.FixRequestKind;
import meridian.protocol.sbe.Flag;
import meridian.protocol.sbe.RejectReason;
import meridian.protocol.sbe.SessionKind;
import meridian.protocol.sbe.ShedTaggedDecoder;

/** Section 13, "The first outcome is final". */
final class FirstOutcomes {
    private static final Pattern DATED =
            Pattern.compile("(\\p{XDigit}{8})-(\\p{XDigit}{4})-7\\p{XDigit}{3}-[89aAbB]\\p{XDigit}{3}-\\p{XDigit}{12}");
    private static final long EARLIEST_DATE_MILLIS = 1_767_225_600_000L;

    private final Venue venue;

    /** Null unless the present request bears one. */
    private String tag;

    private boolean old;
    private boolean reduceOnly;

    FirstOutcomes(Venue venue) {
        this.venue = venue;
    }

    /**
     * For a request that has been unwrapped as far as it will be.
     *
     * @param judgedMillis the time by which it is old, or null if it cannot be
     */
    void onRequest(Session session, Payload request, Long judgedMillis) {
        String text = venue.finalVersion < 6 || session.kind != SessionKind.Trader || session.readOnly
                ? ""
                : textOf(session, request);
        tag = text.isEmpty() || !Tags.isValid(text) ? null : text;
        long horizon = tag == null ? 0 : venue.tags.pages.horizonMillis(session.account);
        old = horizon > 0 && judgedMillis != null && horizon > judgedMillis;
        if (!old && horizon > 0 && venue.finalVersion >= 7) {
            Matcher uuid = DATED.matcher(tag);
            long date = uuid.matches() ? Long.parseLong(uuid.group(1) + uuid.group(2), 16) : 0;
            old = date >= EARLIEST_DATE_MILLIS && horizon > Nonces.judgedMillis(date, venue);
            venue.countIf(old, Case.OLD_BY_ITS_DATED_TAG);
        }
        reduceOnly = venue.finalVersion >= 7
                && request.isWhole(ExtendedOrderDecoder.TEMPLATE_ID, ExtendedOrderDecoder.attachToEncodingOffset())
                && request.read(new ExtendedOrderDecoder()).reduceOnly() == Flag.Yes;
    }

    boolean isOld() {
        return old;
    }

    /** The outcome of the present request, which a check has rejected. */
    Rejection outcome(Session session, Rejection rejection) {
        if (tag == null) {
            return rejection;
        }
        FixMessage message = venue.fixMessage;
        Order taker = venue.tags.takerOf(session.account, tag);
        Tags.Refusal earlier = venue.tags.refusalOf(session.account, tag);
        Rejection outcome;
        if (taker != null) {
            venue.countIf(rejection.reason != RejectReason.DuplicateTag, Case.COPY_NAMES_ITS_ORDER);
            outcome = new Rejection(RejectReason.DuplicateTag, taker.id, taker.session.id, taker.ref);
        } else if (earlier != null) {
            venue.count(message == null ? Case.REJECTION_REPEATED : Case.FIX_REJECTION_REPEATED);
            if (venue.finalVersion >= 7 && earlier.isOnlyUnplaced() && hasPlace(session)) {
                venue.count(Case.REJECTION_GIVEN_A_PLACE);
                venue.tags.refuse(session, tag, earlier, true);
            }
            outcome = given(earlier);
        } else if (rejection.reason == RejectReason.Replayed) {
            outcome = rejection;
        } else if (old) {
            venue.count(message == null ? Case.OLD_COPY_IN_A_ONCE : Case.OLD_COPY_BY_FIX);
            outcome = new Rejection(RejectReason.TagForgotten, 0);
        } else {
            boolean isFlawed = message != null && message.flaw() != null;
            Tags.Refusal refusal = new Tags.Refusal(
                    (isFlawed ? new Rejection(message.flaw(), 0) : rejection).asFinal(),
                    message == null ? 0 : message.fields().faultyTag());
            if (venue.finalVersion >= 7 && message != null && message.fields().kind() == FixRequestKind.Replace) {
                String original = venue.tags.original(session.account, message.fields());
                refusal.standsFor = venue.tags.takerOf(session.account, original) == null ? null : original;
            }
            venue.tags.refuse(session, tag, refusal, hasPlace(session));
            outcome = given(refusal);
        }
        if (message != null) {
            venue.fixMessage = new FixMessage(
                    message.fields(), outcome.reason, message.subject(), message.copiesAnOrder(), earlier);
        }
        return outcome;
    }

    private boolean hasPlace(Session session) {
        return venue.tags.pages.hasPlace(session.account, reduceOnly);
    }

    private Rejection given(Tags.Refusal refusal) {
        boolean undecided = venue.finalVersion >= 7 && refusal.isOnlyUnplaced();
        venue.countIf(undecided, Case.REJECTION_UNDECIDED);
        return undecided ? refusal.rejection.asUndecided() : refusal.rejection;
    }

    private String textOf(Session session, Payload request) {
        if (venue.fixMessage != null) {
            FixRequestKind kind = venue.fixMessage.fields().kind();
            return kind == FixRequestKind.NewOrder || kind == FixRequestKind.Replace
                    ? Tags.text(venue.fixMessage.fields()::clOrdId)
                    : "";
        }
        if (session.disabled || session.locked) {
            return "";
        }
        if (request.isWhole(ExtendedOrderDecoder.TEMPLATE_ID, ExtendedOrderDecoder.attachToEncodingOffset())) {
            return Tags.text(request.read(new ExtendedOrderDecoder())::tag);
        }
        return request.isWhole(ShedTaggedDecoder.TEMPLATE_ID, ShedTaggedDecoder.BLOCK_LENGTH)
                ? Tags.text(request.read(new ShedTaggedDecoder())::tag)
                : "";
    }
}
