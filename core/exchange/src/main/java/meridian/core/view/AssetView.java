package meridian.core.view;

/** @param supply deposits less withdrawals */
public record AssetView(int id, String symbol, int decimals, long supply, long fees) {}
