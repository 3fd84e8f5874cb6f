package meridian.sequencer;

import static org.assertj.core.api.Assertions.assertThat;

import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

/** A follower whose fsync does not end, on a venue so quiet that a window of bytes would hold thousands of entries. */
@Timeout(180)
@Tag("slow")
class SlowDiskTest {
    /** Ratis queues this many entries for the disk by default, and then blocks its caller under the log's lock. */
    private static final int RATIS_QUEUE_ENTRIES = 4096;

    /** The most that a follower is sent beyond what it has fsynced. */
    private static final int WINDOW_ENTRIES = 1024;

    private static final int TICK_MILLIS = 100;

    @TempDir
    Path directory;

    @Test
    void aStalledFollowerIsSentLittleAndCountsAgainOnceItsDiskIsBack() throws Exception {
        try (Cluster cluster = Cluster.of(directory, 3)) {
            String slow = stallAFollower(cluster);
            awaitEntries(cluster, RATIS_QUEUE_ENTRIES + 500);

            cluster.post(slow, "/fault/stall", Map.of("ms", "0"));
            cluster.crash(cluster.leader());
            awaitEntries(cluster, 100); // Every one of them needs the disk that was slow.
            cluster.stopAndCheckStreams();
        }
    }

    @Test
    void aNewLeaderAddsNothingToWhatAStalledFollowerHasYetToWrite() throws Exception {
        try (Cluster cluster = Cluster.withSteadyLeader(directory, 3)) {
            String slow = stallAFollower(cluster);
            awaitEntries(cluster, WINDOW_ENTRIES + 100);
            String successor = cluster.followers().stream()
                    .filter(name -> !name.equals(slow))
                    .findFirst()
                    .orElseThrow();
            cluster.post(cluster.leader(), "/admin/transfer", Map.of("to", successor));
            awaitEntries(cluster, 100);

            assertThat(cluster.gauge(slow, "raft_unsynced")).isBetween(1L, (long) WINDOW_ENTRIES);
            cluster.post(slow, "/fault/stall", Map.of("ms", "0"));
            cluster.stopAndCheckStreams();
        }
    }

    @Test
    void aFollowerWhoseDiskIsStuckIsNotReady() throws Exception {
        try (Cluster cluster = Cluster.withSteadyLeader(directory, 3)) {
            String slow = cluster.followers().get(0);

            cluster.stall(slow, 180_000);

            // Time for which the member stands still does not count, and the ticks of that time then come at once.
            for (int ticks = 0; ticks < 25; ticks++) {
                long unsynced = cluster.gauge(slow, "raft_unsynced");
                cluster.await("a tick to wait for it", () -> cluster.gauge(slow, "raft_unsynced") > unsynced);
                Cluster.pause(TICK_MILLIS * 3 / 5);
            }
            assertThat(cluster.whyNotReady(slow)).contains("its disk is stuck");
            cluster.stall(slow, 0);
            cluster.awaitAllReady();
        }
    }

    @Test
    void aMemberThatIsElectedWithAStuckLogPassesTheLeadOn() throws Exception {
        try (Cluster cluster = Cluster.of(directory, 3)) {
            String leader = cluster.leader();
            String slow = cluster.followers().get(0); // Of equal logs, the lowest ID stands.
            List<String> followers = cluster.followers();

            cluster.stall(slow, 180_000);
            cluster.isolate(leader, true);
            cluster.await("an election", () -> followers.stream().anyMatch(name -> hasWonAnElection(cluster, name)));
            cluster.isolate(leader, false);

            cluster.trade(100);
        }
    }

    private static boolean hasWonAnElection(Cluster cluster, String name) {
        return cluster.status(name).get("events").toString().contains("leads in term " + cluster.gauge(name, "term"));
    }

    private static String stallAFollower(Cluster cluster) throws Exception {
        String slow = cluster.followers().get(0);
        cluster.post(slow, "/fault/stall", Map.of("ms", "180000"));
        cluster.traders().forEach(Trader::keepSendingFew);
        return slow;
    }

    private static void awaitEntries(Cluster cluster, int entries) {
        String leader = cluster.leader();
        long index = cluster.gauge(leader, "raft_committed") + entries;
        cluster.await(entries + " more entries", () -> cluster.gauge(leader, "raft_committed") >= index);
    }
}
