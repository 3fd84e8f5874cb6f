package meridian.core.theft;

import java.util.List;
import java.util.SplittableRandom;

/** What an operator chooses when listing a book. Prices and quantities are in the book's own units. */
record Terms(Units units, Rates rates) {
    record Units(int priceDecimals, int quantityDecimals, long price, long tick, long lot) {}

    record Rates(
            int bandBps,
            int makerFeeBps,
            int takerFeeBps,
            int initialBps,
            int maintenanceBps,
            int liquidationFeeBps,
            int fundingSeconds) {}

    /** The example venue's BTC-USD, with the command line's defaults. */
    static final Terms DEFAULTS =
            new Terms(new Units(2, 4, 6_000_000, 1, 1), new Rates(1_000, 1, 5, 1_000, 500, 50, 3_600));

    static final Terms HIGH_LEVERAGE = new Terms(DEFAULTS.units, new Rates(1_000, 1, 5, 100, 50, 50, 3_600));

    private static final List<Units> UNITS = List.of(
            DEFAULTS.units,
            new Units(2, 3, 300_000, 5, 10),
            new Units(2, 8, 6_000_000, 1, 1), // Satoshis priced in cents.
            new Units(8, 0, 1_000, 1, 1), // A coin at $0.00001.
            new Units(6, 6, 2_000_003, 7, 1), // A lot is worth two atoms.
            new Units(0, 0, 100, 1, 1), // A tick is 1% of the price.
            new Units(3, 3, 150, 1, 1)); // Every rate is rounded to a few atoms.

    private static final List<Rates> RATES = List.of(
            DEFAULTS.rates,
            new Rates(500, -2, 5, 200, 100, 25, 60),
            new Rates(9_000, -2, 2, 11, 10, 1_000, 1), // The thinnest margins and the widest band allowed.
            new Rates(2_000, 0, 0, 1_000, 500, 0, 28_800), // With no fees, attempts cost nothing.
            new Rates(9_000, -1_000, 1_000, 10_000, 5_000, 1_000, 3_600),
            new Rates(50, 125, 125, 501, 500, 100, 10)); // The band is narrower than the margin.

    static Terms draw(SplittableRandom random) {
        Units units = UNITS.get(random.nextInt(UNITS.size()));
        return new Terms(units, random.nextInt(4) == 0 ? anyRates(random) : RATES.get(random.nextInt(RATES.size())));
    }

    private static Rates anyRates(SplittableRandom random) {
        int maintenance = (int) (10 * Math.pow(500, random.nextDouble()));
        int taker = random.nextInt(Math.min(1_000, maintenance / 4) + 1);
        return new Rates(
                (int) (10 * Math.pow(900, random.nextDouble())),
                random.nextInt(-taker, taker + 1),
                taker,
                maintenance + 1 + random.nextInt(maintenance),
                maintenance,
                random.nextInt(Math.min(1_000, maintenance) + 1),
                (int) Math.pow(28_800, random.nextDouble()));
    }
}
