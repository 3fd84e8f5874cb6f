package meridian.sequencer.raft;

import java.util.Arrays;
import java.util.List;
import java.util.concurrent.CopyOnWriteArrayList;
import org.apache.ratis.server.RaftConfiguration;
import org.apache.ratis.server.RaftServer;

/** A leader's {@link Replicator}s, and what follows from all of them together. */
final class Replication {
    private final List<Replicator> replicators = new CopyOnWriteArrayList<>();
    private long[] written = new long[0];

    /** From any thread. */
    void add(Replicator replicator) {
        replicators.add(replicator);
    }

    /** From any thread. */
    boolean hasFollowers() {
        return !replicators.isEmpty();
    }

    /** From any thread. */
    long oldestWantedIndex() {
        return replicators.stream()
                .mapToLong(Replicator::oldestWantedIndex)
                .min()
                .orElse(Long.MAX_VALUE);
    }

    void commit() {
        for (Replicator replicator : replicators) {
            replicator.commit();
        }
    }

    int doWork(long nowNanos) {
        int work = 0;
        for (Replicator replicator : replicators) {
            if (replicator.isStopped()) {
                replicators.remove(replicator);
            } else {
                work += replicator.doWork(nowNanos);
            }
        }
        return work;
    }

    /**
     * How far the log would be on a majority of disks if it were on this follower's. Under Ratis's lock.
     *
     * <p>Copies count only once the term's first entry is committed, as older entries are not safe by their number.
     */
    long oneShortIndex(Replicator follower) {
        RaftServer.Division division = follower.getServer();
        RaftConfiguration members = division.getRaftConf();
        long committedIndex = division.getRaftLog().getLastCommittedIndex();
        if (!division.getInfo().isLeaderReady()
                || !members.getPreviousPeers().isEmpty()
                || members.getPeer(follower.getFollowerId()) == null) {
            return committedIndex;
        }
        int voters = members.getCurrentPeers().size();
        if (written.length != voters) {
            written = new long[voters];
        }
        Arrays.fill(written, OneShort.NOTHING);
        int count = 0;
        written[count++] = Long.MAX_VALUE;
        written[count++] = division.getRaftLog().getFlushIndex();
        for (Replicator other : replicators) {
            if (other != follower && other.isRunning() && members.getPeer(other.getFollowerId()) != null) {
                written[count++] = other.getFollower().getMatchIndex();
            }
        }
        Arrays.sort(written);
        return Math.max(committedIndex, written[(voters - 1) / 2]);
    }
}
