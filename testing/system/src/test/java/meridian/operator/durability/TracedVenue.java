package meridian.operator.durability;

import static java.nio.ByteOrder.LITTLE_ENDIAN;

import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.BitSet;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.function.IntConsumer;
import meridian.client.Order;
import meridian.client.TraderClient;
import meridian.operator.local.Launch;
import meridian.operator.local.Layout;
import meridian.operator.local.LocalCluster;
import meridian.operator.venue.ExampleVenue;
import meridian.operator.venue.Venue;
import meridian.platform.NodeConfig;
import meridian.platform.NodeRole;
import meridian.platform.Setting;
import meridian.protocol.sbe.Side;
import meridian.protocol.sbe.TimeInForce;

/**
 * The process that runs under strace. It starts a venue, and trades until every sequencer has been round its Raft segments.
 * Its orders have one price and number themselves by their quantity. Those two fields lie side by side in an order and in its
 * acceptance, so either can be found in any bytes without knowing what surrounds it.
 */
public final class TracedVenue {
    /** The numbers of the orders that the client heard accepted, as the bytes of a {@link BitSet}. */
    static final String ACCEPTED_FILE = "accepted";

    private static final int BITCOIN = 1;
    private static final long BELOW_THE_BID = 5_912_347;
    private static final int MAX_ORDERS = 200_000;
    private static final int ORDERS_PER_WAVE = 100;

    /** Enough to fill three segments: the open one, a blank that was made before there were spares, and a reused one. */
    private static final int ORDERS_AFTER_COMPACTION = 25_000;

    private final TraderClient trader;
    private final BitSet accepted = new BitSet();
    private int placed;

    private TracedVenue(TraderClient trader) {
        this.trader = trader;
    }

    public static void main(String[] arguments) throws IOException, InterruptedException {
        favourTheTracer();
        Path directory = Path.of(arguments[0]);
        try (LocalCluster cluster = create(directory)) {
            cluster.form(Set.of());
            cluster.awaitReady(Duration.ofMinutes(2));
            ExampleVenue.seed(cluster.venue());
            // Not the market maker: it quotes perpetuals, and may buy nothing once their prices have gone stale.
            try (TraderClient trader =
                    cluster.venue().as(ExampleVenue.SIMULATED_TRADERS.get(0)).trader(response -> {})) {
                Files.write(
                        directory.resolve(ACCEPTED_FILE),
                        new TracedVenue(trader).trade(cluster).toByteArray());
            }
            cluster.stop();
        }
    }

    /**
     * Every send of every process waits for strace's one thread, which an idle venue alone keeps half busy. With only a fair share
     * of a busy machine, it makes each hop take seconds. Linux shares the processors among sessions first, so the session needs the
     * priority too. Only root may do this, and anybody else needs a calm machine.
     */
    private static void favourTheTracer() throws IOException, InterruptedException {
        long tracer = ProcessHandle.current().parent().orElseThrow().pid();
        new ProcessBuilder("sh", "-c", "renice -n -10 -p " + tracer + "; echo -12 >/proc/self/autogroup")
                .inheritIO()
                .start()
                .waitFor();
    }

    private static LocalCluster create(Path directory) {
        return LocalCluster.create(
                Layout.SPREAD
                        .withTwoFrontEnds(directory)
                        .nodes(NodeRole.RELAY, 1)
                        .nodes(NodeRole.MATCHING, 1)
                        .nodes(NodeRole.GATEWAY, 1)
                        .count("frontend", 1)
                        .nodes(NodeRole.RISK, 1)
                        .nodes(NodeRole.SNAPSHOTTER, 0)
                        .nodes(NodeRole.MARKETDATA, 0)
                        .nodes(NodeRole.DROPCOPY, 0)
                        .set(Setting.SEGMENT_MB, 1)
                        .set(Setting.DISK_FULL_MB, 4) // Or the ballast would be most of the trace.
                        .set(Setting.WARM_UP_MS, 0),
                node -> Launch.supervised());
    }

    private BitSet trade(LocalCluster cluster) {
        for (NodeConfig sequencer : cluster.config().nodes(NodeRole.SEQUENCER)) {
            while (!hasCompacted(sequencer) && placed < MAX_ORDERS - ORDERS_AFTER_COMPACTION) {
                placeAWave();
            }
        }
        for (int last = placed + ORDERS_AFTER_COMPACTION; placed < last; ) {
            placeAWave();
        }
        return accepted;
    }

    private static boolean hasCompacted(NodeConfig sequencer) {
        // A single one may be a new file that is being filled with zeros.
        return sequencer.directory().resolve("raft-spare").toFile().list().length > 1;
    }

    private void placeAWave() {
        CompletableFuture<?>[] outcomes = new CompletableFuture<?>[ORDERS_PER_WAVE];
        for (int i = 0; i < outcomes.length; i++) {
            int number = ++placed;
            Order order = Order.limit(BITCOIN, Side.Buy, BELOW_THE_BID, number);
            outcomes[i] = trader.place(order.timeInForce(TimeInForce.ImmediateOrCancel))
                    .thenRun(() -> onAccepted(number))
                    .exceptionally(rejected -> null); // Under strace, a slow machine can miss a deadline.
        }
        Venue.outcome(CompletableFuture.allOf(outcomes));
    }

    private synchronized void onAccepted(int number) {
        accepted.set(number);
    }

    static void findOrders(byte[] bytes, int from, int to, IntConsumer onOrder) {
        ByteBuffer fields = ByteBuffer.wrap(bytes).order(LITTLE_ENDIAN);
        for (int at = from; at + 2 * Long.BYTES <= to; at++) {
            long quantity = fields.getLong(at + Long.BYTES);
            if (fields.getLong(at) == BELOW_THE_BID && quantity > 0 && quantity <= MAX_ORDERS) {
                onOrder.accept((int) quantity);
            }
        }
    }
}
