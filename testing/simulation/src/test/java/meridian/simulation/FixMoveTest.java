package meridian.simulation;

import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static java.util.concurrent.TimeUnit.SECONDS;
import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import java.util.Optional;
import java.util.function.UnaryOperator;
import meridian.platform.NodeRole;
import meridian.protocol.sbe.AmendSessionEncoder;
import meridian.protocol.sbe.Flag;
import meridian.simulator.Fabric;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import quickfix.field.TimeInForce;
import quickfix.fix44.NewOrderSingle;

@Tag("slow")
class FixMoveTest {
    /** It draws a cluster that has front ends for FIX. */
    private static final long SEED = 2;

    @Test
    void anOldConnectionThatHasNotHeardOfTheNewOneCancelsNoneOfItsOrders() throws Exception {
        try (Venue venue = new Venue(SEED, Layout.COMPACT, Fabric.Tap.NONE, UnaryOperator.identity())) {
            Simulation simulation = FixSheddingTest.open(venue);
            // Each may have another desk.
            for (int sessionId : new int[] {30, 31, 32}) {
                venue.clients.operate(Messages.of(
                        new AmendSessionEncoder(),
                        session -> session.sessionId(sessionId)
                                .cancelOnDisconnect(Flag.Yes)
                                .burst(1)));
                simulation.await(venue.clients::whatTheyAwait);
                move(venue, simulation, sessionId);
            }
        }
    }

    private static void move(Venue venue, Simulation simulation, int sessionId) throws Exception {
        try (StockTrader old = new StockTrader(venue, sessionId)) {
            simulation.await(() -> Optional.of("no Logon").filter(why -> !old.isLoggedOn()));
            venue.scheduler.runFor(SECONDS.toNanos(1));
            old.isDone = true;
            Machine first = venue.machines(node -> node.is(NodeRole.CLEARING)).get(0);
            List<Runnable> heal = venue.machines(node -> node.is(NodeRole.DROPCOPY)).stream()
                    .map(replica -> replica.host().cutWayTo(first.host()))
                    .toList();
            try (StockTrader moved = new StockTrader(venue, sessionId, 1)) {
                int sent = 0;
                for (int millis = 0; millis < 500; millis++) {
                    venue.scheduler.runFor(MILLISECONDS.toNanos(1));
                    if (moved.isLoggedOn() && sent < 10) {
                        NewOrderSingle order = FixSheddingTest.order(sent++);
                        order.set(new TimeInForce(TimeInForce.GOOD_TILL_CANCEL));
                        moved.submit(order);
                    }
                }
                heal.forEach(Runnable::run);
                venue.scheduler.runFor(SECONDS.toNanos(3));

                assertThat(moved.reports)
                        .hasSize(10)
                        .allSatisfy(report -> assertThat(report.getChar(150)).isEqualTo('0'));
                moved.isDone = true;
            }
        }
    }
}
