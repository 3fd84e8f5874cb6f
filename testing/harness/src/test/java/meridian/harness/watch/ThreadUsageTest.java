package meridian.harness.watch;

import static org.assertj.core.api.Assertions.assertThat;

import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import meridian.operator.local.Layout;
import meridian.platform.NodeConfig;
import meridian.platform.node.ProcessorTime;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** One second of a witness in the compact layout. */
class ThreadUsageTest {
    private static final long MILLISECOND = 1_000_000;

    private final NodeConfig witness = Layout.COMPACT
            .in(Path.of("unused"))
            .basePort(1_000)
            .build()
            .node("matching-1")
            .orElseThrow();
    private final ThreadUsage usage = new ThreadUsage();

    @BeforeEach
    void sample() {
        usage.sample(witness, new ProcessorTime(7, 0, 0, List.of()), true);
        List<ProcessorTime.OfThread> threads = List.of(
                new ProcessorTime.OfThread(1, "matching-1/core", 600 * MILLISECOND),
                new ProcessorTime.OfThread(2, "matching-1/replica", 100 * MILLISECOND),
                new ProcessorTime.OfThread(3, "matching-1/gateway", 300 * MILLISECOND),
                new ProcessorTime.OfThread(4, "matching-1/dropcopy", 50 * MILLISECOND));
        usage.sample(witness, new ProcessorTime(7, 1_000 * MILLISECOND, 1_200 * MILLISECOND, threads), true);
    }

    @Test
    void eachRoleHasItsOwnBusiestThread() {
        assertThat(usage.busiestByRole())
                .isEqualTo(Map.of(
                        "matching", new ThreadUsage.Busiest("matching-1", "matching-1/core", 0.6),
                        "gateway", new ThreadUsage.Busiest("matching-1", "matching-1/gateway", 0.3),
                        "dropcopy", new ThreadUsage.Busiest("matching-1", "matching-1/dropcopy", 0.05)));
    }

    @Test
    void aProcessIsSharedOutAmongItsRolesAndCountedOnce() {
        assertThat(usage.shareOut(Map.of("matching", 1.2, "load", 2.0)))
                .isEqualTo(Map.of("matching", 0.85, "gateway", 0.3, "dropcopy", 0.05, "load", 2.0));
    }
}
