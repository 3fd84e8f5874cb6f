package meridian.sequencer.raft;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collection;
import java.util.List;
import java.util.concurrent.CopyOnWriteArrayList;
import meridian.sequencer.rejoin.Membership;
import org.apache.ratis.protocol.RaftPeer;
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

    /** Whether so many followers have fallen silent that the rest make no majority with the leader. */
    boolean isCutOff(Membership members) {
        List<Integer> answering = new ArrayList<>(members.everybody());
        for (Replicator replicator : replicators) {
            if (replicator.isSilent()) {
                answering.remove(Integer.valueOf(Protos.nodeId(replicator.getFollowerId())));
            }
        }
        return !members.isMajority(answering);
    }

    long idleNanos(long nowNanos) {
        long nanos = Long.MAX_VALUE;
        for (Replicator replicator : replicators) {
            nanos = Math.min(nanos, replicator.idleNanos(nowNanos));
        }
        return nanos;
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
        if (!((DiskLog) division.getRaftLog()).hasCommittedIn(division.getInfo().getCurrentTerm())
                || !members.getPreviousPeers().isEmpty()
                || members.getPeer(follower.getFollowerId()) == null) {
            return committedIndex;
        }
        return Math.max(committedIndex, onMajority(division, members.getCurrentPeers(), follower));
    }

    /**
     * The last entry that the follower may have. One that is leaving cannot stand, yet its vote may be needed, so it gets the
     * change and what follows only when a majority of those who stay have it. Under Ratis's lock.
     */
    long mostToSend(Replicator follower) {
        RaftServer.Division division = follower.getServer();
        RaftConfiguration members = division.getRaftConf();
        if (members.getPreviousPeers().isEmpty() || includes(members.getCurrentPeers(), follower)) {
            return division.getRaftLog().getNextIndex() - 1;
        }
        return Math.max(members.getLogEntryIndex() - 1, onMajority(division, members.getCurrentPeers(), null));
    }

    /** @param assumed a follower that is taken to have everything, or null */
    private long onMajority(RaftServer.Division leader, Collection<RaftPeer> voters, Replicator assumed) {
        if (written.length != voters.size()) {
            written = new long[voters.size()];
        }
        Arrays.fill(written, OneShort.NOTHING);
        int count = 0;
        written[count++] = leader.getRaftLog().getFlushIndex();
        for (Replicator other : replicators) {
            if (other.isRunning() && includes(voters, other)) {
                written[count++] =
                        other == assumed ? Long.MAX_VALUE : other.getFollower().getMatchIndex();
            }
        }
        Arrays.sort(written);
        return written[(written.length - 1) / 2];
    }

    private static boolean includes(Collection<RaftPeer> voters, Replicator follower) {
        for (RaftPeer voter : voters) {
            if (voter.getId().equals(follower.getFollowerId())) {
                return true;
            }
        }
        return false;
    }
}
