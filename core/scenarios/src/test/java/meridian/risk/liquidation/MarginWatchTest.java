package meridian.risk.liquidation;

import static meridian.reference.generate.SequenceGenerator.VERSION_FOUR;
import static meridian.reference.generate.SequenceGenerator.VERSION_SIX;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.fail;

import java.util.ArrayList;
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
import meridian.core.view.AccountView;
import meridian.core.view.LeverageView;
import meridian.core.view.MarginView;
import meridian.core.view.PositionView;
import meridian.protocol.sbe.Side;
import meridian.reference.generate.SequenceGenerator;
import org.agrona.DirectBuffer;
import org.agrona.collections.IntArrayList;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;
import org.junit.jupiter.params.provider.ValueSource;

/** Holds what the role works out from its own copy against a plain scan of the core, over generated histories. */
@Tag("slow")
class MarginWatchTest implements Proposer {
    private static final int RECORDS = 60_000;
    private static final long PASS_NANOS = 250_000_000;

    private SequenceGenerator history;
    private Core core = new Core((channel, key, number, message, offset, length) ->
            history.onOutput(channel, key, number, message, offset, length));
    private final Set<Integer> found = new TreeSet<>();
    private final Holdings holdings = new Holdings(this::onChanged, liquidated -> {});
    private final MarginWatch watch =
            new MarginWatch(holdings, distress -> found.add(distress.accountId()), found::remove, 0);
    private final NewsFeed feed = new NewsFeed(this, wanted -> {}, watch::onNews, 0);
    private long nowNanos;

    static IntStream seeds() {
        return IntStream.concat(IntStream.rangeClosed(1, 24), IntStream.range(VERSION_FOUR, VERSION_FOUR + 12));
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
        }
        assertThat(everFound).isPositive();
    }

    @ParameterizedTest
    @ValueSource(ints = {2, 3, 5, 6}) // Every third seed begins on version 5, and may never get to isolate anything.
    void itFindsExactlyThePoolsThatAreUnhealthy(int seed) {
        history = new SequenceGenerator(VERSION_SIX + seed, seed % 2 == 0, core);
        int isolatedFound = 0;
        while (core.sequence() < RECORDS) {
            history.generateUpTo(core.sequence() + 20);
            makeAPass();
            List<String> unhealthy = new ArrayList<>();
            for (int id : accounts().toArray()) {
                if (core.margin(id).equity() < core.margin(id).maintenance()) {
                    unhealthy.add(id + "/0");
                }
                for (LeverageView choice : core.leverages(id)) {
                    if (choice.pool().equity() < choice.pool().maintenance()) {
                        unhealthy.add(id + "/" + choice.instrumentId());
                        isolatedFound++;
                    }
                }
            }
            assertThat(found.stream().map(id -> holdings.ids.accountId(id) + "/" + holdings.ids.instrumentId(id)))
                    .as("at record %d", core.sequence())
                    .containsExactlyInAnyOrderElementsOf(unhealthy);
        }
        assertThat(isolatedFound).isPositive();
    }

    @ParameterizedTest
    @MethodSource("seeds")
    void everyHolderIsRankedByItsExactScore(int seed) {
        history = new SequenceGenerator(seed, false, core);
        while (core.sequence() < RECORDS / 4) {
            history.generateUpTo(core.sequence() + 100);
            makeAPass();
            for (int id = 1; id <= Core.MAX_INSTRUMENT_ID; id++) {
                if (core.markPrice(id) != 0) {
                    expectRankedByScore(new BookSide(id, 1));
                    expectRankedByScore(new BookSide(id, -1));
                }
            }
        }
    }

    @ParameterizedTest
    @MethodSource("seeds")
    void theCopyHasTheCoresFiguresToTheAtom(int seed) {
        history = new SequenceGenerator(seed, seed % 2 == 0, core);
        while (core.sequence() < RECORDS) {
            history.generateUpTo(core.sequence() + 50);
            makeAPass();
            accounts().filter(id -> id <= holdings.highestAccountId()).forEach(this::expectCopied);
        }
    }

    @Test
    void aCopyThatHasMissedChangesIsReadAgain() {
        Crowd venue = crowd();
        int[] sessions =
                IntStream.rangeClosed(1, 4).map(id -> venue.open(id, 1_000_000)).toArray();
        venue.trade(sessions[0], sessions[1], 1, 10, Crowd.PRICE);
        makeAPass();

        venue.trade(sessions[1], sessions[0], 1, 10, Crowd.PRICE);
        for (int turn = 0; turn < 600_001; turn++) {
            venue.trade(sessions[2 + turn % 2], sessions[3 - turn % 2], 1, 1, Crowd.PRICE);
        }
        makeAPass();

        accounts().forEach(this::expectCopied);
        assertThat(holdings.positions(1)).isEmpty();
        assertThat(holdings.size(3, 1)).isOne();
    }

    private void expectCopied(int accountId) {
        AccountView account = core.account(accountId);
        Margin copy = holdings.margin(accountId);
        assertThat(List.of(copy.equity, copy.maintenance, copy.gross, holdings.initialMargin(accountId)))
                .as("account %d at record %d", accountId, core.sequence())
                .isEqualTo(List.of(
                        account.margin().equity(),
                        account.margin().maintenance(),
                        account.margin().gross(),
                        account.margin().initial()));
        assertThat(holdings.hasOrders(accountId)).isEqualTo(account.openOrders() > 0);
        assertThat(holdings.liquidationCount(accountId)).isEqualTo(account.liquidationCount());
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

    /** Neither its purchases nor the fall would use up its distance by themselves. */
    @ParameterizedTest
    @ValueSource(ints = {3, 40, 400, 3_000})
    void soDoesAFallInWhichARichAccountKeepsBuying(int lots) {
        Crowd venue = crowd();
        int buyer = venue.open(1, 110_000);
        int seller = venue.open(2, 100_000_000);

        expectFoundAtOnce(step -> {
            long price = Math.max(1, Crowd.PRICE - (long) step * lots / 1_000);
            venue.send.index(1, price);
            venue.trade(buyer, seller, 1, lots, price);
        });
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
        ScoredHolders[] scored = new ScoredHolders[BookSide.COUNT];
        scored[side.index()] = new ScoredHolders(0);
        IntStream.rangeClosed(1, holdings.highestAccountId()).forEach(id -> holdings.score(id, scored));
        IntArrayList names = new IntArrayList();
        scored[side.index()].rank(side, holdings).take(0, Long.MAX_VALUE, Long.MAX_VALUE, true, names);
        int[] ranked = names.toIntArray();

        assertThat(IntStream.of(ranked).sorted().toArray())
                .isEqualTo(accounts()
                        .filter(id -> side.sign() * core.positionSize(id, side.instrumentId()) > 0)
                        .toArray());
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
        nowNanos += PASS_NANOS;
        do {
            feed.step(nowNanos, false);
        } while (feed.idleNanos(nowNanos) <= 0);
        do {
            watch.step(nowNanos, false);
        } while (watch.isInPass());
    }

    private void onChanged(int accountId) {
        watch.onChanged(accountId);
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
