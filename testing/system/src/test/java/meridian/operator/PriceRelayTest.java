package meridian.operator;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.BufferedReader;
import java.io.Reader;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Set;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.FutureTask;
import java.util.concurrent.atomic.AtomicInteger;
import meridian.operator.cluster.Await;
import meridian.operator.local.Launch;
import meridian.operator.local.LocalCluster;
import meridian.operator.venue.ExampleVenue;
import meridian.operator.venue.PriceRelay;
import meridian.platform.NodeRole;
import meridian.platform.config.ClusterLayout;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class PriceRelayTest {
    private static final Duration PATIENCE = Duration.ofMinutes(2);
    private static final String LISTING = "list-instrument X-PERP --price 100 --tick 0.01 --lot 0.001 --feeds 2,4,5";
    private static final String TAKEN = "X-PERP: the venue takes its prices";

    private final List<String> remarks = new CopyOnWriteArrayList<>();
    private final AtomicInteger lines = new AtomicInteger();
    private volatile boolean isOver;

    private final BufferedReader prices = new BufferedReader(Reader.nullReader()) {
        @Override
        public String readLine() {
            Await.pause(Duration.ofMillis(50));
            lines.incrementAndGet();
            return isOver ? null : "X-PERP 100 " + System.currentTimeMillis();
        }
    };

    @Test
    void aRejectionIsToldOnceAndABookThatIsListedAgainGetsItsPrices(@TempDir Path directory) throws Exception {
        ClusterLayout layout = new ClusterLayout(directory)
                .nodes(NodeRole.SEQUENCER, 1)
                .nodes(NodeRole.RELAY, 1)
                .nodes(Set.of(NodeRole.MATCHING, NodeRole.GATEWAY, NodeRole.RISK, NodeRole.SNAPSHOTTER), 1)
                .nodes("frontend", Set.of(NodeRole.ORDERS, NodeRole.QUERIES), 1);
        try (LocalCluster cluster =
                LocalCluster.create(layout, node -> Launch.supervised().withFlags("-XX:TieredStopAtLevel=1"))) {
            cluster.form(Set.of());
            cluster.awaitReady(PATIENCE);
            ExampleVenue.seed(cluster.venue());
            Shell.succeed(directory, LISTING);
            FutureTask<Void> feed = new FutureTask<>(() -> {
                new PriceRelay(cluster.venue().as(2), remarks::add).run(prices);
                return null;
            });
            new Thread(feed).start();
            try {
                awaitRemark(TAKEN);
                Shell.succeed(directory, "delist X-PERP");
                awaitRemark("InstrumentNotOpen");
                int sent = lines.get();
                Await.until("more prices", PATIENCE, () -> Await.unless(lines.get() > sent + 20, "there are few"));
                // A stall of this machine can drop a price, and that trouble then comes between two rejections.
                List<String> told = List.copyOf(remarks);
                for (int index = 1; index < told.size(); index++) {
                    assertThat(told.subList(index - 1, index + 1))
                            .anyMatch(remark -> !remark.contains("InstrumentNotOpen"));
                }

                remarks.clear();
                Await.until(
                        "the listing",
                        PATIENCE,
                        () -> Await.unless(Shell.on(directory, LISTING).status() == 0, "it is refused"));

                awaitRemark(TAKEN);
            } finally {
                isOver = true;
                feed.get();
            }
        }
    }

    private void awaitRemark(String words) {
        Await.until(
                words,
                PATIENCE,
                () -> Await.unless(remarks.stream().anyMatch(remark -> remark.contains(words)), "it says " + remarks));
    }
}
