package meridian.core.view;

/**
 * An account's choice for a perpetual, or for instrument 0 its usual mode.
 *
 * @param leverage in hundredths, or 0
 * @param positionLimit -1 for none
 * @param pool all 0 unless the book is isolated, like the margin
 */
public record LeverageView(
        int instrumentId, boolean isolated, int leverage, long positionLimit, long margin, MarginView pool) {}
