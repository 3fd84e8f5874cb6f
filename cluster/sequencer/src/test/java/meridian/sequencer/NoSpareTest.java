package meridian.sequencer;

import static org.assertj.core.api.Assertions.assertThat;

import java.nio.file.Path;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import org.junitpioneer.jupiter.ExpectedToFail;

/** Two of three sequencers are running, and still the venue has to wait. */
@Timeout(180)
@Tag("slow")
class NoSpareTest {
    /** What a follower is sent at once. */
    private static final int WINDOW_ENTRIES = 1024;

    @TempDir
    Path directory;

    @Test
    @ExpectedToFail(
            value = "K22: after a reboot only the dead member could vouch for the disk",
            withExceptions = AssertionError.class)
    void aMachineRebootsWhileAnotherIsDead() throws Exception {
        try (Cluster cluster = Cluster.of(directory, 3)) {
            cluster.crash(cluster.followers().get(0));
            String rebooted = cluster.followers().get(0);
            cluster.crash(rebooted);

            cluster.start(rebooted);

            cluster.await(
                    "it to decide", () -> cluster.whyNotReady(rebooted).matches("|.*waiting for sequencers \\[\\d].*"));
            assertThat(cluster.whyNotReady(rebooted)).isEmpty();
        }
    }

    @Test
    @ExpectedToFail(
            value = "K30: a follower completes no majority until it has all that it missed",
            withExceptions = AssertionError.class)
    void theLeaderDiesJustAsAFollowerComesBack() throws Exception {
        try (Cluster cluster = Cluster.of(directory, 3)) {
            String leader = cluster.leader();
            String away = cluster.followers().get(0);
            cluster.isolate(away, true);
            Cluster.pause(1_200);
            long leftAtIndex = cluster.gauge(leader, "raft_committed");
            cluster.traders().forEach(Trader::keepSendingFew);
            cluster.await(
                    "a backlog", () -> cluster.gauge(leader, "raft_committed") > leftAtIndex + 3 * WINDOW_ENTRIES / 2);
            cluster.traders().forEach(Trader::stopSending);
            cluster.crash(leader);

            cluster.isolate(away, false);
            cluster.trade(1);
            cluster.awaitAllApplied();

            assertThat(cluster.gauge(away, "raft_committed") - leftAtIndex)
                    .as("entries that the first order after the failover waited for")
                    .isLessThan(WINDOW_ENTRIES);
        }
    }
}
