package meridian.operator;

import static meridian.operator.TwoSites.EAST;
import static meridian.operator.TwoSites.PATIENCE;
import static meridian.operator.TwoSites.WEST;
import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import meridian.operator.local.Distribution;
import meridian.operator.local.LocalCluster;
import meridian.platform.NodeConfig;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.CleanupMode;
import org.junit.jupiter.api.io.TempDir;

@Timeout(600)
class StandbyRollbackTest {
    @Test
    void aStandbyThatMissedARollbackStartsFromTheMainSitesSnapshot(
            @TempDir(cleanup = CleanupMode.ON_SUCCESS) Path directory) throws IOException {
        try (TwoSites sites = TwoSites.small(directory)) {
            LocalCluster west = sites.at(WEST);
            List<NodeConfig> replicas = west.config().site(WEST).replicas();
            replicas.forEach(replica -> west.process(replica.name()).stop());
            sites.succeed(EAST, "rollback");
            sites.succeed(EAST, "snapshot");

            replicas.forEach(replica -> west.start(replica.name(), Distribution.previous()));

            west.cluster()
                    .awaitReady(
                            replicas,
                            PATIENCE,
                            () -> assertThat(replicas)
                                    .allMatch(
                                            replica ->
                                                    west.process(replica.name()).isAlive(),
                                            "runs"));
        }
    }
}
