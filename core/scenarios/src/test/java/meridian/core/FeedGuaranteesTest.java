package meridian.core;

import static meridian.core.fixture.PriceFeeds.BEAT_MILLIS;
import static meridian.core.fixture.PriceFeeds.STEP_BPS;
import static meridian.core.fixture.PriceFeeds.TIMEOUT_MILLIS;

import java.util.List;
import java.util.LongSummaryStatistics;
import java.util.function.Consumer;
import java.util.function.LongSupplier;
import java.util.stream.LongStream;
import java.util.stream.Stream;
import meridian.core.fixture.PriceFeeds;
import meridian.core.fixture.PriceFeeds.Feed;
import meridian.core.fixture.PriceFeeds.Word;
import org.junit.jupiter.api.Test;

/**
 * "What three feeds guarantee" in docs/solvency.md, for drawn periods, lateness, clocks, outages and deaths (M12).
 * For a longer search: {@code -Dfeeds.seeds=N}.
 */
class FeedGuaranteesTest {
    private static final long SEEDS = Long.getLong("feeds.seeds", 300);
    private static final int WAIT_MILLIS = 6_000;
    private static final int PERIOD_MILLIS = 3_000;

    @Test
    void aWrongFeedNeitherMovesNorHoldsTheIndexBesideTwoSoundOnes() {
        forEachSeed(venue -> new OneIsWrong(venue).play());
    }

    @Test
    void whicheverFeedsSurviveAreBelieved() {
        forEachSeed(venue -> {
            for (Feed feed : venue.feeds) {
                feed.periodMillis = BEAT_MILLIS + venue.millisUpTo(venue.random.nextBoolean() ? 2_950 : 12_000);
                feed.irregular = feed.periodMillis <= PERIOD_MILLIS && venue.random.nextBoolean();
            }
            List<Feed> survivors = venue.feeds.subList(0, venue.random.nextInt(1, 4));
            for (int feed = 2; feed >= 0; feed--) {
                venue.run(venue.millisUpTo(15_000), () -> {});
                if (feed >= survivors.size()) {
                    venue.feeds.get(feed).dueMillis = Integer.MAX_VALUE;
                }
                // The last one needs an operator.
                if (survivors.size() == 1 && feed == 1) {
                    venue.declare(survivors);
                }
                if (venue.random.nextInt(3) == 0) {
                    venue.outage(anyOutageMillis(venue), venue.random.nextBoolean());
                }
            }
            venue.run(
                    survivors.stream()
                            .mapToInt(FeedGuaranteesTest::boundMillis)
                            .max()
                            .orElseThrow(),
                    () -> {});

            venue.run(40_000, () -> {
                LongSummaryStatistics said = survivors.stream()
                        .flatMap(feed -> Stream.of(feed.word(0), feed.word(1)))
                        .mapToLong(Word::price)
                        .summaryStatistics();
                long nearest = Math.max(said.getMin(), Math.min(said.getMax(), venue.index()));
                expect(follows(nearest, venue.index()), "the index is within a step of their last two prices");
            });
        });
    }

    private static int boundMillis(Feed survivor) {
        if (survivor.periodMillis > PERIOD_MILLIS) {
            return 5 * survivor.periodMillis;
        }
        return survivor.irregular ? 21_000 : WAIT_MILLIS + 2 * survivor.periodMillis;
    }

    private static final class OneIsWrong {
        private final PriceFeeds venue;
        private final Feed one;
        private final Feed other;
        private final Feed wrong;
        private long indexBefore;

        OneIsWrong(PriceFeeds venue) {
            this.venue = venue;
            one = venue.feeds.get(0);
            other = venue.feeds.get(1);
            wrong = venue.feeds.get(2);
            indexBefore = venue.index();
            for (Feed feed : List.of(one, other)) {
                feed.periodMillis = BEAT_MILLIS + venue.millisUpTo(WAIT_MILLIS - BEAT_MILLIS);
                feed.irregular = venue.random.nextBoolean();
            }
            wrong.periodMillis = BEAT_MILLIS + venue.millisUpTo(venue.random.nextBoolean() ? 200 : 8_000);
        }

        void play() {
            for (int round = 0; round < 6; round++) {
                goWrong();
                venue.run(WAIT_MILLIS + venue.millisUpTo(10_000), this::check);
                for (int again = venue.random.nextInt(5); again > 0; again--) {
                    venue.outage(venue.random.nextBoolean() ? 0 : anyOutageMillis(venue), venue.random.nextBoolean());
                    silenceTheSoundOnes(venue.random.nextBoolean() ? WAIT_MILLIS : 90_000);
                    venue.run(venue.millisUpTo(venue.random.nextBoolean() ? WAIT_MILLIS : 60_000), this::check);
                }
            }
        }

        private void goWrong() {
            long stuck = venue.index();
            List<LongSupplier> ways = List.of(
                    () -> stuck,
                    () -> stuck / 2,
                    () -> stuck * 3 / 2,
                    () -> venue.index() * 98 / 100,
                    () -> other.word(0).price() * 102 / 100,
                    () -> one.word(3).price(),
                    () -> venue.random.nextLong(stuck / 2, 2 * stuck));
            wrong.says = ways.get(venue.random.nextInt(ways.size()));
            wrong.aheadMillis = wrong.lateMillis - 7_000 + venue.millisUpTo(14_000);
        }

        /** The wrong feed is back at once. */
        private void silenceTheSoundOnes(int millis) {
            wrong.dueMillis = venue.nowMillis();
            one.dueMillis = venue.nowMillis() + venue.millisUpTo(millis);
            other.dueMillis = venue.nowMillis() + venue.millisUpTo(millis);
        }

        private void check() {
            long index = venue.index();
            long lower = Math.min(one.word(0).price(), other.word(0).price());
            long higher = Math.max(one.word(0).price(), other.word(0).price());
            expect(
                    index >= Math.min(lower, indexBefore) && index <= Math.max(higher, indexBefore),
                    "the index goes no further than a sound feed");
            indexBefore = index;

            int olderMillis = Math.max(ageMillis(one), ageMillis(other));
            int newerMillis = Math.min(ageMillis(one), ageMillis(other));
            if (olderMillis - newerMillis <= WAIT_MILLIS) {
                expect(index >= lower && index <= higher, "the index is between the sound feeds");
                boolean agree = follows(higher, lower) && olderMillis <= WAIT_MILLIS && newerMillis <= PERIOD_MILLIS;
                expect(!agree || venue.isTrusted(), "the index is trusted while the sound feeds agree");
            }
            expect(
                    !venue.isTrusted() || hasBorneOut(one) || hasBorneOut(other),
                    "a trusted index is near a sound price that has not timed out");
        }

        private int ageMillis(Feed feed) {
            return venue.nowMillis() - feed.word(0).arrivedMillis();
        }

        private boolean hasBorneOut(Feed feed) {
            for (int back = 0; back < feed.words.size(); back++) {
                if (follows(feed.word(back).price(), venue.index())) {
                    return venue.nowMillis() - feed.word(back).arrivedMillis() <= TIMEOUT_MILLIS + WAIT_MILLIS;
                }
            }
            return false;
        }
    }

    /** Over a second, and up to over a minute. */
    private static int anyOutageMillis(PriceFeeds venue) {
        return 1_000 + BEAT_MILLIS + venue.millisUpTo(venue.random.nextBoolean() ? 6_000 : 70_000);
    }

    private static boolean follows(long price, long from) {
        return Math.abs(price - from) <= from * STEP_BPS / 10_000;
    }

    private static void expect(boolean holds, String guarantee) {
        if (!holds) {
            throw new AssertionError(guarantee);
        }
    }

    private static void forEachSeed(Consumer<PriceFeeds> trial) {
        LongStream.range(0, SEEDS).parallel().forEach(seed -> {
            PriceFeeds venue = new PriceFeeds(seed);
            try {
                trial.accept(venue);
            } catch (AssertionError broken) {
                throw new AssertionError("seed %d breaks \"%s\": %s".formatted(seed, broken.getMessage(), venue));
            }
        });
    }
}
