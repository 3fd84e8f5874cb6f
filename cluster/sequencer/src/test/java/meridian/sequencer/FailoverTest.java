package meridian.sequencer;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.concurrent.TimeUnit;
import java.util.stream.IntStream;
import meridian.platform.ClusterConfig;
import meridian.platform.NodeConfig;
import meridian.platform.node.LiveNode;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

@Timeout(180)
@Tag("slow")
class FailoverTest {
    @TempDir
    Path directory;

    @Test
    void everyRequestIsNumberedOnceHoweverTheLeaderIsLost() throws Exception {
        try (Cluster cluster = Cluster.of(directory, 3)) {
            cluster.traders().forEach(Trader::keepSending);
            cluster.awaitProgress();

            String crashed = cluster.leader();
            cluster.crash(crashed);
            cluster.awaitProgress();
            cluster.start(crashed);
            cluster.awaitAllReady();

            String cutOff = cluster.leader();
            cluster.isolate(cutOff, true);
            cluster.awaitProgress();
            cluster.isolate(cutOff, false);
            cluster.awaitAllReady();

            String stopped = cluster.leader();
            cluster.stop(stopped);
            cluster.awaitProgress();
            cluster.start(stopped);
            cluster.stopAndCheckStreams();
        }
    }

    @Test
    void theLeadCanBeHandedToANamedMember() throws Exception {
        try (Cluster cluster = Cluster.withSteadyLeader(directory, 3)) {
            cluster.traders().forEach(Trader::keepSending);
            cluster.awaitProgress();
            String successor = cluster.followers().get(1);
            assertThatThrownBy(() -> cluster.post(successor, "/admin/transfer", Map.of()))
                    .hasMessageContaining("not the leader");

            cluster.post(cluster.leader(), "/admin/transfer", Map.of("to", successor));

            assertThat(cluster.leader()).isEqualTo(successor);
            cluster.awaitProgress();
            cluster.stopAndCheckStreams();
        }
    }

    @Test
    void aLeaderThatMostSubmittersCannotReachHandsOver() throws Exception {
        try (Cluster cluster = Cluster.withSteadyLeader(directory, 3)) {
            String unreachable = cluster.leader();
            try (LiveNode gateway = cluster.gatewayCutOffFrom(unreachable)) {
                List<Trader> stranded = List.of(new Trader(gateway, 3), new Trader(gateway, 4), new Trader(gateway, 5));
                stranded.forEach(trader -> trader.send(100));

                cluster.await("their requests", () -> stranded.stream().allMatch(Trader::isAcknowledged));
            }
            // It says so once it has heard its successor, who may have served the traders by then.
            cluster.await(
                    "it to say why",
                    () -> cluster.status(unreachable).get("events").toString().contains("cannot reach it"));
        }
    }

    /** It hears this submitter's first words, and two others all the time. */
    @Test
    void aLeaderThatOneSubmittersBatchesDoNotReachHandsOver() throws Exception {
        try (Cluster cluster = Cluster.withSteadyLeader(directory, 3)) {
            NodeConfig leader = cluster.file().node(cluster.leader()).orElseThrow();
            try (SlowProxy narrow = new SlowProxy(leader.serviceAddress());
                    LiveNode gateway = LiveNode.embedded(behind(narrow, leader, cluster.file()), "gateway-2")) {
                Trader trader = new Trader(gateway, 3);
                cluster.await("a leader", trader::seesALeader);
                narrow.limit(1_000);

                trader.send(5_000);

                cluster.await("its requests", trader::isAcknowledged);
            }
        }
    }

    private static ClusterConfig behind(SlowProxy proxy, NodeConfig hidden, ClusterConfig file) {
        int port = proxy.port() - (hidden.serviceAddress().getPort() - hidden.port());
        NodeConfig moved =
                new NodeConfig(hidden.id(), hidden.name(), hidden.roles(), hidden.host(), port, hidden.directory());
        return file.withNodes(file.nodes().stream()
                .map(node -> node.equals(hidden) ? moved : node)
                .toList());
    }

    @Test
    void aLeaderThatNoDeskReachesHandsOverHoweverManyOthersDo() throws Exception {
        try (Cluster cluster = Cluster.withSteadyLeader(directory, 3);
                LiveNode frontEnd = cluster.cutOff("orders-1", List.of(cluster.leader()))) {
            Trader desk = new Trader(frontEnd, 3);

            desk.send(100);

            cluster.await("its requests", desk::isAcknowledged);
        }
    }

    @Test
    void aSubmitterThatReachesOneSequencerDoesNotPullTheLeadFromMore() throws Exception {
        try (Cluster cluster = Cluster.withSteadyLeader(directory, 3)) {
            String leader = cluster.leader();
            List<String> followers = cluster.followers();
            try (LiveNode most = cluster.cutOff("orders-1", followers.subList(0, 1));
                    LiveNode few = cluster.cutOff("orders-2", List.of(leader, followers.get(1)))) {
                List<Trader> reached = IntStream.range(3, 8)
                        .mapToObj(session -> new Trader(most, session))
                        .toList();
                reached.forEach(trader -> trader.send(10));
                cluster.await("their requests", () -> reached.stream().allMatch(Trader::isAcknowledged));

                IntStream.range(8, 11).forEach(session -> new Trader(few, session).send(10));
                Cluster.pause(3_000);

                // Once the many have gone, a follower's last report of the few is a sound reason to hand over.
                assertThat(cluster.status(leader).get("events").toString()).doesNotContain("cannot reach it");
            }
        }
    }

    @Test
    void aMisledMajorityMovesVenueTimeOnlyAtAnOperatorsWord() throws Exception {
        try (Cluster cluster = Cluster.withSteadyLeader(directory, 3)) {
            String leader = cluster.leader();
            for (String member : cluster.names()) {
                cluster.post(member, "/fault/clock", Map.of("offset_s", "3600"));
            }
            cluster.await(
                    "it to refuse",
                    () -> cluster.status(leader).get("events").toString().contains("accept-time"));
            cluster.await("it to show", () -> cluster.gauge(leader, "clock_error_ms") > 3_500_000);

            cluster.post(cluster.leader(), "/admin/accept-time", Map.of());

            cluster.await(
                    "all to follow",
                    () -> cluster.names().stream()
                            .allMatch(name -> Math.abs(cluster.gauge(name, "clock_error_ms")) < 1_000));
        }
    }

    @Test
    void nothingIsAcknowledgedWithoutAMajority() throws Exception {
        try (Cluster cluster = Cluster.of(directory, 3)) {
            cluster.trade(100);
            List<String> followers = cluster.followers();
            followers.forEach(name -> cluster.isolate(name, true));
            Trader trader = cluster.traders().get(0);

            trader.send(100);
            cluster.await("the trader to be told", () -> !trader.seesALeader());
            assertThat(trader.acknowledged()).isEqualTo(100);

            followers.forEach(name -> cluster.isolate(name, false));
            cluster.stopAndCheckStreams();
            assertThat(trader.acknowledged()).isEqualTo(200);
        }
    }

    @Test
    void aLeaderWhoseClockIsAnHourAheadDoesNotDragVenueTime() throws Exception {
        try (Cluster cluster = Cluster.withSteadyLeader(directory, 3)) {
            String leader = cluster.leader();
            cluster.post(leader, "/fault/clock", Map.of("offset_s", "3600"));
            cluster.await("it to be outvoted", () -> cluster.gauge(leader, "clock_error_ms") > 3_500_000);
            cluster.trade(1_000);
            cluster.crash(cluster.followers().get(0));
            Cluster.pause(700);
            cluster.trade(1_000);

            List<Long> times = cluster.stopAndCheckStreams();

            long aheadNanos = times.get(times.size() - 1) - TimeUnit.MILLISECONDS.toNanos(System.currentTimeMillis());
            assertThat(Math.abs(aheadNanos)).isLessThan(TimeUnit.MINUTES.toNanos(5));
        }
    }

    @Test
    void aCorruptedLeaderStepsAsideAndRebuilds() throws Exception {
        try (Cluster cluster = Cluster.withSteadyLeader(directory, 3)) {
            cluster.traders().forEach(Trader::keepSending);
            cluster.awaitProgress();
            String corrupted = cluster.leader();

            cluster.post(corrupted, "/fault/corrupt", Map.of());

            cluster.await("it to notice", () -> cluster.gauge(corrupted, "rebuilds") > 0);
            cluster.await("another leader", () -> !cluster.leader().equals(corrupted));
            cluster.awaitProgress();
            cluster.stopAndCheckStreams();
        }
    }

    @Test
    void twoMembersThatDisagreeWithNobodyToDecideBothReplay() throws Exception {
        try (Cluster cluster = Cluster.of(directory, 3)) {
            cluster.trade(1_000);
            cluster.crash(cluster.followers().get(0));
            String corrupted = cluster.followers().get(0);

            cluster.post(corrupted, "/fault/corrupt", Map.of());
            cluster.trade(1_000);

            cluster.await("it to replay", () -> cluster.gauge(corrupted, "rebuilds") > 0);
            cluster.await(
                    "it to own up",
                    () -> cluster.status(corrupted).get("fences").toString().contains("replay"));
            cluster.stopAndCheckStreams();
        }
    }

    @Test
    void oneSequencerAloneIsAGroupToo() throws Exception {
        try (Cluster cluster = Cluster.of(directory, 1)) {
            cluster.trade(1_000);
            cluster.crash("sequencer-1");
            cluster.start("sequencer-1");
            cluster.trade(1_000);
            cluster.stopAndCheckStreams();
        }
    }
}
