package meridian.sequencer;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import meridian.platform.node.LiveNode;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

/** A relay that is down has the only copy of acknowledged requests. */
@Timeout(180)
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
