package meridian.core.view;

public record PositionView(
        int instrumentId, long size, long cost, long paidFundingIndex, long buys, long sells, long unrealised) {}
