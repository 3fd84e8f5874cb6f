package meridian.sequencer.apply;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Path;
import java.util.LinkedHashMap;
import java.util.Map;
import meridian.platform.ClusterConfig;
import meridian.platform.NodeConfig;
import meridian.platform.NodeRole;
import meridian.platform.config.ClusterLayout;
import meridian.stream.block.Timelines;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

class FurthestKeeperTest {
    private static final Timelines FIRST = Timelines.NONE.then(1, 1, 0);

    private final ClusterConfig cluster = new ClusterLayout(Path.of("unused"))
            .basePort(10_000)
            .nodes(NodeRole.SEQUENCER, 3)
            .nodes(NodeRole.RELAY, 1)
            .atTwoSites()
            .build();
    private final Map<NodeConfig, StreamEnd> ends = new LinkedHashMap<>();

    @BeforeEach
    void westHasAHundredRecords() {
        holds("west-relay-1", FIRST, 100);
    }

    @Test
    void aRelayOfTheOldSiteCounts() throws IOException {
        holds("east-relay-1", FIRST, 120);

        assertThat(chosen()).isEqualTo("east-relay-1 120");
    }

    @Test
    void recordsThatWereGivenUpDoNot() throws IOException {
        holds("east-relay-1", FIRST, 200);
        holds("arbiter", FIRST.then(2, 111, 0), 130);

        assertThat(chosen()).isEqualTo("arbiter 130");
    }

    @Test
    void aSequencerThatHasTakenThePromotionFirstMayBeAloneInHoldingItsEnd() throws IOException {
        holds("west-sequencer-1", FIRST.then(-2, 151, 0), 150);

        assertThat(chosen()).isEqualTo("west-sequencer-1 150");
    }

    @Test
    void anotherPromotionThatHasBegunIsNotBuiltOn() throws IOException {
        holds("east-relay-1", FIRST.then(-2, 151, 0), 160);

        assertThat(chosen()).isEqualTo("west-relay-1 100");
    }

    private void holds(String name, Timelines timelines, long lastSequence) {
        ends.put(cluster.node(name).orElseThrow(), StreamEnd.of(timelines, lastSequence));
    }

    private String chosen() throws IOException {
        RelayChoice choice = RelayChoice.furthestKeeper(cluster.site("west"), ends);
        return choice.relay().name() + " " + choice.lastSequence();
    }
}
