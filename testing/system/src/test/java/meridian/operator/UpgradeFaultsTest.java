package meridian.operator;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import java.util.Set;
import java.util.concurrent.TimeUnit;
import meridian.operator.cluster.NodeStatus;
import meridian.operator.local.Distribution;
import meridian.operator.local.Jvm;
import meridian.operator.local.Launch;
import meridian.operator.local.Layout;
import meridian.operator.local.LocalCluster;
import meridian.platform.Setting;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.condition.EnabledIfSystemProperty;
import org.junit.jupiter.api.io.TempDir;

/** The row of {@link CommandFaultsTest} whose steps are processes. It runs only with {@code -Dmeridian.table}. */
@EnabledIfSystemProperty(named = "meridian.table", matches = "\\.\\*|upgrade.*")
@Timeout(1_800)
class UpgradeFaultsTest {
    private static final String VICTIM = "matching-2";
    private static final Launch DETACHED =
            new Launch(Distribution.previous(), List.of("-XX:TieredStopAtLevel=1"), false, true);

    @TempDir
    private Path directory;

    @BeforeEach
    void openTheVenue() {
        LocalCluster cluster = LocalCluster.create(
                Layout.COMPACT.withTwoFrontEnds(directory).set(Setting.WARM_UP_MS, 0), node -> DETACHED);
        cluster.form(Set.of());
        cluster.awaitReady(HistoryScene.PATIENCE);
    }

    @AfterEach
    void stopEverything() {
        cluster().stop();
    }

    @Test
    void killedAtEverLaterMoments() throws Exception {
        int kills = 0;
        for (Process upgrade = start(); !upgrade.waitFor(500 + 70L * kills, TimeUnit.MILLISECONDS); upgrade = start()) {
            kills++;
            upgrade.destroyForcibly().waitFor();
        }
        System.out.println("upgrade was killed " + kills + " times");

        assertThat(kills).isPositive();
        expectARepeatToFinish();
    }

    @Test
    void givenTwiceAtOnce() throws Exception {
        Process other = start();

        assertThat(List.of(start().waitFor(), other.waitFor())).contains(0);
        expectARepeatToFinish();
    }

    @Test
    void withANodeDown() {
        cluster().process(VICTIM).kill();

        expectARepeatToFinish();
    }

    @Test
    void withANodeFrozen() {
        cluster().process(VICTIM).pause();

        expectARepeatToFinish();
    }

    private void expectARepeatToFinish() {
        assertThat(Shell.succeed(directory, "upgrade")).contains("Every node runs build");
        LocalCluster cluster = cluster();
        cluster.awaitReady(HistoryScene.PATIENCE);
        for (NodeStatus node : cluster.cluster().statuses(cluster.config().nodes())) {
            assertThat(node.text("build"))
                    .as(node.name())
                    .isEqualTo(Distribution.current().buildId());
            assertThat(cluster.process(node.name()).handle().map(ProcessHandle::pid))
                    .contains(node.number("pid"));
        }
        Shell.succeed(directory, "drain matching-1");
    }

    /** Read afresh, since other processes start the nodes. */
    private LocalCluster cluster() {
        return LocalCluster.attach(directory, node -> DETACHED);
    }

    private Process start() throws IOException {
        return Jvm.process(
                        Distribution.current(),
                        DETACHED.jvmFlags(),
                        Main.class,
                        List.of("upgrade", "--cluster=" + directory))
                .redirectErrorStream(true)
                .redirectOutput(ProcessBuilder.Redirect.DISCARD)
                .start();
    }
}
