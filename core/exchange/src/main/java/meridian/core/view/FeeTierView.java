package meridian.core.view;

/** The rates are in millionths. */
public record FeeTierView(
        int tier, int spotMakerRate, int spotTakerRate, int perpetualMakerRate, int perpetualTakerRate) {}
