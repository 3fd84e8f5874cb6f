package meridian.operator;

import java.nio.file.Path;
import java.sql.SQLException;
import java.time.Duration;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.atomic.AtomicLong;
import java.util.stream.Stream;
import meridian.client.OperatorClient;
import meridian.history.sql.Database;
import meridian.history.sql.Sql;
import meridian.operator.cluster.Await;
import meridian.operator.cluster.NodeStatus;
import meridian.operator.local.Launch;
import meridian.operator.local.LocalCluster;
import meridian.operator.venue.ExampleVenue;
import meridian.operator.venue.Venue;
import meridian.platform.NodeRole;
import meridian.platform.config.ClusterLayout;
import meridian.platform.config.DatabaseFile;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.io.TempDir;

/** A small cluster with a history node and the example venue. */
abstract class HistoryScene {
    static final Duration PATIENCE = Duration.ofMinutes(2);
    static final String HISTORY = "history-1";

    @TempDir
    Path home;

    LocalCluster cluster;

    ClusterLayout layout() {
        return new ClusterLayout(home.resolve("cluster"))
                .nodes(NodeRole.SEQUENCER, 1)
                .nodes(NodeRole.RELAY, 1)
                .nodes(Set.of(NodeRole.MATCHING, NodeRole.GATEWAY, NodeRole.RISK, NodeRole.SNAPSHOTTER), 1)
                .nodes("frontend", Set.of(NodeRole.ORDERS, NodeRole.QUERIES), 1)
                .nodes(NodeRole.HISTORY, 1);
    }

    void create(ClusterLayout layout) {
        cluster = LocalCluster.create(layout, node -> Launch.supervised().withFlags("-XX:TieredStopAtLevel=1"));
    }

    void form() {
        cluster.form(Set.of());
        cluster.awaitReady(PATIENCE);
        ExampleVenue.seed(cluster.venue());
    }

    @AfterEach
    void stop() {
        cluster.close();
    }

    String succeed(String command) {
        return Shell.succeed(cluster.directory(), command);
    }

    /** As the runbook says after a restore. */
    void reopen() {
        succeed("confirm-access --changes-are-repeated");
        succeed("resume --all");
    }

    NodeStatus status(String name) {
        return cluster.cluster().status(cluster.cluster().node(name));
    }

    void awaitHistory() {
        long head = cluster.venue().presentSequence();
        Await.until(
                "the history",
                PATIENCE,
                () -> Await.unless(
                        status(HISTORY).sequence() >= head,
                        status(HISTORY).whyNotReady().orElse("it is behind")));
    }

    void awaitComplaint(String words) {
        Await.until(
                words,
                PATIENCE,
                () -> Optional.of(status(HISTORY).whyNotReady().orElse("it is ready"))
                        .filter(why -> !why.contains(words)));
    }

    /** For a venue whose retention period is a second. It is an hour afterwards. */
    void expireAllRecords() {
        long beyond = cluster.venue().presentSequence() + 1;

        AtomicLong references = new AtomicLong();
        try (OperatorClient operator = cluster.venue().operator()) {
            Await.until("records to expire", PATIENCE, () -> {
                Stream.generate(() -> operator.deposit(11, 1, 1, references.incrementAndGet()))
                        .limit(200)
                        .toList()
                        .forEach(Venue::outcome);
                return Await.unless(status("relay-1").number("stream_oldest") > beyond, "they are still kept");
            });
        }
        cluster.venue().request(operator -> operator.setRetention(3_600));
    }

    Sql connect() throws SQLException {
        return Database.of(DatabaseFile.read(DatabaseFile.beside(cluster.clusterFile())))
                .connectToMaintain();
    }
}
