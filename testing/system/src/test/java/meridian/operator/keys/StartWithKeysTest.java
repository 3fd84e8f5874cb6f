package meridian.operator.keys;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.Set;
import meridian.operator.local.Launch;
import meridian.operator.local.LocalCluster;
import meridian.platform.NodeRole;
import meridian.platform.Setting;
import meridian.platform.config.ClusterLayout;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import org.junitpioneer.jupiter.ExpectedToFail;

/** It counts processor time, which does not depend on what else the machine is doing. */
@Timeout(240)
class StartWithKeysTest {
    private static final Duration PATIENCE = Duration.ofSeconds(90);
    private static final Duration PROMISED = Duration.ofSeconds(2);
    private static final String FRONT_END = "frontend-1";

    @TempDir
    Path directory;

    @Test
    @ExpectedToFail(
            value = "P20: a front end loads and interprets too much code before it takes a login",
            withExceptions = AssertionError.class)
    void aFrontEndIsReadyInTimeOnHalfAProcessor() {
        try (LocalCluster cluster = LocalCluster.create(layout(), node -> Launch.supervised())) {
            cluster.form(Set.of(FRONT_END));
            cluster.awaitReady(PATIENCE);
            cluster.start(FRONT_END);
            cluster.awaitReady(PATIENCE);

            ProcessHandle process = cluster.process(FRONT_END).handle().orElseThrow();
            assertThat(process.info().totalCpuDuration().orElseThrow()).isLessThan(PROMISED.dividedBy(2));
        }
    }

    /** Together they took over half a second of each start, and a library can bring either back unnoticed. */
    @Test
    void itNeitherStartsBouncyCastleNorStretchesAPassword() throws IOException {
        Path loaded = directory.resolve("classes");
        Launch logged = Launch.supervised().withFlags("-Xlog:class+load:file=" + loaded);
        try (LocalCluster cluster =
                LocalCluster.create(layout(), node -> node.isFrontEnd() ? logged : Launch.supervised())) {
            cluster.form(Set.of());
            cluster.awaitReady(PATIENCE);
        }

        assertThat(Files.readAllLines(loaded))
                .anyMatch(line -> line.contains("meridian.platform.net.KeyRing"))
                .noneMatch(line -> line.contains("org.bouncycastle") || line.contains("PBKDF2KeyImpl"));
    }

    private ClusterLayout layout() {
        return new ClusterLayout(directory.resolve("venue"))
                .nodes(NodeRole.SEQUENCER, 1)
                .nodes(NodeRole.RELAY, 1)
                .nodes(Set.of(NodeRole.MATCHING, NodeRole.GATEWAY), 1)
                .nodes("frontend", Set.of(NodeRole.ORDERS), 1)
                .set(Setting.GATEWAY_DESKS, 1)
                .set(Setting.WARM_UP_MS, 0)
                .withKeys();
    }
}
