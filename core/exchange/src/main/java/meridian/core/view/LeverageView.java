package meridian.core.view;

/**
 * An account's choice for a perpetual, or for instrument 0 its usual mode.
 *
 * @param leverage in hundredths, or 0
 * @param positionLimit -1 for none
 * @param ownMargin from cluster version 7, the part of the margin that is not for orders
 * @param pool all 0 unless the book is isolated, like the margin
 */
public record LeverageView(
        int instrumentId,
        boolean isolated,
        int leverage,
        long positionLimit,
        long margin,
        long ownMargin,
        MarginView pool) {}
