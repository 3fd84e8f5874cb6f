package meridian.simulation;

import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static java.util.concurrent.TimeUnit.SECONDS;
import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.function.UnaryOperator;
import java.util.stream.IntStream;
import meridian.platform.NodeRole;
import meridian.protocol.version.KnownVersions;
import meridian.simulator.Fabric;
import org.agrona.CloseHelper;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import quickfix.SystemTime;
import quickfix.field.ClOrdID;
import quickfix.field.OrdType;
import quickfix.field.OrderQty;
import quickfix.field.Price;
import quickfix.field.Side;
import quickfix.field.Symbol;
import quickfix.field.TimeInForce;
import quickfix.field.TransactTime;
import quickfix.fix44.NewOrderSingle;

/**
 * An order is shed only if it leaves a desk after a second there, before its deadline half a second later, and while more than a window is
 * unanswered. Only simulated time can be relied on to hit that.
 */
@Tag("slow")
class FixSheddingTest {
    /** It draws a cluster that has front ends for FIX. */
    private static final long SEED = 2;

    /** A miniature desk keeps only twenty of an engine's orders, so it takes several to overfill a window. */
    private static final List<Integer> SESSIONS =
            IntStream.range(30, 45).boxed().toList();

    private static final int ORDERS = 80;

    @Test
    void anEngineIsToldOfEachOrderThatIsShed() throws Exception {
        List<StockTrader> traders = new ArrayList<>();
        try (Venue venue = new Venue(SEED, Layout.COMPACT, Fabric.Tap.NONE, UnaryOperator.identity())) {
            Simulation simulation = open(venue);
            for (int sessionId : SESSIONS) {
                StockTrader trader = new StockTrader(venue, sessionId);
                traders.add(trader);
                simulation.await(() -> Optional.of("no Logon").filter(why -> !trader.isLoggedOn()));
            }
            venue.scheduler.runFor(SECONDS.toNanos(1));
            long shedBefore = shedByDesks(venue);

            sendInAnOutage(venue, traders);
            venue.scheduler.runFor(SECONDS.toNanos(5));

            assertThat(traders.stream().flatMap(trader -> oneAnswerToEachOrder(trader).stream()))
                    .filteredOn(answer -> answer.contains("|58=Overloaded|"))
                    .isNotEmpty()
                    .hasSize((int) (shedByDesks(venue) - shedBefore))
                    .allSatisfy(answer -> assertThat(answer)
                            .contains("|35=8|", "|37=NONE|", "|150=8|", "|39=8|", "|103=99|", "|55=GOLD1|", "|54=1|"));
        } finally {
            CloseHelper.closeAll(traders);
        }
    }

    static Simulation open(Venue venue) {
        Simulation simulation = new Simulation(venue);
        venue.finalVersion = KnownVersions.ALL.newest();
        venue.machines.forEach(Machine::start);
        simulation.awaitOpening();
        venue.clients.stopTrading();
        SESSIONS.forEach(new Listings(venue.scheduler, venue.clients::operate)::admit);
        simulation.await(venue.clients::whatTheyAwait);
        simulation.awaitEveryNode();
        venue.oracle.lookAway(); // It is not shown the requests that a front end makes for an engine.
        return simulation;
    }

    private static void sendInAnOutage(Venue venue, List<StockTrader> traders) {
        List<Runnable> resume = venue.machines(node -> node.is(NodeRole.SEQUENCER)).stream()
                .map(sequencer -> sequencer.process().pause())
                .toList();
        traders.forEach(trader -> IntStream.range(0, ORDERS).forEach(number -> trader.submit(order(number))));
        venue.scheduler.runFor(MILLISECONDS.toNanos(1_050));
        resume.forEach(Runnable::run);
    }

    private static List<String> oneAnswerToEachOrder(StockTrader trader) {
        List<String> answers = trader.reports.stream()
                .map(report -> report.toRawString().replace('\1', '|'))
                .filter(report -> !report.contains("|150=4|"))
                .toList();
        assertThat(answers).hasSize(ORDERS);
        for (int number = 0; number < ORDERS; number++) {
            assertThat(answers.get(number)).contains("|11=" + number + "|", "|198=");
        }
        return answers;
    }

    private static long shedByDesks(Venue venue) {
        return venue.machines(node -> node.is(NodeRole.ORDERS)).stream()
                .mapToLong(frontEnd -> frontEnd.admin().number("orders_shed"))
                .sum();
    }

    static NewOrderSingle order(int number) {
        NewOrderSingle order = new NewOrderSingle(
                new ClOrdID(Integer.toString(number)),
                new Side(Side.BUY),
                new TransactTime(SystemTime.getLocalDateTime()),
                new OrdType(OrdType.LIMIT));
        order.set(new Symbol("GOLD1"));
        order.set(new OrderQty(1));
        order.set(new Price(Listings.FAIR_PRICE - 9));
        order.set(new TimeInForce(TimeInForce.IMMEDIATE_OR_CANCEL));
        return order;
    }
}
