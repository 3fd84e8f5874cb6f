package meridian.sequencer;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import meridian.platform.ClusterConfig;
import meridian.platform.NodeConfig;
import meridian.platform.disk.OriginalMark;
import meridian.platform.node.LiveNode;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;

/** A relay that is down has the only copy of acknowledged requests. */
@Timeout(180)
@Tag("slow")
class SilentRelayTest {
    private static final List<String> MEMBERS = List.of("sequencer-1", "sequencer-2", "sequencer-3");
    private static final String LAGGARD = "sequencer-3";

    @TempDir
    Path directory;

    @Test
    void oldDisksWaitForItAndThenAskForItsRecords() throws Exception {
        try (Cluster cluster = Cluster.of(directory, 3)) {
            cluster.trade(100);
            Path first = cluster.copyDisk("sequencer-1");
            Path second = cluster.copyDisk("sequencer-2");
            tradeWithoutTheLaggardAndStopAll(cluster);
            cluster.restoreDisk("sequencer-1", first);
            cluster.restoreDisk("sequencer-2", second);

            cluster.startAll(MEMBERS);

            awaitAllToSay(cluster, ".*every relay to answer.*no answer from relay-1.*");
            try (LiveNode relay = cluster.startRelay("relay-1")) {
                awaitAllToSay(
                        cluster, ".*put-back.*lacks, up to " + relay.admin().sequence() + ",.*");
            }
        }
    }

    /** It is further away than the others, and may be the only one that has not gone back. But it must not keep the venue closed. */
    @Test
    void oneAtTheStandbySiteIsGivenTimeToAnswer() throws Exception {
        try (Cluster cluster = Cluster.withTwoRelays(directory);
                LiveNode near = cluster.startRelay("relay-1");
                LiveNode far = cluster.startRelay("relay-2")) {
            cluster.trade(100);
            cluster.awaitRelay(near);
            far.isolate(true);
            MEMBERS.forEach(cluster::crash);
            ClusterConfig file = cluster.file();
            cluster.useFile(new ClusterConfig(
                    file.name(),
                    "",
                    file.nodes().stream()
                            .map(node -> node.name().equals("relay-2") ? atWest(node) : node)
                            .toList(),
                    file.settings()));
            long startNanos = System.nanoTime();

            cluster.startAll(MEMBERS);

            cluster.leader();
            assertThat(Duration.ofNanos(System.nanoTime() - startNanos)).isGreaterThan(Duration.ofSeconds(3));
        }
    }

    private static NodeConfig atWest(NodeConfig node) {
        return new NodeConfig(
                node.id(),
                node.name(),
                node.roles(),
                node.host(),
                node.adminHost(),
                node.clientHost(),
                node.port(),
                node.directory(),
                node.zone(),
                "west");
    }

    enum Loss {
        WIPED,
        RESTORED,
        POWER_CUT,
        WIPED_WITH_THE_THIRD_MEMBER
    }

    @ParameterizedTest
    @EnumSource
    void copiesWaitForAnOperatorIfItMayHaveForgottenToo(Loss loss) throws Exception {
        try (Cluster cluster = Cluster.of(directory, 3)) {
            stopAllAndMakeTwoLookLikeCopies(cluster);
            Path home = cluster.directory("relay-1");
            switch (loss) {
                case WIPED -> cluster.wipe("relay-1");
                case WIPED_WITH_THE_THIRD_MEMBER -> {
                    cluster.wipe("relay-1");
                    cluster.wipe(LAGGARD);
                }
                case RESTORED -> Files.delete(home.resolve("original"));
                case POWER_CUT ->
                    Files.writeString(
                            home.resolve("live.path"), home.resolve("gone").toString());
            }
            cluster.startRelay("relay-1").close(); // A restart does not settle the doubt.

            try (LiveNode relay = cluster.startRelay("relay-1")) {
                cluster.startAll(MEMBERS);
                awaitAllToSay(cluster, ".*an operator: sequencers .1, 2. are on copies.*");

                cluster.overrideThoseThatSay("are on copies", "");
                cluster.trade(100);
                cluster.awaitRelay(relay);
            }
        }
    }

    @Test
    void copiesGoOnByThemselvesIfItHasForgottenNothing() throws Exception {
        try (Cluster cluster = Cluster.of(directory, 3)) {
            stopAllAndMakeTwoLookLikeCopies(cluster);

            try (LiveNode relay = cluster.startRelay("relay-1")) {
                cluster.startAll(MEMBERS);
                cluster.trade(100);
                cluster.awaitRelay(relay);
                cluster.stopAndCheckStreams();
            }
        }
    }

    private static void stopAllAndMakeTwoLookLikeCopies(Cluster cluster) throws IOException {
        try (LiveNode relay = cluster.startRelay("relay-1")) {
            cluster.trade(100);
            cluster.awaitRelay(relay);
            OriginalMark mark = new OriginalMark(cluster.directory("relay-1"));
            cluster.await("the relay to know that it is whole", () -> !mark.isCopy());
            MEMBERS.forEach(cluster::crash);
        }
        OriginalMark.markAsCopy(cluster.directory("sequencer-1"));
        OriginalMark.markAsCopy(cluster.directory("sequencer-2"));
    }

    @Test
    void anOverrideGivesUpRecordsBehindDamageOnlyIfTheirRelayIsNamed() throws Exception {
        try (Cluster cluster = Cluster.of(directory, 3)) {
            tradeWithoutTheLaggardAndStopAll(cluster);
            cluster.wipe("sequencer-1");
            cluster.wipe("sequencer-2");
            damageTheRelaysFirstBlock(cluster);

            try (LiveNode relay = cluster.startRelay("relay-1")) {
                assertThat(relay.admin().sequence()).isZero();
                cluster.startAll(MEMBERS);
                awaitAllToSay(cluster, ".*have their data.*");

                assertThatThrownBy(() -> cluster.post(LAGGARD, "/admin/override", Map.of("reason", "disks lost")))
                        .hasMessageContainingAll("stream-damaged", "--lost relay-1");
                cluster.overrideThoseThatSay("have their data", "relay-1");
            }
        }
    }

    @Test
    void butNeedNotNameItIfTheBestLogHasThem() throws Exception {
        try (Cluster cluster = Cluster.of(directory, 3)) {
            try (LiveNode relay = cluster.startRelay("relay-1")) {
                cluster.trade(100);
                cluster.awaitRelay(relay);
            }
            cluster.trade(1);
            cluster.awaitAllApplied();
            MEMBERS.forEach(cluster::crash);
            cluster.wipe("sequencer-1");
            cluster.wipe("sequencer-2");
            damageTheRelaysFirstBlock(cluster);

            try (LiveNode relay = cluster.startRelay("relay-1")) {
                cluster.startAll(MEMBERS);
                awaitAllToSay(cluster, ".*have their data.*");

                assertThat(cluster.post("sequencer-1", "/admin/override", Map.of("reason", "disks lost"))
                                .toString())
                        .contains("last_record");
                assertThat(relay.admin().status().get("events").toString()).contains("stream_salvaged");
            }
        }
    }

    private static void damageTheRelaysFirstBlock(Cluster cluster) throws IOException {
        Path home = cluster.directory("relay-1");
        Files.delete(home.resolve("stream-end"));
        RejoinTest.scribbleOn(home.resolve("stream/0000000000000000001.stream"), 30);
    }

    @Test
    void soundDisksGoOnByThemselvesOnceItHasAnswered() throws Exception {
        try (Cluster cluster = Cluster.of(directory, 3)) {
            tradeWithoutTheLaggardAndStopAll(cluster);
            cluster.startAll(MEMBERS);
            awaitAllToSay(cluster, ".*every relay to answer.*");

            try (LiveNode relay = cluster.startRelay("relay-1")) {
                cluster.trade(100);
                cluster.awaitRelay(relay);
                cluster.stopAndCheckStreams();
            }
        }
    }

    @Test
    void anOverrideGoesWithoutItOnlyIfItIsNamed() throws Exception {
        try (Cluster cluster = Cluster.of(directory, 3)) {
            tradeWithoutTheLaggardAndStopAll(cluster);
            cluster.wipe("sequencer-1");
            cluster.wipe("sequencer-2");
            cluster.startAll(MEMBERS);
            awaitAllToSay(cluster, ".*have their data.*");

            for (String member : MEMBERS) {
                assertThatThrownBy(() -> cluster.post(
                                member, "/admin/override", Map.of("reason", "disks lost", "give_up_to", "1000000")))
                        .hasMessageContaining("--lost relay-1");
                assertThat(cluster.directory(member).resolve("overridden")).doesNotExist();
            }

            cluster.overrideThoseThatSay("have their data", "relay-1");
            assertThat(cluster.directory("sequencer-1").resolve("overrides.log"))
                    .content()
                    .contains("without relay-1");
        }
    }

    private static void tradeWithoutTheLaggardAndStopAll(Cluster cluster) {
        try (LiveNode relay = cluster.startRelay("relay-1")) {
            cluster.trade(100);
            cluster.awaitAllApplied();
            cluster.crash(LAGGARD);
            cluster.trade(100);
            cluster.awaitAllApplied();
            cluster.awaitRelay(relay);
            cluster.names().forEach(cluster::crash);
        }
    }

    private static void awaitAllToSay(Cluster cluster, String pattern) {
        cluster.await("all to say " + pattern, () -> {
            assertThat(cluster.leaders()).isEmpty();
            return MEMBERS.stream()
                    .allMatch(member -> cluster.whyNotReady(member).matches(pattern));
        });
    }
}
