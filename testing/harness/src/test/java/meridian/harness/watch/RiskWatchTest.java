package meridian.harness.watch;

import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.node.JsonNodeFactory;
import com.fasterxml.jackson.databind.node.MissingNode;
import meridian.harness.load.Delay;
import meridian.operator.cluster.NodeStatus;
import meridian.platform.NodeRole;
import org.junit.jupiter.api.Test;

class RiskWatchTest {
    private static final long SECOND = 1_000_000_000;

    private final RiskWatch watch = new RiskWatch("risk-1", 10 * SECOND);

    @Test
    void aReplicaThatStopsApplyingIsBehindAfterTwoSeconds() {
        watch.onStatus(at(11_000), 13 * SECOND);
        watch.onStatus(at(11_000), 13 * SECOND + 1);

        assertThat(watch.delays()).containsExactly(new Delay(NodeRole.RISK, "risk-1", 11 * SECOND, 13 * SECOND + 1));
    }

    @Test
    void soIsOneThatStopsAnswering() {
        watch.onStatus(at(11_000), 11 * SECOND);
        watch.onStatus(new NodeStatus(null, MissingNode.getInstance()), 12 * SECOND);
        watch.onStatus(new NodeStatus(null, MissingNode.getInstance()), 14 * SECOND);

        assertThat(watch.delays()).containsExactly(new Delay(NodeRole.RISK, "risk-1", 11 * SECOND, 14 * SECOND));
    }

    @Test
    void oneThatGoesBackToASnapshotIsLateAtOnceButNotBefore() {
        watch.onStatus(at(20_000), 20 * SECOND);
        watch.onStatus(at(1_000), 21 * SECOND);
        watch.onStatus(at(5_000), 23 * SECOND);
        watch.onStatus(at(24_000), 24 * SECOND);

        assertThat(watch.delays())
                .containsExactly(
                        new Delay(NodeRole.RISK, "risk-1", 19 * SECOND - 1, 21 * SECOND),
                        new Delay(NodeRole.RISK, "risk-1", 19 * SECOND - 1, 23 * SECOND));
    }

    @Test
    void oneThatIsBehindAtTheFirstLookCounts() {
        watch.onStatus(at(1_000), 10 * SECOND);

        assertThat(watch.delays()).containsExactly(new Delay(NodeRole.RISK, "risk-1", SECOND, 10 * SECOND));
    }

    private static NodeStatus at(long millis) {
        return new NodeStatus(null, JsonNodeFactory.instance.objectNode().put("sequence_time_ms", millis));
    }
}
