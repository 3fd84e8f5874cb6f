package meridian.operator.recovery;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.fasterxml.jackson.databind.ObjectMapper;
import com.fasterxml.jackson.databind.node.MissingNode;
import com.fasterxml.jackson.databind.node.ObjectNode;
import java.nio.file.Path;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import meridian.operator.cluster.NodeStatus;
import meridian.platform.ClusterConfig;
import meridian.platform.NodeRole;
import meridian.platform.config.ClusterLayout;
import meridian.sequencer.consensus.Evidence;
import meridian.sequencer.standby.Promotion;
import meridian.sequencer.standby.PromotionPlan;
import org.junit.jupiter.api.Test;

class PlannerTest {
    private static final ObjectMapper JSON = new ObjectMapper();
    private static final String WAITS = "waiting for an operator: only sequencers [3] have their data";

    private static final PromotionPlan PROMOTION = new PromotionPlan(
            new Promotion(0, 820, 5, 1), false, "west-sequencer-2", List.of("arbiter"), List.of("ended"), 1);

    private final ClusterLayout layout = new ClusterLayout(Path.of("unused"))
            .basePort(10_000)
            .nodes(NodeRole.SEQUENCER, 3)
            .nodes(NodeRole.RELAY, 2)
            .nodes(NodeRole.MATCHING, 1);
    private final Map<String, ObjectNode> answers = new HashMap<>();

    @Test
    void theLogOfTheLatestTermWinsThoughAnotherIsLonger() {
        sequencer("sequencer-1", log(3, 90, 900));
        sequencer("sequencer-2", log(4, 80, 800));
        sequencer("sequencer-3", log(4, 80, 800));
        answer("relay-1");

        assertThat(plan(layout.build()))
                .hasValue(new Plan(
                        Plan.Way.FROM_THE_BEST_LOG,
                        "sequencer-2",
                        800,
                        "sequencer-2",
                        List.of("relay-2"),
                        List.of(),
                        800));
    }

    @Test
    void aRelayThatHoldsMoreIsTheSourceAndWhatOthersHaveSeenBeyondItIsLost() {
        sequencer("sequencer-1", new Evidence(4, 80, 800, "relay-2", 850, 860, Map.of("relay-1", 870L), ""));
        answer("matching-1").put("certified", 880);

        Plan plan = plan(layout.build()).orElseThrow();

        assertThat(plan.way()).isEqualTo(Plan.Way.FROM_A_RELAY);
        assertThat(String.join("\n", plan.inWords()))
                .contains("850, from relay-2", "Records 851 to 880", "damage at relay-1");
    }

    @Test
    void theCodeChangesWithWhoIsSilent() {
        sequencer("sequencer-1", log(4, 80, 800));
        String before = plan(layout.build()).orElseThrow().code();

        answer("relay-1");

        assertThat(plan(layout.build()).orElseThrow().code()).isNotEqualTo(before);
    }

    @Test
    void thereIsNoPlanUntilAllHaveComparedOrWhileNobodyAsksForOne() {
        sequencer("sequencer-1", log(4, 80, 800));
        sequencer("sequencer-2", Evidence.PENDING);
        assertThat(plan(layout.build())).isEmpty();

        answers.remove("sequencer-2");
        answers.get("sequencer-1").putArray("not_ready").add("there is no leader");
        assertThat(plan(layout.build())).isEmpty();
    }

    @Test
    void oneThatIsStartingIsAwaitedAndNotTakenForAnEarlierRelease() {
        sequencer("sequencer-1", log(4, 80, 800));
        answer("sequencer-2").put("cluster_version_max", 6);
        assertThat(plan(layout.build())).isEmpty();

        answer("sequencer-2").put("cluster_version_max", 5);
        assertThatThrownBy(() -> plan(layout.build())).hasMessageContaining("earlier release");
    }

    @Test
    void twoHistoriesAreNotChosenBetween() {
        sequencer("sequencer-1", new Evidence(4, 80, 800, "", 0, 0, Map.of(), "some disk is of an abandoned timeline"));

        assertThatThrownBy(() -> plan(layout.build())).hasMessageContaining("abandoned timeline");
    }

    @Test
    void withAnArbiterASiteIsPromotedOnlyIfThoseThatAnswerAreNoMajority() {
        ClusterConfig cluster = layout.atTwoSites().build();
        List.of("west-sequencer-1", "west-sequencer-2", "west-sequencer-3")
                .forEach(name -> ofSeven(name).putArray("not_ready"));
        answer("west-relay-2").put("sequence", 790);

        Plan plan = plan(cluster).orElseThrow();
        assertThat(plan.way()).isEqualTo(Plan.Way.AT_ANOTHER_SITE);
        assertThat(plan.actor()).isEqualTo("west");

        ofSeven("arbiter").putArray("not_ready");
        assertThat(plan(cluster)).isEmpty();
    }

    @Test
    void aMajorityWhoseOverrideWouldBeRefusedIsPromotedInstead() {
        List.of("west-sequencer-1", "west-sequencer-2", "west-sequencer-3", "arbiter")
                .forEach(this::ofSeven);
        // The others heard east before it was lost.
        answer("west-sequencer-3").putArray("recovery_needs").add("east-sequencer-1");

        assertThat(plan(layout.atTwoSites().build()).orElseThrow().way()).isEqualTo(Plan.Way.AT_ANOTHER_SITE);
    }

    @Test
    void oneSiteIsShownNoPlanThatItsSequencersWouldRefuse() {
        sequencer("sequencer-1", log(4, 80, 800)).putArray("recovery_needs").add("sequencer-3");
        sequencer("sequencer-2", log(0, -1, 0));

        assertThatThrownBy(() -> plan(layout.build())).hasMessageContaining("without the sequencers sequencer-3");
    }

    @Test
    void aPromotionEndsWhereTheSequencersSayAndWhateverAnotherNodeHasBeyondIsLost() {
        List.of("west-sequencer-1", "west-sequencer-2").forEach(this::ofSeven);
        answer("arbiter").put("stands_by", true);
        answer("east-relay-1").put("sequence", 830).put("timeline", "present");
        answer("east-relay-2").put("sequence", 999).put("timeline", "ended");

        Plan plan = plan(layout.atTwoSites().build()).orElseThrow();

        assertThat(String.join("\n", plan.inWords())).contains("820, from west-sequencer-2", "Records 821 to 830");
        assertThat(plan.silent()).contains("arbiter").doesNotContain("east-relay-1");
    }

    @Test
    void whatOnlyTheHistoryHasSeenIsNamedAsLost() {
        sequencer("sequencer-1", log(4, 80, 800));
        answer("history-1").put("sequence", 840);

        assertThat(plan(layout.nodes(NodeRole.HISTORY, 1).build()).orElseThrow().seenSequence())
                .isEqualTo(840);
    }

    @Test
    void recordsThatFollowNoLogAreNotPromised() {
        sequencer("sequencer-1", new Evidence(0, -1, 0, "relay-2", 850, 0, Map.of(), ""));
        answer("relay-2").put("stream_oldest", 500);

        assertThatThrownBy(() -> plan(layout.build()))
                .hasMessageContaining("cannot be put back, because they begin at 500");
    }

    @Test
    void oneThatWasRemovedIsNotGivenTheRecordsThoughItsLogIsTheBest() {
        sequencer("sequencer-1", new Evidence(4, 90, 900, "relay-1", 950, 0, Map.of(), ""))
                .putArray("members")
                .add("sequencer-2");
        sequencer("sequencer-2", new Evidence(4, 80, 800, "relay-1", 950, 0, Map.of(), ""));

        assertThat(plan(layout.build()).orElseThrow().actor()).isEqualTo("sequencer-2");
    }

    private ObjectNode ofSeven(String name) {
        ObjectNode status = sequencer(name, log(4, 80, 800)).put("voters", 7);
        status.putArray("members").add("east-sequencer-1").add(name);
        return status;
    }

    private Optional<Plan> plan(ClusterConfig cluster) {
        List<NodeStatus> nodes = cluster.nodes().stream()
                .map(node -> new NodeStatus(
                        node, answers.containsKey(node.name()) ? answers.get(node.name()) : MissingNode.getInstance()))
                .toList();
        return new Planner(cluster, nodes, site -> PROMOTION).plan();
    }

    private static Evidence log(long term, long index, long sequence) {
        return new Evidence(term, index, sequence, "", 0, 0, Map.of(), "");
    }

    private ObjectNode sequencer(String name, Evidence evidence) {
        ObjectNode status = answer(name).put("voter", 1).put("voters", 3);
        status.putArray("members").add(name);
        status.set("recovery", JSON.valueToTree(evidence));
        status.putArray("not_ready").add(WAITS);
        return status;
    }

    private ObjectNode answer(String name) {
        return answers.computeIfAbsent(name, first -> JSON.createObjectNode());
    }
}
