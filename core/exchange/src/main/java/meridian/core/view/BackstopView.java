package meridian.core.view;

/** @param limit a firm's most notional on one book, or the fund's cap as it was last set */
public record BackstopView(int accountId, long limit, boolean isFund) {}
