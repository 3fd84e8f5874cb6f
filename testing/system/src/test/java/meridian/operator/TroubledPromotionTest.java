package meridian.operator;

import static meridian.operator.TwoSites.EAST;
import static meridian.operator.TwoSites.PATIENCE;
import static meridian.operator.TwoSites.WEST;
import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.io.PrintWriter;
import java.io.StringWriter;
import java.io.Writer;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.stream.Stream;
import meridian.operator.cluster.Await;
import meridian.operator.cluster.Cluster;
import meridian.operator.local.Distribution;
import meridian.operator.local.LocalCluster;
import meridian.operator.upgrade.Maintenance;
import meridian.operator.upgrade.RollingUpgrade;
import meridian.platform.NodeConfig;
import meridian.platform.config.ClusterFile;
import meridian.platform.config.FreePorts;
import meridian.sequencer.standby.Promotion;
import org.agrona.CloseHelper;
import org.assertj.core.api.SoftAssertions;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.CleanupMode;
import org.junit.jupiter.api.io.TempDir;

@Timeout(900)
class TroubledPromotionTest {
    private TwoSites sites;

    @BeforeEach
    void openBothSites(@TempDir(cleanup = CleanupMode.ON_SUCCESS) Path directory) throws IOException {
        sites = TwoSites.small(directory);
    }

    @AfterEach
    void stopEverything() {
        CloseHelper.close(sites);
    }

    @Test
    void aSiteThatHasTheLeadButNotTheWitnessesTakesOverAndLosesNothing() {
        sites.succeed(EAST, "members --set west-sequencer-1,west-sequencer-2,west-sequencer-3");
        sites.startUntilReady(WEST);
        sites.succeed(WEST, "deposit 11 5 USD --reference before");
        sites.kill(EAST);

        assertThat(sites.promote(WEST)).contains("west is the venue, in timeline");

        sites.startUntilReady(WEST);
        sites.succeed(WEST, "reference before");
        sites.succeed(WEST, "deposit 11 5 USD --reference after");
    }

    @Test
    void aSequencerThatSleptThroughAMoveTakesPartInAPromotion() {
        String sleeper = sites.status("east-sequencer-1").leads() ? "east-sequencer-2" : "east-sequencer-1";
        sites.at(EAST).process(sleeper).kill();
        sites.startUntilReady(WEST);
        sites.succeed(WEST, "move west");
        sites.startUntilReady(EAST);
        sites.kill(WEST);
        sites.at(EAST).process("east-sequencer-3").kill();

        assertThat(sites.promote(EAST)).contains("east is the venue, in timeline");
    }

    @Test
    void aSequencerThatMissedThePromotionTakesNoCheckpointFromTheOldSite() throws IOException {
        assertThat(Shell.on(sites.at(WEST).directory(), "status").output())
                .containsPattern("west-sequencer-1 +(not )?ready +0 +\\w{8} +sequencer +stands by");
        sites.at(WEST).process("west-sequencer-1").kill();
        sites.kill(EAST);
        sites.promote(WEST);
        Path eastsFile = sites.at(EAST).clusterFile();
        for (String promoted : List.of("west-sequencer-2", "west-sequencer-3")) {
            String port = "port = " + sites.at(EAST).cluster().node(promoted).port() + "\n";
            Files.writeString(
                    eastsFile,
                    Files.readString(eastsFile)
                            .replaceFirst("(?s)(" + promoted + ".*?)" + port, "$1port = " + FreePorts.next() + "\n"));
        }
        for (String unaware : List.of("east-sequencer-1", "east-sequencer-2", "east-sequencer-3")) {
            sites.at(EAST).start(unaware);
            Await.until(
                    unaware, PATIENCE, () -> Await.unless(sites.status(unaware).sequence() > 0, "it is starting"));
        }

        sites.startUntilReady(WEST);

        assertThat(sites.status("west-sequencer-1").text("timeline"))
                .isEqualTo(sites.status("west-sequencer-2").text("timeline"));
        assertThat(sites.at(WEST).process("west-sequencer-1").log()).content().doesNotContain("stood in term 1:");
    }

    @Test
    void eachCommandOfAMoveAndAPromotionDoesItsWholeJob() throws IOException {
        LocalCluster west = sites.at(WEST);
        Path shorter = west.directory().resolve("shorter.toml");
        ClusterFile.write(west.config(), shorter);
        String witness = "id = " + west.cluster().node("east-matching-3").id() + "\n";
        Files.writeString(shorter, Files.readString(shorter).replace(witness, "id = 99\n"));
        SoftAssertions all = new SoftAssertions();

        sites.at(EAST).process("east-risk-1").kill();
        all.assertThatThrownBy(() -> new Maintenance(west.cluster(), Duration.ofSeconds(5)).takeSnapshot())
                .isInstanceOf(OperatorException.class);
        sites.startUntilReady(EAST);
        sites.startUntilReady(WEST);

        sites.succeed(WEST, "open-session 70 --kind operator --roles markets");
        repeatUntilItSays("NotPermitted", shorter, "move west --as 70");
        all.assertThat(sites.succeed(WEST, "members")).doesNotContain(WEST);

        repeatUntilItSays("west is the venue", shorter, "move west");
        all.assertThat(sites.succeed(WEST, "witness")).doesNotContain(EAST);

        sites.startUntilReady(EAST);
        sites.at(EAST).process("east-sequencer-3").kill();
        all.assertThat(new RollingUpgrade(sites.at(EAST), Distribution.current(), line -> {}).run())
                .isPositive();

        sites.startUntilReady(EAST);
        sites.kill(WEST);
        String[] words = {
            "promote",
            EAST,
            "--reason=drill",
            "--old-site-is-stopped",
            "--cluster=" + sites.at(EAST).directory()
        };
        List<Long> promotedAtThatLine = new ArrayList<>();
        Writer watcher = new StringWriter() {
            @Override
            public void flush() {
                if (promotedAtThatLine.isEmpty() && toString().contains("stands")) {
                    long last = Long.parseLong(BackupScene.found("up to (\\d+) stands", toString()));
                    promotedAtThatLine.add(Stream.of(1, 2, 3)
                            .filter(n -> sites.status("east-sequencer-" + n).sequence() > last)
                            .count());
                }
            }
        };
        all.assertThat(Main.commandLine(words).setOut(new PrintWriter(watcher)).execute(words))
                .isZero();
        all.assertThat(promotedAtThatLine.get(0))
                .as("sequencers that have a committed record of the new timeline")
                .isPositive();
        all.assertAll();
    }

    /** A move stops when a node is not ready, as happens for a moment on full processors. */
    private static void repeatUntilItSays(String words, Path cluster, String command) {
        Await.until(
                words,
                PATIENCE,
                () -> Optional.of(Shell.on(cluster, command).output()).filter(said -> !said.contains(words)));
    }

    @Test
    void aPromotionThatHasLostIsGivenUpAndTheCommandRepeatsTheWinnersNumber() {
        sites.kill(EAST);
        Cluster cluster = sites.at(WEST).cluster();
        NodeConfig alone = cluster.node("west-sequencer-3");
        Await.until(
                "the lead to lapse",
                PATIENCE,
                () -> Await.unless(
                        cluster.status(alone).whyNotReady().orElse("").contains("hears no leader"), "it has not"));
        var plan = cluster.action(alone, "plan-promotion", Map.of()).path("promotion");
        Map<String, String> rival = new HashMap<>(
                Promotion.of(name -> plan.path(name).asText()).renamed().fields());
        rival.put("reason", "another operator");
        cluster.action(alone, "promote", rival);
        Await.until(
                "its checkpoint",
                PATIENCE,
                () -> Await.unless(cluster.status(alone).number("raft_applied") > 0, "it has none"));
        sites.at(WEST).process(alone.name()).kill();

        String stands = BackupScene.found("(Every record up to \\d+ stands)", sites.promote(WEST));

        sites.startUntilReady(WEST);
        assertThat(sites.promote(WEST)).contains("is the venue already", stands, "cancel-only");
    }
}
