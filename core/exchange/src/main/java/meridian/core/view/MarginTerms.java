package meridian.core.view;

/** Those of a perpetual's terms that it takes to work out a position's worth and margin away from the core. */
public record MarginTerms(
        long multiplier,
        long divisor,
        long slack,
        int initialMarginBps,
        int maintenanceMarginBps,
        long tierQuantity,
        int liquidationFeeBps) {}
