package meridian.platform.disk;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.File;
import java.nio.file.Path;
import java.util.ArrayDeque;
import java.util.List;
import java.util.Queue;
import meridian.platform.NodeRole;
import meridian.platform.config.ClusterLayout;
import meridian.platform.node.LiveNode;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class DiskRoomTest {
    @TempDir
    Path home;

    /** What the disk says each time that it is asked. The last answer stays. */
    private final Queue<Long> freeMegabytes = new ArrayDeque<>();

    @Test
    void aNodeThatRanOutOfRoomWaitsForPlentyButOnlyOnce() {
        assertThat(startsAt("No space left on device", 20, 100, 600)).isEqualTo(20);
        assertThat(startsAt("something else", 20, 100, 600, 700)).isEqualTo(600);
        assertThat(startsAt("something else", 20, 100, 600)).isEqualTo(20);
    }

    /** Returns how much was free when the node started. It then halts for that reason. */
    private long startsAt(String haltReason, Integer... megabytes) {
        freeMegabytes.clear();
        List.of(megabytes).forEach(free -> freeMegabytes.add((long) free));
        long[] lastSaid = {0};
        File disk = new File(home.toString()) {
            @Override
            public long getTotalSpace() {
                return 100L << 30;
            }

            @Override
            public long getUsableSpace() {
                lastSaid[0] = freeMegabytes.size() > 1 ? freeMegabytes.remove() : freeMegabytes.element();
                return lastSaid[0] << 20;
            }
        };
        try (LiveNode node = LiveNode.embedded(
                new ClusterLayout(home).nodes(NodeRole.RELAY, 1).build(), "relay-1")) {
            DiskRoom room = new DiskRoom(disk, node.admin());
            room.await();
            long atStart = lastSaid[0];
            room.onHalt(haltReason);
            return atStart;
        }
    }
}
