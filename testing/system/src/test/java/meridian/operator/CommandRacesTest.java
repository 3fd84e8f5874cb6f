package meridian.operator;

import static meridian.operator.TwoSites.EAST;
import static meridian.operator.TwoSites.WEST;
import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.IntSupplier;
import meridian.operator.upgrade.Maintenance;
import meridian.platform.NodeRole;
import meridian.sequencer.standby.Promotion;
import org.agrona.CloseHelper;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

@Timeout(60)
class CommandRacesTest {
    private static final Map<String, String> PROMOTION = new Promotion(-1, 100, 0, 7).fields();
    private static final Map<String, ?> PROMOTED_LEADER =
            Map.of("leader", 1, "timeline", PROMOTION.get("timeline"), "promoted_after", 100, "sequence", 101);

    private TwoSites sites;
    private StandIns nodes;

    @BeforeEach
    void writeTheClusterFiles(@TempDir Path directory) throws IOException {
        sites = TwoSites.unstarted(TwoSites.smallLayout(directory).nodes(NodeRole.HISTORY, 1));
        nodes = new StandIns(sites.at(WEST).cluster());
    }

    @AfterEach
    void closeThePorts() {
        CloseHelper.closeAll(nodes, sites);
    }

    @Test
    void aPromotionSucceedsAlthoughTheOthersRefuseItForHearingItsOwnLeader() throws IOException {
        AtomicInteger refusals = new AtomicInteger();
        AtomicInteger looksSince = new AtomicInteger();
        Map<String, ?> plan = Map.of("under_way", true, "promotion", PROMOTION);
        addARelayAndAWitnessAtWest(() -> 100);
        nodes.add(
                "west-sequencer-1",
                asked -> asked.equals("status") && refusals.get() >= 2 && looksSince.incrementAndGet() > 2
                        ? PROMOTED_LEADER
                        : plan);
        for (String voter : List.of("west-sequencer-2", "west-sequencer-3")) {
            nodes.add(voter, asked -> {
                refusals.addAndGet(asked.equals("promote") ? 1 : 0);
                return asked.equals("promote") ? Map.of("error", "it hears a leader") : plan;
            });
        }

        assertThat(sites.promote(WEST)).contains("west is the venue, in timeline", "Every record up to 100 stands");
    }

    @Test
    void aRepeatNoticesThatTheInterruptedPromotionHasTakenEffectMeanwhile() throws IOException {
        AtomicInteger stream = new AtomicInteger(100);
        addARelayAndAWitnessAtWest(stream::getAndIncrement);
        int before = stream.get();
        nodes.add("west-sequencer-1", asked -> stream.get() > before ? PROMOTED_LEADER : Map.of("leader", 0));

        assertThat(sites.promote(WEST)).contains("west is the venue already", "Every record up to 100 stands");
    }

    private void addARelayAndAWitnessAtWest(IntSupplier relaysEnd) throws IOException {
        nodes.add("west-relay-1", asked -> Map.of("sequence", relaysEnd.getAsInt()));
        nodes.add("west-matching-1", asked -> Map.of("ready", true, "witness", 1, "certified", 101));
    }

    /** An upgrade would wait for a snapshot after it, from the very nodes that it has yet to start. */
    @Test
    void aSwitchThatOnlyTheStandbysSnapshottersKnowOfDoesNotCount() throws IOException {
        Maintenance maintenance = new Maintenance(sites.at(EAST).cluster(), Duration.ZERO);
        nodes.add("east-sequencer-1", asked -> Map.of("leader", 1));
        nodes.add("west-risk-1", asked -> Map.of("ready", true, "last_switch", 50, "snapshot", 60));

        assertThat(maintenance.lastSwitch()).isLessThanOrEqualTo(maintenance.newestSnapshot());

        nodes.add("east-risk-1", asked -> Map.of("ready", true, "last_switch", 50));
        assertThat(maintenance.lastSwitch()).isEqualTo(50);
    }

    /** A history is not ready once it is over 10 s behind. */
    @ParameterizedTest
    @ValueSource(booleans = {true, false})
    void theSnapshotOfARollWaitsForAHistoryThatIsBehind(boolean isReady) throws IOException {
        AtomicInteger history = new AtomicInteger(50);
        nodes.add("east-sequencer-1", asked -> Map.of("leader", 1, "sequence", 59));
        nodes.add("east-matching-1", asked -> Map.of("ready", true, "sequence", 59, "certified", 59));
        nodes.add("east-history-1", asked -> Map.of("ready", isReady, "sequence", history.incrementAndGet()));
        nodes.add("east-risk-1", asked -> Map.of("ready", true, "last_switch", 55, "snapshot", 60));

        assertThat(sites.succeed(EAST, "snapshot --await-history")).contains("at sequence 60");
        assertThat(history).hasValueGreaterThanOrEqualTo(60);
    }
}
