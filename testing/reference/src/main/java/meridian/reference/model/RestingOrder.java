package meridian.reference.model;

/** An order as the market sees it. */
public record RestingOrder(long orderId, long price, long shownQuantity) {}
