package meridian.core;

import static meridian.core.fixture.Crowd.PRICE;
import static meridian.core.fixture.Exchange.DOLLARS;
import static meridian.reference.generate.SequenceGenerator.VERSION_SEVEN;
import static meridian.reference.generate.SequenceGenerator.VERSION_SIX;
import static org.assertj.core.api.Assertions.assertThat;

import java.lang.reflect.Field;
import java.util.SplittableRandom;
import java.util.stream.LongStream;
import meridian.core.fixture.Cores;
import meridian.core.fixture.Crowd;
import meridian.core.fixture.Tape;
import meridian.core.trading.Cover;
import meridian.core.trading.Trading;
import meridian.protocol.sbe.Side;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;
import org.junit.jupiter.params.provider.ValueSource;

/** The cover answers from bounds and estimates. Here each answer is held against a visit to every account. For a longer search: {@code -Dcover.seeds=N}. */
class CoverTest {
    private static final int BOOKS = 6;
    private static final int ACCOUNTS = 300;

    static LongStream seeds() {
        return LongStream.rangeClosed(1, Long.getLong("cover.seeds", 3));
    }

    static LongStream seedsOfTapes() {
        return seeds().flatMap(seed -> LongStream.of(VERSION_SIX + seed, VERSION_SEVEN + seed));
    }

    /** Those have isolated pools, funding, fractional books, amendments, corrections and delistings. */
    @ParameterizedTest
    @MethodSource("seedsOfTapes")
    void itIsExactInGeneratedTraffic(long seed) throws Exception {
        Tape.Player player = Cores.generate(seed, 20_000).player();
        Core core = new Core(Cores.DEAF);
        Core audited = new Core(Cores.DEAF);
        SplittableRandom random = new SplittableRandom(seed);
        while (player.hasMore()) {
            player.play(random.nextInt(1, 40), (sequence, time, kind, writer, payload, offset, length) -> {
                core.onRecord(sequence, time, kind, writer, payload, offset, length);
                audited.onRecord(sequence, time, kind, writer, payload, offset, length);
            });
            check(coverOf(core), audited.cover(), random);
        }
    }

    /** Nobody is liquidated, so accounts of every wealth, hedged or not, go bankrupt and recover. */
    @ParameterizedTest
    @MethodSource("seeds")
    void itIsExactThroughWildPrices(long seed) throws Exception {
        Core audited = new Core(Cores.DEAF);
        Crowd venue = new Crowd(0, BOOKS, audited);
        SplittableRandom random = new SplittableRandom(seed);
        int[] sessions = new int[ACCOUNTS];
        for (int each = 0; each < ACCOUNTS; each++) {
            sessions[each] = venue.open(1 + each, 2_000L << random.nextInt(each % 3 == 0 ? 18 : 5));
        }
        long[] prices = LongStream.generate(() -> PRICE).limit(BOOKS).toArray();
        int bankruptcies = 0;
        for (int step = 0; step < 20_000; step++) {
            int book = random.nextInt(BOOKS);
            int session = sessions[random.nextInt(ACCOUNTS)];
            switch (step < 600 ? 0 : random.nextInt(8)) {
                case 0, 1 ->
                    venue.trade(
                            session,
                            sessions[random.nextInt(ACCOUNTS)],
                            1 + book,
                            random.nextInt(1, 100),
                            prices[book]);
                case 2 -> venue.order(session, 1 + book, Side.Buy, 1, prices[book] - 1);
                case 3, 4 -> venue.send.tick();
                default -> {
                    double move = random.nextInt(30) == 0 ? 0.7 : 0.03;
                    double price = prices[book] * Math.exp(random.nextDouble(-move, move));
                    prices[book] = Math.max(PRICE / 8, Math.min(8 * PRICE, Math.round(price)));
                    venue.send.index(1 + book, prices[book]);
                }
            }
            if (random.nextInt(10) == 0) {
                long exact = audited.cover();
                bankruptcies += exact < venue.core.asset(DOLLARS).fees() ? 1 : 0;
                check(coverOf(venue.core), exact, random);
            }
        }
        assertThat(bankruptcies).isGreaterThan(500);
    }

    /** A question that is far from the truth leaves the bounds apart for the next one. */
    private static void check(Cover cover, long exact, SplittableRandom random) {
        long distance = random.nextInt(4) == 0 ? 0 : random.nextLong(1L << random.nextInt(40));
        assertThat(cover.isAtLeast(exact - distance))
                .as("at least %d less %d", exact, distance)
                .isTrue();
        assertThat(cover.isAtLeast(exact + 1 + distance))
                .as("over %d and %d", exact, distance)
                .isFalse();
    }

    @ParameterizedTest
    @ValueSource(ints = {130, 2_000})
    void aRichShortIsBankruptOnceThePriceHasRisenFarEnough(int percentOfTheLast) throws Exception {
        Crowd venue = new Crowd(1);
        venue.trade(venue.open(1, 1_000_000_000_000L), venue.open(2, 100_000_000), 1, 100_000, PRICE);
        for (long price = PRICE; price <= 20 * PRICE; price = price * percentOfTheLast / 100) {
            venue.send.index(1, price);
            venue.send.index(1, price); // A leap is believed the second time.
            checkExactly(venue.core);
        }
        assertThat(venue.core.cover()).isNegative();
    }

    /** No tick comes to find them idle, so only the estimates of their profit say when they are due. */
    @Test
    void tradersWithOrdersAreBankruptAtTheirOwnPrices() throws Exception {
        Crowd venue = new Crowd(1);
        int maker = venue.open(1, 1_000_000_000_000L);
        for (int account = 2; account <= 30; account++) {
            int session = venue.open(account, 1_100_000 + 50_000 * account);
            venue.order(session, 1, Side.Buy, 1, 1);
            venue.trade(session, maker, 1, 100_000, PRICE + account % 2);
        }
        for (long price = PRICE; price > PRICE * 2 / 3; price--) {
            venue.send.index(1, price);
            checkExactly(venue.core);
        }
        assertThat(venue.core.cover()).isLessThan(-10_000_000);
    }

    private static void checkExactly(Core core) throws Exception {
        long exact = Cores.copy(core).cover();
        assertThat(coverOf(core).isAtLeast(exact)).isTrue();
        assertThat(coverOf(core).isAtLeast(exact + 1)).isFalse();
    }

    private static Cover coverOf(Core core) throws ReflectiveOperationException {
        Field field = Core.class.getDeclaredField("trading");
        field.setAccessible(true);
        return ((Trading) field.get(core)).cover();
    }
}
