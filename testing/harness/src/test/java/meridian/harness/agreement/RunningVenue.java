package meridian.harness.agreement;

import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.JsonNode;
import java.io.PrintWriter;
import java.io.StringWriter;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.function.BooleanSupplier;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import meridian.client.Order;
import meridian.client.RejectedException;
import meridian.client.Response;
import meridian.client.TraderClient;
import meridian.operator.Main;
import meridian.operator.cluster.Await;
import meridian.operator.cluster.NodeStatus;
import meridian.operator.local.Launch;
import meridian.operator.local.LocalCluster;
import meridian.operator.venue.ExampleVenue;
import meridian.operator.venue.Venue;
import meridian.platform.Setting;
import meridian.platform.config.ClusterLayout;
import meridian.protocol.Credential;
import meridian.protocol.sbe.RejectReason;
import meridian.protocol.sbe.SessionKind;
import meridian.protocol.sbe.Side;

/** The example venue on real processes, with what these tests do to it. */
final class RunningVenue implements AutoCloseable {
    static final Duration PATIENCE = Duration.ofMinutes(2);
    static final int BITCOIN = 1;
    /** Far below the market maker's bids, so that orders there only rest. */
    static final long QUIET_PRICE = 5_000_000;

    /** A second session of Bob's, which can make history faster than the example's rate limit allows. */
    private static final int BOB_UNLIMITED = 20;

    private static final int ORDERS_AT_ONCE = 500;

    /** The shortest of the limits in docs/protocol.md, section 4. */
    private static final Duration EARLIEST_SHEDDING = Duration.ofMillis(100);

    private static final Set<RejectReason> FOR_WANT_OF_TIME =
            Set.of(RejectReason.Overloaded, RejectReason.DeadlinePassed);

    final LocalCluster cluster;

    RunningVenue(ClusterLayout layout) {
        cluster = LocalCluster.create(layout.set(Setting.RECENT_OUTPUT_MB, 8), node -> Launch.supervised());
        cluster.form(Set.of());
        awaitReady();
        ExampleVenue.seed(cluster.venue());
        String password = Credential.newPassword();
        cluster.passwords().put(BOB_UNLIMITED, password);
        cluster.venue()
                .request(operator -> operator.openSession(
                        BOB_UNLIMITED, SessionKind.Trader, ExampleVenue.BOB, false, 0, 1, Credential.of(password)));
    }

    void awaitReady() {
        cluster.awaitReady(PATIENCE);
    }

    TraderClient trader(int sessionId) {
        return cluster.venue().as(sessionId).trader(response -> {});
    }

    static Order quietBid(long tenThousandths) {
        return Order.limit(BITCOIN, Side.Buy, QUIET_PRICE, satoshis(tenThousandths));
    }

    static long satoshis(long tenThousandths) {
        return 10_000 * tenThousandths;
    }

    /** Places orders and cancels them, and returns the number of the last record. */
    long churn(int orders) {
        return churn(orders, ORDERS_AT_ONCE);
    }

    /** The same with all of them at once. */
    long flood(int orders) {
        return churn(orders, orders);
    }

    private long churn(int orders, int atOnce) {
        try (TraderClient bob = trader(BOB_UNLIMITED)) {
            long deadlineNanos = System.nanoTime() + PATIENCE.toNanos();
            for (int left = orders; left > 0; ) {
                int wave = Math.min(left, atOnce);
                int accepted = placeWave(bob, wave);
                left -= accepted;
                assertThat(accepted == wave || deadlineNanos - System.nanoTime() > 0)
                        .as("there is still time for " + left + " orders that were refused")
                        .isTrue();
            }
            Response.MassCancelled done = Venue.outcome(bob.massCancel(BITCOIN));
            assertThat(done.count()).isEqualTo(orders);
            return done.sequence();
        }
    }

    /**
     * Returns how many were accepted. A slow machine may rightly shed an order, but only one that has waited. The count of the mass cancel
     * shows that it then never executed.
     */
    private static int placeWave(TraderClient trader, int orders) {
        long startNanos = System.nanoTime();
        List<CompletableFuture<Response.OrderAccepted>> placed = IntStream.range(0, orders)
                .mapToObj(order -> trader.place(quietBid(10)))
                .toList();
        int accepted = 0;
        for (CompletableFuture<Response.OrderAccepted> order : placed) {
            try {
                Venue.outcome(order);
                accepted++;
            } catch (RejectedException e) {
                assertThat(e.rejection().reason()).isIn(FOR_WANT_OF_TIME);
                assertThat(Duration.ofNanos(System.nanoTime() - startNanos)).isGreaterThan(EARLIEST_SHEDDING);
            }
        }
        return accepted;
    }

    NodeStatus status(String node) {
        return cluster.cluster().status(cluster.cluster().node(node));
    }

    void fault(String node, String fault, Map<String, ?> parameters) {
        cluster.cluster().fault(cluster.cluster().node(node), fault, parameters);
    }

    Path directory(String node) {
        return cluster.cluster().node(node).directory();
    }

    void await(String goal, BooleanSupplier reached) {
        Await.until(goal, PATIENCE, () -> Await.unless(reached.getAsBoolean(), "not yet"));
    }

    void awaitEvent(String node, String kind) {
        await(
                kind + " on " + node,
                () -> status(node)
                        .json()
                        .path("events")
                        .findValuesAsText("kind")
                        .contains(kind));
    }

    /** Waits until the replica has been fenced and is live again, and returns its record of that. */
    JsonNode awaitFenceAndRebuild(String node) {
        await(
                "a fence and rebuild of " + node,
                () -> status(node).number("times_fenced") > 0 && status(node).ready());
        return status(node).json().path("fences").get(0);
    }

    /** Runs the command line, expecting the given exit status, and returns what it printed. */
    String meridian(int expectedStatus, Object... arguments) {
        String[] line = Stream.concat(Stream.of(arguments), Stream.of("--cluster", cluster.clusterFile()))
                .map(String::valueOf)
                .toArray(String[]::new);
        StringWriter printed = new StringWriter();
        PrintWriter out = new PrintWriter(printed, true);
        int status = Main.commandLine(line[0]).setOut(out).setErr(out).execute(line);
        assertThat(status).as(printed.toString()).isEqualTo(expectedStatus);
        return printed.toString();
    }

    @Override
    public void close() {
        cluster.close();
    }
}
