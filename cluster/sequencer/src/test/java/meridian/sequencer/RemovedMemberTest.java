package meridian.sequencer;

import static org.assertj.core.api.Assertions.assertThat;

import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import meridian.platform.node.LiveNode;
import meridian.stream.relay.Relay;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** A member that is removed while it is cut off never hears of it, and goes on taking itself for one of five. */
@Tag("slow")
class RemovedMemberTest {
    @Test
    void itsReturnChangesNothingForARelay(@TempDir Path directory) throws Exception {
        try (Cluster cluster = Cluster.of(directory, 5)) {
            String leader = cluster.leader();
            List<String> followers = cluster.followers();
            String removed = followers.get(3);
            cluster.isolate(removed, true);
            Cluster.pause(1_100); // Its links are given up, so nothing waits in them for its return.
            cluster.post(
                    leader,
                    "/admin/members",
                    Map.of("set", String.join(",", leader, followers.get(0), followers.get(1))));
            cluster.isolate(removed, false);
            cluster.crash(followers.get(0));
            cluster.trade(1_000);
            assertThat(cluster.votersClaimedBy(removed)).isEqualTo(5);

            try (LiveNode relay = LiveNode.embedded(cluster.file(), "relay-1")) {
                Relay.start(relay);
                long sequence = cluster.gauge(cluster.leader(), "sequence");
                cluster.await(
                        "the relay to follow two of three", () -> relay.admin().sequence() > sequence);

                cluster.crash(followers.get(1));
                cluster.await(
                        "the relay to miss its majority",
                        () -> relay.admin().reasonsNotReady().toString().contains("no majority of sequencers"));
            }
        }
    }
}
