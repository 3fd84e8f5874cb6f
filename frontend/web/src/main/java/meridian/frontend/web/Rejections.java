package meridian.frontend.web;

import io.vertx.core.json.JsonObject;
import meridian.client.RejectionText;
import meridian.client.Response;
import meridian.protocol.sbe.RejectReason;

/** The venue's rejections under the API's codes. */
final class Rejections {
    private static final int DUPLICATE = 110_072;
    private static final int OTHER = 170_210;

    private Rejections() {}

    static Refusal noSuchOrder() {
        return Refusal.rejected(110_001, "the account has no such open order on this book");
    }

    static Refusal lostOrder() {
        return Refusal.rejected(
                110_001,
                "this orderId is not of the venue's history; if the venue gave it to you, history was lost and the order with it");
    }

    static Refusal ordersRemainOn(String symbols) {
        return Refusal.rejected(
                OTHER,
                "orders are still open on " + symbols
                        + ", where no mass cancel is taken at the moment; all others have been cancelled");
    }

    /** Those that come before the venue looks at the tag say nothing about an earlier copy, so none of them reads as a wrong order. */
    static Refusal of(Response.Rejected rejection, RejectionText notation, Ids ids) {
        String text = notation.of(rejection);
        return switch (rejection.reason()) {
            case DeadlinePassed, VenueRestarted, Overloaded, LoginEnded, CancelUnfinished, RejectedByOperator ->
                Refusal.notCarriedOut();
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
        String orderId = ids.order((int) rejection.allowed(), rejection.actual());
        return Refusal.rejected(
                        DUPLICATE, "this orderLinkId, or this very request, has already made the order " + orderId)
                .with(JsonObject.of("orderId", orderId));
    }
}
