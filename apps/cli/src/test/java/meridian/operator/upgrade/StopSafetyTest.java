package meridian.operator.upgrade;

import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.node.JsonNodeFactory;
import com.fasterxml.jackson.databind.node.MissingNode;
import com.fasterxml.jackson.databind.node.ObjectNode;
import java.nio.file.Path;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.Stream;
import meridian.core.Core;
import meridian.operator.cluster.NodeStatus;
import meridian.operator.local.Layout;
import meridian.platform.ClusterConfig;
import meridian.platform.NodeConfig;
import meridian.platform.NodeRole;
import meridian.platform.config.ClusterFile;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** On the three-machine cluster that ships in deploy/. */
class StopSafetyTest {
    private ClusterConfig cluster = ClusterFile.read(Path.of("../../deploy/cluster.toml"));
    private final Map<String, NodeStatus> statuses = new LinkedHashMap<>();

    @BeforeEach
    void everyNodeIsReady() {
        for (NodeConfig node : cluster.nodes()) {
            ObjectNode json = JsonNodeFactory.instance.objectNode().put("ready", true);
            json.put("free_places", 20_000);
            if (node.isReplica()) {
                var witnesses = json.put("certified", 100).putArray("witnesses");
                cluster.nodes(NodeRole.MATCHING).forEach(witness -> witnesses.add(witness.id()));
            }
            statuses.put(node.name(), new NodeStatus(node, json));
        }
    }

    @Test
    void aHealthyClusterCanDoWithoutAnyOneNode() {
        assertThat(statuses.keySet())
                .allSatisfy(name -> assertThat(verdict(name)).isEqualTo("may stop"));
    }

    @Test
    void aWitnessStaysUntilTheOneThatHasJustComeBackIsLevelWithIt() {
        List<String> witnesses =
                cluster.nodes(NodeRole.MATCHING).stream().map(NodeConfig::name).toList();
        witnesses.forEach(name -> json(name).put("head", 1_000_000).put("sequence", 950_000));
        json(witnesses.get(0)).put("sequence", 860_000);

        assertThat(verdict(witnesses.get(1)))
                .isEqualTo("orders would wait for " + witnesses.get(0) + ", which is 140000 records behind");
        assertThat(verdict(witnesses.get(0))).isEqualTo("may stop");
        assertThat(verdict("orders-b")).isEqualTo("may stop");

        json(witnesses.get(0)).put("sequence", 945_000);
        assertThat(verdict(witnesses.get(1))).isEqualTo("may stop");
    }

    @Test
    void theLeaderAndABusyFrontEndMustBeDrained() {
        json("sequencer-a")
                .put("leader", 1)
                .putArray("members")
                .add("sequencer-a")
                .add("sequencer-b")
                .add("sequencer-c");
        json("orders-b").put("sessions", 12);
        assertThat(verdict("sequencer-a")).contains("it is the leader");
        assertThat(verdict("orders-b")).contains("it has 12 sessions");
    }

    @Test
    void aFrontEndStaysWhileTheOthersHaveNoRoomForItsSessions() {
        cluster.nodes(NodeRole.ORDERS).forEach(node -> json(node.name()).put("free_places", 0));
        json("orders-b").put("sessions", 12).put("free_places", 100);
        json("orders-c").put("free_places", 11);
        assertThat(verdict("orders-b"))
                .isEqualTo("the other front ends have places for 11 of the 12 sessions that must move");

        json("orders-c").put("free_places", 12);
        assertThat(verdict("orders-b")).contains("drain it first");

        json("orders-a").put("ready", false).put("sessions", 1);
        assertThat(verdict("orders-b")).contains("12 of the 13 sessions");
    }

    @Test
    void aQuorumIsNeverBroken() {
        json("sequencer-b").put("ready", false).putArray("not_ready").add("rejoining");
        takeDown("matching-c");
        assertThat(verdict("sequencer-a")).isEqualTo("only 1 of 3 sequencers would be ready; sequencer-b: rejoining");
        assertThat(verdict("matching-a"))
                .isEqualTo("only 1 of 3 witnesses would be ready; matching-c: does not answer");
        assertThat(verdict("sequencer-b")).isEqualTo("may stop");
        assertThat(verdict("matching-c")).isEqualTo("may stop");
    }

    @Test
    void theLastOfARoleStays() {
        takeDown("risk-b");
        takeDown("feeds-c");

        assertThat(verdict("risk-a")).startsWith("no risk would be ready");
        assertThat(verdict("feeds-b")).startsWith("no feeds would be ready");
    }

    @Test
    void aReplicaStaysUntilAnotherHoldsASnapshotToStartFrom() {
        json("relay-b1").put("stream_oldest", 51);
        json("matching-a").put("sequence", 100).put("snapshot_held", 80);
        json("matching-b").put("sequence", 100).put("snapshot_held", 49);

        assertThat(verdict("matching-a")).startsWith("no other replica holds a snapshot");
        assertThat(verdict("matching-b")).isEqualTo("may stop");

        json("matching-b").put("snapshot_held", 50);
        assertThat(verdict("matching-a")).isEqualTo("may stop");
    }

    @Test
    void aReleaseThatLacksTheRulesInUseStopsNoReplica() {
        json("risk-a").put("certified", 101).put("rules_in_use", Core.newestRules() + 1);

        assertThat(verdict("risk-b")).contains("which this release lacks");
        assertThat(verdict("feeds-b")).isEqualTo("may stop");
    }

    @Test
    void aReplicaStaysUntilEveryFrontEndHasAnother() {
        json("orders-c").putArray("depends_on").add("matching-a");

        assertThat(verdict("matching-a")).isEqualTo("orders-c is served by matching-a alone");
        assertThat(verdict("matching-b")).isEqualTo("may stop");
    }

    @Test
    void aMachinesLastRelayCountsForAllItsReplicas() {
        takeDown("matching-b");
        assertThat(verdict("relay-a1")).isEqualTo("may stop");
        takeDown("relay-a2");
        assertThat(verdict("relay-a1")).startsWith("only 1 of 3 witnesses would be ready");
    }

    @Test
    void onlySparesStopAlongsideAReplica() {
        cluster = Layout.SPREAD
                .in(Path.of("unused"))
                .nodes("publisher", Set.of(NodeRole.MATCHING, NodeRole.GATEWAY), 1)
                .basePort(1_000)
                .build();
        statuses.clear();
        everyNodeIsReady();
        int witness = cluster.nodes(NodeRole.MATCHING).get(1).id();
        statuses.keySet().forEach(name -> json(name).putArray("witnesses").add(witness));
        String[] waiting = {
            "dropcopy-1", "dropcopy-2", "matching-1", "matching-2", "matching-3", "publisher-1", "gateway-1"
        };

        assertThat(nextToStop(5, waiting)).containsExactly("dropcopy-1", "matching-1", "matching-3");
        assertThat(nextToStop(1, waiting)).containsExactly("dropcopy-1", "matching-1");
        assertThat(nextToStop(5, "relay-1", "matching-1")).containsExactly("relay-1");
        statuses.keySet().forEach(this::takeDown);
        assertThat(nextToStop(5, waiting)).containsExactly("dropcopy-1");
    }

    @Test
    void noSequencerMayStopWhileTheMembersAreBeingChanged() {
        json("sequencer-a").put("members_changing", 1);

        assertThat(verdict("sequencer-b")).contains("being changed");
        assertThat(verdict("orders-b")).isEqualTo("may stop");
    }

    @Test
    void aWitnessThatIsNotInTheClusterFileStillHasItsVote() {
        cluster.replicas()
                .forEach(replica -> json(replica.name()).withArray("witnesses").add(999));

        assertThat(verdict(cluster.nodes(NodeRole.MATCHING).get(0).name()))
                .isEqualTo("only 2 of 4 witnesses would be ready; the cluster file lacks 1 of them");
    }

    @Test
    void aSequencerStaysWhileAnotherIsShortOfDisk() {
        json("sequencer-c").put("disk_level", 1);

        assertThat(verdict("sequencer-b")).contains("sequencer-c", "short of disk");
        assertThat(verdict("sequencer-c")).isEqualTo("may stop");
        assertThat(verdict("orders-b")).isEqualTo("may stop");

        json("sequencer-a").put("disk_level", 1);
        assertThat(verdict("sequencer-c")).as("to be given a larger disk").isEqualTo("may stop");
    }

    @Test
    void theRoomOfARelayThatHasBeenDrainedDoesNotCount() {
        List<String> relays =
                cluster.nodes(NodeRole.RELAY).stream().map(NodeConfig::name).toList();
        relays.subList(0, relays.size() / 2 - 1).forEach(name -> json(name).put("disk_level", 2));
        json(relays.get(relays.size() / 2 - 1)).put("ready", false);

        assertThat(verdict(relays.get(relays.size() - 1))).contains("short of disk");
    }

    @Test
    void andARelayWhileHalfOfThemAre() {
        List<NodeConfig> relays = cluster.nodes(NodeRole.RELAY);
        String last = relays.get(relays.size() - 1).name();
        for (NodeConfig relay : relays.subList(0, relays.size() / 2)) {
            assertThat(verdict(last)).isEqualTo("may stop");
            json(relay.name()).put("disk_level", 2);
        }

        assertThat(verdict(last)).contains(relays.get(0).name(), "short of disk");
    }

    @Test
    void andSoHasASequencer() {
        var members = json("sequencer-a").put("leader", 1).putArray("members");
        Stream.of("a", "b", "c", "d", "e").forEach(machine -> members.add("sequencer-" + machine));

        assertThat(verdict("sequencer-b"))
                .isEqualTo("only 2 of 5 sequencers would be ready; the cluster file lacks 2 of them");
    }

    @Test
    void aSequencerStaysWhileTheOtherTwoCannotReachEachOther() {
        json("sequencer-b").putArray("out_of_reach").add("sequencer-c");
        json("sequencer-c").putArray("out_of_reach").add("sequencer-b");

        assertThat(verdict("sequencer-a")).contains("could elect no leader", "sequencer-b cannot reach sequencer-c");
        assertThat(verdict("sequencer-b")).isEqualTo("may stop");
    }

    @Test
    void theLastRelayThatALossBoundCanUseStays() {
        var members = json("sequencer-a").put("leader", 1).putArray("members");
        Stream.of("a", "b", "c").forEach(machine -> members.add("sequencer-" + machine));
        for (String site : List.of("west", "north")) {
            NodeConfig relay = new NodeConfig(
                    900, site + "-relay", Set.of(NodeRole.RELAY), site, site, site, 1, Path.of(site), "", site);
            statuses.put(relay.name(), new NodeStatus(relay, json("sequencer-b").deepCopy()));
        }
        assertThat(verdict("north-relay")).isEqualTo("may stop");

        takeDown("west-relay");

        assertThat(verdict("north-relay")).contains("max_loss_ms needs a relay", "west-relay: does not answer");
    }

    private Stream<String> nextToStop(int mostSpares, String... waiting) {
        List<NodeConfig> nodes =
                Stream.of(waiting).map(name -> statuses.get(name).node()).toList();
        return new StopSafety(List.copyOf(statuses.values()))
                .nextToStop(nodes, mostSpares).stream().map(NodeConfig::name);
    }

    private ObjectNode json(String name) {
        return (ObjectNode) statuses.get(name).json();
    }

    private void takeDown(String name) {
        statuses.put(name, new NodeStatus(statuses.get(name).node(), MissingNode.getInstance()));
    }

    private String verdict(String name) {
        return new StopSafety(List.copyOf(statuses.values()))
                .whyNotReadyToStop(statuses.get(name).node())
                .orElse("may stop");
    }
}
