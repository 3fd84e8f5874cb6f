package meridian.sequencer.raft;

import java.nio.file.Path;
import java.util.List;
import java.util.concurrent.TimeUnit;
import meridian.platform.Node;
import meridian.platform.Setting;
import org.apache.ratis.RaftConfigKeys;
import org.apache.ratis.conf.RaftProperties;
import org.apache.ratis.server.RaftServerConfigKeys;
import org.apache.ratis.server.RaftServerConfigKeys.Log;
import org.apache.ratis.util.SizeInBytes;
import org.apache.ratis.util.TimeDuration;

/** Where we differ from Ratis's defaults, and why. */
final class RatisSettings {
    private RatisSettings() {}

    static RaftProperties of(Node node, Path directory) {
        RaftProperties properties = new RaftProperties();
        RaftServerConfigKeys.setStorageDir(properties, List.of(directory.toFile()));
        properties.set(RaftConfigKeys.Rpc.TYPE_KEY, RatisPlugin.class.getName());

        // LeaderWatch starts elections. Ratis's own timers are its fallback, and keep out of its way.
        RaftServerConfigKeys.Rpc.setTimeoutMin(properties, millis(shortestTimerMillis(node)));
        RaftServerConfigKeys.Rpc.setTimeoutMax(properties, millis(longestTimerMillis(node)));
        RaftServerConfigKeys.LeaderElection.setLeaderStepDownWaitTime(properties, millis(longestTimerMillis(node)));
        // Ratis lets a newcomer vote only once it has the entry that admits it, so it must be close behind by then.
        RaftServerConfigKeys.setStagingCatchupGap(properties, 16);
        // A newcomer that is silent for this long is not added.
        RaftServerConfigKeys.setStagingTimeout(properties, millis(10_000));

        // These would add an entry and an fsync for each commit.
        Log.setLogMetadataEnabled(properties, false);
        // Otherwise a follower does not begin an append before the last one is on disk.
        Log.setAppendEntriesComposeEnabled(properties, false);

        Log.setSegmentSizeMax(properties, SizeInBytes.valueOf(segmentBytes(node)));
        Log.setPurgeGap(properties, 1);
        return properties;
    }

    static long shortestTimerMillis(Node node) {
        return node.cluster().get(Setting.ELECTION_TIMEOUT_MS) * 2;
    }

    static long longestTimerMillis(Node node) {
        return node.cluster().get(Setting.ELECTION_TIMEOUT_MS) * 5 / 2;
    }

    /** Starting a segment stops a member's log for some milliseconds. With sizes of their own, the others carry on. */
    static long segmentBytes(Node node) {
        long usualBytes = node.cluster().bytes(Setting.SEGMENT_MB) / 2;
        return usualBytes - usualBytes / 61 * (node.config().id() % 8);
    }

    private static TimeDuration millis(long millis) {
        return TimeDuration.valueOf(millis, TimeUnit.MILLISECONDS);
    }
}
