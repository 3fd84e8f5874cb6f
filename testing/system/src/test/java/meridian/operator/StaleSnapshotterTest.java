package meridian.operator;

import java.io.IOException;
import java.nio.file.Files;
import java.util.Map;
import java.util.Set;
import meridian.platform.NodeRole;
import meridian.platform.Setting;
import meridian.platform.config.ClusterLayout;
import meridian.platform.config.FreePorts;
import org.junit.jupiter.api.Test;

class StaleSnapshotterTest extends BackupScene {
    private static final String FILES_AGE = "meridian_backup_files_age_seconds";
    private static final String SNAPSHOTTER = "snapshotter-1";

    @Test
    void aBackupsFilesAgeWhileTheOnlySnapshotterAnswersButStandsStill() throws IOException {
        create(new ClusterLayout(home.resolve("cluster"))
                .set(Setting.SNAPSHOT_EVERY_S, 1)
                .nodes(NodeRole.SEQUENCER, 1)
                .nodes(NodeRole.RELAY, 2)
                .nodes(NodeRole.MATCHING, 1)
                .nodes(NodeRole.SNAPSHOTTER, 1));
        cluster.form(Set.of());
        cluster.awaitReady(PATIENCE);
        hideTheFirstRelayFromTheSnapshotter();
        launch(
                Map.of(),
                "backup --continuous --every 1 --metrics 127.0.0.1:" + metricsPort + " --to " + home.resolve("backup")
                        + " -c " + cluster.directory());
        awaitAge(FILES_AGE, Double::isFinite);

        cluster.process("relay-2").kill();

        awaitAge(FILES_AGE, seconds -> seconds >= 18); // Files are looked for every ten seconds.
        awaitAge("meridian_backup_age_seconds", seconds -> seconds < 18);
    }

    private void hideTheFirstRelayFromTheSnapshotter() throws IOException {
        cluster.process(SNAPSHOTTER).stop();
        String whole = Files.readString(cluster.clusterFile());
        String port = "port = " + cluster.cluster().node("relay-1").port() + "\n";
        Files.writeString(
                cluster.clusterFile(),
                whole.replace(port, "port = " + FreePorts.next() + "\n").replace("relay-1", "relay-3"));
        cluster.start(SNAPSHOTTER);
        cluster.awaitReady(PATIENCE);
        Files.writeString(cluster.clusterFile(), whole);
    }
}
