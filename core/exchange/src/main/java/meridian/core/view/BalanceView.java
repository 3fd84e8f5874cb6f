package meridian.core.view;

public record BalanceView(int assetId, long balance, long holds) {}
