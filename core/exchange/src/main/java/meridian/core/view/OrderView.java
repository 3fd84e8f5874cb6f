package meridian.core.view;

import meridian.protocol.sbe.Side;

public record OrderView(
        long orderId, int sessionId, long orderRef, Side side, long price, long shownQuantity, long openQuantity) {}
