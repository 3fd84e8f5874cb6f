package meridian.risk.liquidation;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.fail;

import java.util.List;
import java.util.Set;
import java.util.SplittableRandom;
import java.util.TreeSet;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.function.IntConsumer;
import java.util.stream.IntStream;
import meridian.core.Core;
import meridian.core.fixture.Crowd;
import meridian.core.view.MarginView;
import meridian.core.view.PositionView;
import meridian.protocol.sbe.Side;
import meridian.reference.generate.SequenceGenerator;
import meridian.risk.liquidation.Ranking.BookSide;
import org.agrona.DirectBuffer;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;

/** Holds what the role works out from its own copy against a plain scan of the core, over generated histories. */
class MarginWatchTest implements Proposer {
    private static final int RECORDS = 60_000;
    private static final long PASS_NANOS = 250_000_000;

    private SequenceGenerator history;
    private Core core = new Core((channel, key, number, message, offset, length) ->
            history.onOutput(channel, key, number, message, offset, length));
    private final Set<Integer> found = new TreeSet<>();
    private final Looks looks = new Looks(this, 0);
    private final Holdings holdings = new Holdings();
    private final MarginWatch watch = new MarginWatch(looks, holdings, distress -> found.add(distress.accountId()), 0);
    private final ScoredHolders scratch = new ScoredHolders();
    private long nowNanos;

    static IntStream seeds() {
        return IntStream.rangeClosed(1, 24);
    }

    @ParameterizedTest
    @MethodSource("seeds")
    void eachPassFindsExactlyThoseThatAreUnhealthy(int seed) {
        SplittableRandom random = new SplittableRandom(seed);
        history = new SequenceGenerator(seed, seed % 2 == 0, core);
        int everFound = 0;
        while (core.sequence() < RECORDS) {
            history.generateUpTo(core.sequence() + 1 + random.nextInt(4));
            makeAPass();

            List<Integer> unhealthy = accounts()
                    .filter(id -> core.margin(id).equity() < core.margin(id).maintenance())
                    .boxed()
                    .toList();
            assertThat(List.copyOf(found)).as("at record %d", core.sequence()).isEqualTo(unhealthy);
            everFound += found.size();
            if (random.nextBoolean()) {
                readAllThatChanged(); // So that accounts with many positions are often guarded too.
            }
        }
        assertThat(everFound).isPositive();
    }

    @ParameterizedTest
    @MethodSource("seeds")
    void everyHolderIsRankedByItsExactScore(int seed) {
        history = new SequenceGenerator(seed, false, core);
        while (core.sequence() < RECORDS / 4) {
            history.generateUpTo(core.sequence() + 100);
            makeAPass();
            readAllThatChanged();
            holdings.revalue();
            for (int id = 1; id <= Core.MAX_INSTRUMENT_ID; id++) {
                if (core.markPrice(id) != 0) {
                    expectRankedByScore(new BookSide(id, 1));
                    expectRankedByScore(new BookSide(id, -1));
                }
            }
        }
    }

    @Test
    void fundingAloneEndangersALong() {
        Crowd venue = crowd();
        venue.trade(venue.open(1, 110_000), venue.open(2, 1_000_000), 1, 10_000, Crowd.PRICE);

        expectFoundAtOnce(step -> {
            venue.send.advance(TimeUnit.HOURS.toNanos(1));
            venue.send.index(1, Crowd.PRICE);
        });
    }

    @Test
    void aRiseEndangersAnAccountThatHasOnlyOrders() {
        Crowd venue = crowd();
        venue.order(venue.open(1, 110_000), 1, Side.Buy, 10_000, Crowd.PRICE);

        expectFoundAtOnce(step -> venue.send.index(1, Crowd.PRICE + step));
    }

    private Crowd crowd() {
        Crowd venue = new Crowd(1);
        core = venue.core;
        return venue;
    }

    private void expectFoundAtOnce(IntConsumer worsen) {
        makeAPass();
        for (int step = 1; step < 100_000 && !core.belowMaintenance(1); step++) {
            assertThat(found).isEmpty();
            worsen.accept(step);
            makeAPass();
        }
        assertThat(found).containsExactly(1);
    }

    private void expectRankedByScore(BookSide side) {
        int[] ranked = holdings.rank(side, scratch).take(core, 0, Long.MAX_VALUE, Long.MAX_VALUE, true);

        assertThat(IntStream.of(ranked).sorted().toArray())
                .isEqualTo(accounts().filter(id -> side.heldBy(core, id) > 0).toArray());
        for (int place = 1; place < ranked.length; place++) {
            assertThat(score(ranked[place - 1], side, 1)).isGreaterThanOrEqualTo(score(ranked[place], side, -1));
        }
    }

    /** The highest (1) or lowest (-1) that a few atoms of rounding could make it. */
    private double score(int accountId, BookSide side, int direction) {
        PositionView position = core.position(accountId, side.instrumentId());
        MarginView margin = core.margin(accountId);
        double score = Ranking.score(
                position.unrealised() + 4.0 * direction,
                Math.abs((double) position.cost()),
                Math.max(1e-9, margin.gross() + 20.0 * direction),
                direction > 0 ? Math.max(1e-9, margin.equity() - 20.0) : margin.equity() + 20.0);
        return direction < 0 && margin.equity() <= 20
                ? Double.NEGATIVE_INFINITY
                : score + direction * 1e-3 * Math.abs(score);
    }

    private void makeAPass() {
        found.clear();
        nowNanos += PASS_NANOS;
        do {
            watch.step(nowNanos, false);
        } while (watch.idleNanos(nowNanos) <= 0);
    }

    private void readAllThatChanged() {
        RankingPass pass = new RankingPass(looks, watch);
        pass.begin(nowNanos);
        assertThat(pass.step()).as("one slice is enough for so few accounts").isTrue();
    }

    private IntStream accounts() {
        return IntStream.rangeClosed(1, core.accounts()).map(core::accountAt).sorted();
    }

    @Override
    public boolean current() {
        return true;
    }

    @Override
    public <T> void ask(Function<Core, T> look, Consumer<T> answer) {
        answer.accept(look.apply(core));
    }

    @Override
    public boolean hasRoom() {
        return true;
    }

    @Override
    public void propose(DirectBuffer message) {
        fail("the watch proposes nothing");
    }
}
