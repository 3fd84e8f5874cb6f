package meridian.replica.host;

import static org.assertj.core.api.Assertions.assertThat;

import java.nio.file.Path;
import meridian.platform.NodeRole;
import meridian.platform.Setting;
import meridian.platform.config.ClusterLayout;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class RingSizeTest {
    /** The JVM reports a little less than its -Xmx. */
    @ParameterizedTest
    @CsvSource({"1, 128", "4, 128", "6, 256", "8, 512", "10, 1024", "500, 1024"})
    void itFollowsTheHeapUnlessItIsSet(long heapGb, int megabytes) {
        ClusterLayout layout =
                new ClusterLayout(Path.of("unused")).nodes(NodeRole.GATEWAY, 1).basePort(1_000);
        long heapBytes = (heapGb << 30) - (2 << 20);

        assertThat(RingSize.bytes(layout.build(), heapBytes)).isEqualTo(megabytes << 20);
        assertThat(RingSize.bytes(layout.set(Setting.RECENT_OUTPUT_MB, 128).build(), heapBytes))
                .isEqualTo(128 << 20);
    }
}
