package meridian.core.view;

/** An account with an exposure on one perpetual, and the maintenance margin that it would need if that book's rates were amended. */
public record AmendedMarginView(int accountId, long size, long equity, long maintenance, long amendedMaintenance) {}
