package meridian.frontend.web;

import io.vertx.core.json.JsonObject;
import java.util.EnumSet;
import java.util.Set;
import meridian.client.RejectionText;
import meridian.client.Response;
import meridian.protocol.sbe.RejectReason;

/** The venue's rejections under the API's codes. */
final class Rejections {
    static final int DUPLICATE = 110_072;

    private static final int OTHER = 170_210;

    private static final int TOO_MANY_ORDERS = 170_005;
    private static final Set<RejectReason> PASSING = EnumSet.of(
            RejectReason.DeadlinePassed,
            RejectReason.VenueRestarted,
            RejectReason.Overloaded,
            RejectReason.LoginEnded,
            RejectReason.CancelUnfinished,
            RejectReason.RejectedByOperator);

    private Rejections() {}

    static Refusal noSuchOrder() {
        return Refusal.rejected(110_001, "the account has no such open order on this book");
    }

    static Refusal lostOrder() {
        return Refusal.rejected(
                110_001,
                "this orderId is not of the venue's history; if the venue gave it to you, history was lost and the order with it");
    }

    static Refusal stopsWereLost() {
        return Refusal.rejected(
                OTHER,
                "the venue has not taken all of this order's stops, so the order is rejected for good; send it with a new orderLinkId");
    }

    /** Whether its code tells a program that no copy of the order will be carried out. */
    static boolean isDefinite(Refusal refusal) {
        return refusal.retCode > 110_000;
    }

    static Refusal ordersRemainOn(String symbols) {
        return Refusal.rejected(
                OTHER,
                "orders are still open on " + symbols
                        + ", where no mass cancel is taken at the moment; all others have been cancelled");
    }

    /** A code that asks for another try would have a program send the same {@code orderLinkId} for ever, once a passing cause has used that up. */
    static void refuseIfUsedUp(Response.Rejected rejection) {
        if (rejection.finalForTag()
                && (rejection.reason() == RejectReason.RateLimit || PASSING.contains(rejection.reason()))) {
            throw Refusal.rejected(
                    rejection.reason() == RejectReason.RateLimit ? TOO_MANY_ORDERS : OTHER,
                    RejectionText.IN_UNITS.of(rejection)
                            + "; the order is rejected for good, so send it with a new orderLinkId");
        }
    }

    /** The venue has had no room to remember it, so another copy may yet be accepted. */
    static void refuseIfUndecided(Response.Rejected rejection) {
        if (rejection.reason() == RejectReason.VenueFull && !rejection.finalForTag()) {
            throw Refusal.unavailable(
                    "VenueFull: this copy has not been carried out; send it again later, with the same orderLinkId");
        }
    }

    /** Unless they are final, those with a passing cause say nothing about an earlier copy, so none of them reads as a wrong order. */
    static Refusal of(Response.Rejected rejection, RejectionText notation, Ids ids) {
        String text = notation.of(rejection);
        if (PASSING.contains(rejection.reason())) {
            return Refusal.notCarriedOut();
        }
        return switch (rejection.reason()) {
            case TagForgotten ->
                Refusal.outsideWindow(
                        "this copy has not been carried out, and is too old for the venue to know what became of any other; look its orderLinkId up in order/history");
            case UnknownInstrument ->
                rejection.finalForTag()
                        ? Refusal.badParameter("there was no such symbol when this orderLinkId was first used")
                        : Refusal.rejected(OTHER, text);
            case RateLimit -> Refusal.rejected(Refusal.TOO_MANY, text);
            case SessionDisabled -> Refusal.revokedKey();
            case NotPermitted -> Refusal.rejected(10_005, "this key may only read");
            case AccountBlocked -> Refusal.rejected(10_008, text);
            case UnknownOrder -> noSuchOrder();
            case DuplicateTag -> duplicate(rejection, ids);
            case Replayed -> rejection.actual() != 0 ? duplicate(rejection, ids) : replayed();
            case InsufficientFunds -> Refusal.rejected(170_131, text);
            case InsufficientMargin -> Refusal.rejected(110_007, text);
            case InvalidPrice, OutsidePriceBand, InvalidTriggerPrice -> Refusal.rejected(110_003, text);
            case WouldNotReduce -> Refusal.rejected(110_017, text);
            case TooManyOpenOrders -> Refusal.rejected(110_020, text);
            case InvalidLeverage -> Refusal.rejected(110_013, text);
            case PositionOpen -> Refusal.rejected(110_024, text + " (close the position and cancel its orders first)");
            case TooManyStops -> Refusal.rejected(110_009, text);
            case WouldTrigger -> Refusal.rejected(110_092, text);
            case NotionalTooSmall -> Refusal.rejected(110_094, text);
            default -> Refusal.rejected(OTHER, text);
        };
    }

    /** One that waits for a fall is rejected if its trigger is not below the price. */
    static boolean isOfFallingStop(Response.Rejected rejection, Query request) {
        return rejection.reason() == RejectReason.WouldTrigger
                && (request.has("triggerDirection")
                        ? request.text("triggerDirection").equals("2")
                        : rejection.actual() > rejection.allowed());
    }

    static Refusal fallingStop(Refusal wouldTrigger) {
        return Refusal.rejected(110_093, wouldTrigger.getMessage());
    }

    private static Refusal replayed() {
        return Refusal.outsideWindow(
                "this very request has had its answer, or later ones overtook it long ago; sign a new one");
    }

    private static Refusal duplicate(Response.Rejected rejection, Ids ids) {
        // The core's ID for an order is the number of the record that accepted it.
        String orderId = ids.orderAcceptedBy(rejection.detail(), (int) rejection.allowed(), rejection.actual());
        return Refusal.rejected(
                        DUPLICATE, "this orderLinkId, or this very request, has already made the order " + orderId)
                .with(JsonObject.of("orderId", orderId));
    }
}
