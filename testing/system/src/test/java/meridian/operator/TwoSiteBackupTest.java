package meridian.operator;

import static meridian.operator.TwoSites.EAST;
import static meridian.operator.TwoSites.PATIENCE;
import static meridian.operator.TwoSites.WEST;
import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Path;
import java.util.Map;
import meridian.backup.Names;
import meridian.operator.cluster.Await;
import meridian.operator.cluster.Cluster;
import meridian.platform.NodeConfig;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

@Timeout(900)
class TwoSiteBackupTest {
    @TempDir
    private Path directory;

    @Test
    void aBackupTakesNeitherALaggingSiteNorAnAbandonedOneForTheVenue() throws IOException {
        try (TwoSites sites = TwoSites.small(directory)) {
            sites.link.cut();
            sites.succeed(EAST, "deposit 11 7 USD --reference abandoned");

            Shell.Result lagging = Shell.on(sites.at(WEST).directory(), "backup --to " + directory.resolve("lagging"));

            assertThat(lagging.status()).as(lagging.output()).isOne();
            assertThat(lagging.output()).contains("later records may have been confirmed");

            sites.kill(EAST);
            sites.promote(WEST);
            sites.startUntilReady(EAST);
            long abandoned = takeASnapshotAtEast(sites);
            for (int wire = 1; sites.status("west-relay-1").sequence() <= abandoned; wire++) {
                sites.succeed(WEST, "deposit 11 1 USD --reference wire-" + wire);
            }
            long confirmed = sites.status("west-relay-1").sequence();
            Path place = directory.resolve("backup");

            Shell.succeed(sites.fileThatReachesBoth(), "backup --to " + place);

            String replayed = Shell.on(sites.fileThatReachesBoth(), "hashes --replay --at " + confirmed)
                    .output();
            sites.kill(EAST);
            String hash = BackupScene.found(
                    "with the hash (\\p{XDigit}{16})",
                    sites.succeed(WEST, "restore --verify --from " + place + " --sequence " + confirmed));
            assertThat(Shell.on(sites.at(WEST).directory(), "hashes --replay --at " + confirmed)
                            .output())
                    .contains(hash);
            assertThat(replayed).containsPattern("replayed here\\) +" + hash);
            assertThat(place.resolve(Names.ofSnapshot(abandoned))).doesNotExist();
        }
    }

    private static long takeASnapshotAtEast(TwoSites sites) {
        Cluster east = sites.at(EAST).cluster();
        NodeConfig snapshotter = east.node("east-risk-1");
        long before = east.status(snapshotter).sequence();
        east.action(snapshotter, "snapshot", Map.of());
        Await.until(
                "a snapshot",
                PATIENCE,
                () -> Await.unless(east.status(snapshotter).number("snapshot") > before, "there is none"));
        return east.status(snapshotter).number("snapshot");
    }
}
