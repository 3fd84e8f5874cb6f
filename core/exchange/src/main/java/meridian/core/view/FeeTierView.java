package meridian.core.view;

public record FeeTierView(int tier, int spotMakerBps, int spotTakerBps, int perpetualMakerBps, int perpetualTakerBps) {}
