package meridian.operator;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.Stream;
import meridian.backup.place.Place;
import meridian.operator.cluster.Await;
import meridian.operator.cluster.NodeStatus;
import meridian.platform.NodeRole;
import meridian.platform.config.ClusterLayout;
import meridian.platform.disk.OriginalMark;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;

/** The sequencer and the relay go back to snapshots of their disks, which look as they would after a power cut. Somebody else knows better. */
@Timeout(600)
class OldDisksTest extends BackupScene {
    private static final List<String> KEEPERS = List.of("sequencer-1", "relay-1");

    private String replica;

    @BeforeEach
    void openTheVenueAndTakeSnapshotsOfItsDisks() throws IOException {
        create(new ClusterLayout(home.resolve("cluster"))
                .nodes(NodeRole.SEQUENCER, 1)
                .nodes(NodeRole.RELAY, 1)
                .nodes(Set.of(NodeRole.MATCHING, NodeRole.GATEWAY, NodeRole.RISK, NodeRole.SNAPSHOTTER), 1)
                .nodes("frontend", Set.of(NodeRole.ORDERS, NodeRole.QUERIES), 1));
        form();
        replica = cluster.config().nodes(NodeRole.MATCHING).get(0).name();
        for (String name : KEEPERS) {
            cluster.process(name).stop();
            copy(directoryOf(name), home.resolve(name));
        }
        KEEPERS.forEach(cluster::start);
        cluster.awaitReady(PATIENCE);
        deposit(10);
    }

    @Test
    void aReplicaKeepsTheVenueClosedUntilAnOperatorGivesTheRecordsUp() throws IOException {
        goBack();
        awaitWords(replica + " has seen records up to");
        cluster.process(replica).kill();
        String override = "override sequencer-1 --reason drill --accept-data-loss";

        String refusal = refusal(cluster.directory(), override);
        succeed(override + " --give-up-to " + found("--give-up-to (\\d+)", refusal));

        assertThat(refusal).contains("No relay holds them").doesNotContain("put-back");
        cluster.process("frontend-1").kill();
        List.of(replica, "frontend-1").forEach(cluster::start);
        cluster.awaitReady(PATIENCE);
        assertThat(refusal(cluster.directory(), "resume --all")).contains("confirm-access");
    }

    @Test
    void soDoesTheSnapshotOfOneThatHasRestarted() throws IOException {
        succeed("snapshot");
        KEEPERS.forEach(name -> cluster.process(name).kill());
        cluster.process(replica).kill();
        cluster.start(replica);
        Await.until(replica, PATIENCE, () -> Await.unless(status(replica).answered(), "it is starting"));

        goBack();

        awaitWords(replica + " has seen records up to");
    }

    @Test
    void andTheBackup() throws IOException {
        Path backup = home.resolve("backup");
        launch(Map.of(), "backup --continuous --every 1 --to " + backup + " -c " + cluster.directory());
        awaitBackupOfAll(Place.named(backup.toString(), Map.of()));
        cluster.process(replica).kill();

        goBack();

        awaitWords("a backup has seen records up to");
    }

    @Test
    void aReplicaThatStartsAfterTheElectionClosesTheBooks() throws IOException {
        succeed("snapshot");
        List<String> late = List.of(replica, "frontend-1");
        late.forEach(name -> cluster.process(name).kill());
        goBack();
        cluster.cluster().awaitLeader(PATIENCE);

        late.forEach(cluster::start);

        Await.until(
                "the loss to be found",
                PATIENCE,
                () -> Await.unless(
                        status("sequencer-1").json().path("events").toString().contains("loss_found"), "it is not"));
        cluster.cluster()
                .awaitReady(
                        cluster.config().nodes(),
                        PATIENCE,
                        () -> late.stream()
                                .filter(name -> !cluster.process(name).isAlive())
                                .forEach(cluster::start));
        assertThat(refusal(cluster.directory(), "resume --all")).contains("confirm-access");
    }

    private void goBack() throws IOException {
        KEEPERS.forEach(name -> cluster.process(name).stop());
        for (String name : KEEPERS) {
            cluster.wipe(name);
            copy(home.resolve(name), directoryOf(name));
            new OriginalMark(directoryOf(name)).renew();
        }
        KEEPERS.forEach(cluster::start);
    }

    private void awaitWords(String words) {
        Await.until("the sequencer", PATIENCE, () -> {
            NodeStatus sequencer = status("sequencer-1");
            assertThat(cluster.cluster().leader()).as("a leader").isEmpty();
            String why = sequencer.whyNotReady().orElse("it is ready");
            return Await.unless(why.contains("waiting for an operator") && why.contains(words), why);
        });
    }

    private Path directoryOf(String name) {
        return cluster.cluster().node(name).directory();
    }

    private static void copy(Path from, Path to) throws IOException {
        try (Stream<Path> paths = Files.walk(from)) {
            for (Path path : paths.toList()) {
                Files.copy(path, to.resolve(from.relativize(path).toString()));
            }
        }
    }
}
