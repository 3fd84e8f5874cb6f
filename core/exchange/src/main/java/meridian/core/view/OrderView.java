package meridian.core.view;

import meridian.protocol.sbe.Side;

/** @param joinedAtFeedNumber it rises along a queue */
public record OrderView(
        long orderId,
        int sessionId,
        long orderRef,
        Side side,
        long price,
        long shownQuantity,
        long openQuantity,
        long joinedAtFeedNumber) {}
