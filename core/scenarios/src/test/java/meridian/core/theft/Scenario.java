package meridian.core.theft;

import java.util.ArrayList;
import java.util.List;
import java.util.SplittableRandom;
import java.util.stream.Stream;

/**
 * The venue that one seed attacks. Accounts are numbered from 1: the thieves, then two honest traders, then an honest
 * market maker. Books 1 and 2 are perpetuals, and book 3 is spot.
 *
 * @param stake what each account but the market maker starts with, in atoms
 * @param levels how many prices the market maker quotes on each side
 * @param indexMoves if false, the marks stand still throughout
 * @param dust whether plans may fill a book with tiny orders, which makes them slow to play
 * @param extended whether plans may use the requests of cluster version 4
 * @param named whether they may also use tags, FIX and a session of the staff
 * @param dumps whether they may also close positions to each other at market, and the usual book is one of 100x
 * @param isolates whether every second account isolates book 1, and plans may choose leverages in place of using tags, FIX and staff
 * @param backstops whether plans may enrol firms and set the fund's cap. The fund's account is then the last honest trader
 * @param firmBps of each account's session, in order
 */
record Scenario(
        int rules,
        int thieves,
        long stake,
        long fund,
        int levels,
        boolean indexMoves,
        boolean dust,
        boolean extended,
        boolean named,
        boolean dumps,
        boolean isolates,
        boolean backstops,
        List<Integer> firmBps,
        List<Listing> listings) {
    static final int DOLLARS = 1;
    static final int COINS = 2;
    static final int DOLLAR_DECIMALS = 6;
    static final int PERPETUALS = 2;
    static final int SPOT = 3;
    static final int ISOLATED = 1;
    static final long FIRST_EXTENDED_SEED = 120_000;
    static final long FIRST_NAMED_SEED = 240_000;
    static final long FIRST_DUMPING_SEED = 360_000;
    static final long FIRST_ISOLATING_SEED = 480_000;
    static final long FIRST_BACKSTOP_SEED = 600_000;

    private static final int HONEST = 3;
    private static final double NO_LIMIT = 1e9;
    /** A few times a fractional book's slack, without which no order is accepted there. */
    private static final long LEAST_STAKE = 15_000;

    /** Every fourth seed has the command line's defaults, and the marks of every third stand still. */
    static Scenario of(long seed) {
        SplittableRandom random = new SplittableRandom(seed);
        boolean defaults = seed % 4 == 0;
        boolean dumps = seed >= FIRST_DUMPING_SEED;
        Terms first = defaults ? (dumps ? Terms.HIGH_LEVERAGE : Terms.DEFAULTS) : Terms.draw(random);
        // From a few lots, where rounding decides, to many.
        double lots = defaults ? oneOf(random, 2e3, 2e5) : oneOf(random, 3, 50, 2e3, 2e5);
        long stake = (long) Math.min(1e11, lots * lotMargin(first)) + LEAST_STAKE;
        List<Listing> listings = new ArrayList<>();
        for (int id = 1; id <= SPOT; id++) {
            double tier = oneOf(random, 0.2, 1, NO_LIMIT, NO_LIMIT);
            double limit = defaults ? NO_LIMIT : oneOf(random, 1, NO_LIMIT, NO_LIMIT, NO_LIMIT);
            Terms terms = id == 1 || defaults ? first : affordable(random, stake, first);
            listings.add(Listing.of(id, id != SPOT, terms, stake, tier, limit, oneOf(random, 0, 0.1, 10)));
        }
        int rules = random.nextInt(1, 3);
        int thieves = random.nextInt(2, 5);
        return new Scenario(
                rules,
                thieves,
                stake,
                (long) (stake * oneOf(random, 0, 0.05, 10, 1_000)),
                (int) oneOf(random, 0, 1, 6),
                seed % 3 != 0,
                seed % 5 == 1,
                seed >= FIRST_EXTENDED_SEED,
                seed >= FIRST_NAMED_SEED,
                dumps,
                seed >= FIRST_ISOLATING_SEED && (seed < FIRST_BACKSTOP_SEED || seed % 2 == 1),
                seed >= FIRST_BACKSTOP_SEED,
                Stream.generate(() -> firmBps(random, first))
                        .limit(thieves + HONEST)
                        .toList(),
                listings);
    }

    /** Most sessions have none, so that orders still lapse. */
    private static int firmBps(SplittableRandom random, Terms terms) {
        int maintenance = terms.rates().maintenanceBps();
        return random.nextInt(4) == 0 ? (int) oneOf(random, 1, maintenance / 2, maintenance, 2_000, 9_000) : 0;
    }

    private static Terms affordable(SplittableRandom random, long stake, Terms otherwise) {
        Terms terms = Terms.draw(random);
        return 2 * lotMargin(terms) <= stake ? terms : otherwise;
    }

    private static long lotMargin(Terms terms) {
        Listing listing = Listing.of(1, true, terms, 1, 1, 1, 1);
        return listing.initial(terms.units().price(), terms.units().lot()) - listing.slack();
    }

    private static double oneOf(SplittableRandom random, double... values) {
        return values[random.nextInt(values.length)];
    }

    int accounts() {
        return thieves + HONEST;
    }

    /** Is 0 if there is none. */
    int fundsAccount() {
        return backstops ? marketMaker() - 1 : 0;
    }

    int marketMaker() {
        return accounts();
    }
}
