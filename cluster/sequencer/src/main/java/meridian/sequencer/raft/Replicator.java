package meridian.sequencer.raft;

import java.io.IOException;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.function.Supplier;
import meridian.platform.Node;
import meridian.platform.Setting;
import meridian.platform.net.Link;
import meridian.protocol.links.BehindEncoder;
import meridian.protocol.links.OneShortEncoder;
import meridian.protocol.links.RaftAppendEncoder;
import meridian.sequencer.numbering.Stamp;
import meridian.sequencer.peer.Peer;
import meridian.sequencer.peer.PeerFrame;
import meridian.sequencer.peer.Peers;
import org.apache.ratis.proto.RaftProtos.AppendEntriesReplyProto;
import org.apache.ratis.proto.RaftProtos.AppendEntriesReplyProto.AppendResult;
import org.apache.ratis.proto.RaftProtos.AppendEntriesRequestProto;
import org.apache.ratis.proto.RaftProtos.LogEntryProto;
import org.apache.ratis.proto.RaftProtos.RaftRpcRequestProto;
import org.apache.ratis.server.RaftServer;
import org.apache.ratis.server.leader.FollowerInfo;
import org.apache.ratis.server.leader.LeaderState;
import org.apache.ratis.server.leader.LogAppenderBase;
import org.apache.ratis.server.protocol.TermIndex;
import org.apache.ratis.server.raftlog.RaftLog;
import org.apache.ratis.statemachine.SnapshotInfo;
import org.apache.ratis.util.LifeCycle;

/**
 * Feeds one follower for one term, from the consensus thread: an entry leaves in the cycle that logged it. It first
 * probes for the point where the two logs agree, then sends ahead without waiting.
 *
 * <p>What the follower has yet to fsync is bounded by a window, in bytes and in entries, which opens only once its disk
 * has all that earlier links and leaders sent. A request's call number is the count of bytes sent so far, so an answer
 * says how many are free again. See {@code journal/135}.
 */
final class Replicator extends LogAppenderBase {
    private static final long WINDOW_BYTES = 4 << 20;
    private static final int REQUEST_BYTES = 512 << 10;

    /** Small entries cost far more memory than their bytes. Above 4 KiB each, as at peak, the bytes run out first. */
    private static final int WINDOW_ENTRIES = 1024;

    private static final int REQUEST_ENTRIES = WINDOW_ENTRIES / 4;

    /** How soon a follower that was still writing is probed again. */
    private static final long PROBE_AGAIN_NANOS = 2_000_000;

    private static final long AWAY_NANOS = 5_000_000_000L;

    /** Empty for a member that the cluster file no longer lists. */
    private final Optional<Peer> peer;

    private final Replication replication;
    private final Peers peers;
    private final Node node;
    private final long term;
    private final long heartbeatNanos;
    private final long patienceNanos;
    private final RaftRpcRequestProto envelope;

    private volatile boolean started;
    private volatile boolean stopped;

    /** How far the follower's log goes, and once probing is over, how far it is on disk. */
    private volatile long reachedIndex = Long.MAX_VALUE;

    /** How long the follower has not answered, without any time for which this thread stood still. */
    private volatile long silentNanos;

    private long cycleNanos;
    private boolean voter;
    private Link link;
    private boolean probing;
    private long nextIndex;
    private long toldOneShort;
    private long calls;
    private long answeredCall;
    private long staleUpToCall;
    private long heartbeatDueNanos;
    private long reviewedNanos;
    private CompletableFuture<List<LogEntryProto>> fetch;
    private CompletableFuture<Stamp> probedStamp;
    private byte[] frameBytes = {};

    Replicator(
            RaftServer.Division division,
            LeaderState leader,
            FollowerInfo follower,
            Replication replication,
            Peers peers,
            Node node) {
        super(division, leader, follower);
        this.replication = replication;
        this.peers = peers;
        peer = peers.find(Protos.nodeId(follower.getId()));
        this.node = node;
        reviewedNanos = node.clock().nanoTime();
        cycleNanos = reviewedNanos;
        patienceNanos = TimeUnit.MILLISECONDS.toNanos(RatisSettings.longestTimerMillis(node));
        term = division.getInfo().getCurrentTerm();
        heartbeatNanos = node.cluster().get(Setting.ELECTION_TIMEOUT_MS) * 1_000_000 / 8;
        // Ratis echoes its call ID, which so tells our answers from those to an earlier term on the same link.
        envelope = Protos.envelope(division.getMemberId(), follower.getId()).toBuilder()
                .setCallId(term)
                .build();
        // Ratis admits a new member only after this, and ours fetches a checkpoint by itself if it needs one.
        follower.setAttemptedToInstallSnapshot();
    }

    /** Has Ratis count the copies again if this follower's could change the result. */
    void commit() {
        RaftLog log = getRaftLog();
        if (Math.min(getFollower().getMatchIndex(), log.getFlushIndex()) > log.getLastCommittedIndex()) {
            synchronized (getServer()) {
                if (isRunning()) {
                    RatisInternals.updateCommit(getLeaderState());
                }
            }
        }
    }

    int doWork(long nowNanos) {
        silentNanos = silentNanos + Math.min(Math.abs(nowNanos - cycleNanos), patienceNanos / 5);
        cycleNanos = nowNanos;
        if (!voter && isRunning() && !getLeaderState().isFollowerBootstrapping(getFollower())) {
            voter = true;
            RatisInternals.neverTakeForSilent(getFollower());
        }
        dismissIfRemoved();
        reviewSilentNewcomer(nowNanos);
        Link open = peer.map(Peer::link).orElse(null);
        if (open == null) {
            return 0;
        }
        int requests;
        // Under Ratis's lock this member cannot step down, so what we read is still the log of our term.
        synchronized (getServer()) {
            if (!isRunning()) {
                return 0;
            }
            if (open != link) {
                link = open;
                peer.orElseThrow().onAppended(this::onAppended);
                probeFrom(getRaftLog().getNextIndex(), nowNanos);
            }
            requests = queueHeartbeat(nowNanos);
            if (!probing) {
                queueOneShort();
                requests += queueEntries();
            }
        }
        link.flush();
        return requests;
    }

    long idleNanos(long nowNanos) {
        boolean fed = isRunning() && link != null && link == peer.orElseThrow().link();
        return fed && !isReadingStamp() ? Math.max(0, heartbeatDueNanos - nowNanos) : Long.MAX_VALUE;
    }

    /** A leader elected in the middle of a removal would feed the leaver for ever, and twice over if it joined again. */
    private void dismissIfRemoved() {
        if (getServer().getRaftConf().getPeer(getFollowerId()) == null) {
            synchronized (getServer()) {
                if (isRunning()
                        && getServer().getRaftConf().getPeer(getFollowerId()) == null
                        && !getLeaderState().isFollowerBootstrapping(getFollower())) {
                    getLeaderState().restart(this); // With no such member, Ratis only stops it.
                }
            }
        }
    }

    /** Ratis looks at a newcomer when it answers or the leader is idle, so a busy one would wait for a dead one for ever. */
    private void reviewSilentNewcomer(long nowNanos) {
        if (nowNanos - reviewedNanos < heartbeatNanos) {
            return;
        }
        reviewedNanos = nowNanos;
        if (isRunning() && isAway() && getLeaderState().isFollowerBootstrapping(getFollower())) {
            getLeaderState().onFollowerSuccessAppendEntries(getFollower());
        }
    }

    private void probeFrom(long index, long whenNanos) {
        probing = true;
        nextIndex = index;
        toldOneShort = RaftLog.INVALID_LOG_INDEX;
        staleUpToCall = calls;
        heartbeatDueNanos = whenNanos;
        fetch = null;
        probedStamp = null;
        getFollower().setNextIndex(index);
    }

    /** A probe says which history the previous entry is of. This thread must not wait for the disk to find that out. */
    private boolean awaitsStamp() {
        if (probing && probedStamp == null) {
            long index = nextIndex - 1;
            Supplier<Stamp> stamp = () -> ((DiskLog) getRaftLog()).stampUpTo(index);
            if (getRaftLog().getNextIndex() - index > LogMemory.RECENT_ENTRIES) {
                probedStamp = CompletableFuture.supplyAsync(stamp, node.background());
                probedStamp.whenComplete((read, failure) -> peers.wakeUp());
            } else {
                probedStamp = CompletableFuture.completedFuture(stamp.get());
            }
        }
        return isReadingStamp();
    }

    private boolean isReadingStamp() {
        return probing && probedStamp != null && !probedStamp.isDone();
    }

    /** An empty append, which is also the probe. */
    private int queueHeartbeat(long nowNanos) {
        if (nowNanos - heartbeatDueNanos < 0 || awaitsStamp()) {
            return 0;
        }
        heartbeatDueNanos = nowNanos - Math.floorMod(nowNanos, heartbeatNanos) + heartbeatNanos; // All in one cycle.
        getFollower().updateLastRpcSendTime(true);
        queue(List.of(), ++calls);
        return 1;
    }

    private void queueOneShort() {
        long index = Math.min(replication.oneShortIndex(this), nextIndex - 1);
        if (index > toldOneShort) {
            toldOneShort = index;
            PeerFrame.of(new OneShortEncoder(), entry -> entry.term(term).index(index))
                    .queueOn(link);
        }
    }

    private int queueEntries() {
        long logEndIndex = getRaftLog().getNextIndex();
        long endIndex = Math.min(replication.mostToSend(this) + 1, reachedIndex + 1 + WINDOW_ENTRIES);
        if (nextIndex >= endIndex || calls - answeredCall > WINDOW_BYTES) {
            return 0;
        }
        if (fetch == null
                && logEndIndex - nextIndex > LogMemory.RECENT_ENTRIES) { // This thread must not wait for the disk.
            long fromIndex = nextIndex;
            fetch = CompletableFuture.supplyAsync(() -> read(fromIndex, endIndex), node.background());
            fetch.whenComplete((entries, failure) -> peers.wakeUp());
        }
        if (fetch != null && !fetch.isDone()) {
            return 0;
        }
        List<LogEntryProto> entries = fetch == null ? read(nextIndex, endIndex) : fetched();
        if (entries.isEmpty()) {
            probeFrom(logEndIndex, heartbeatDueNanos);
            return 0;
        }
        for (LogEntryProto entry : entries) {
            calls += entry.getSerializedSize();
        }
        if (queue(entries, calls)) {
            nextIndex += entries.size();
            getFollower().updateNextIndex(nextIndex);
        }
        return 1;
    }

    private List<LogEntryProto> fetched() {
        List<LogEntryProto> entries = fetch.join();
        fetch = null;
        return entries;
    }

    /** Stops short at an entry that has been compacted away meanwhile. */
    private List<LogEntryProto> read(long fromIndex, long endIndex) {
        List<LogEntryProto> entries = new ArrayList<>();
        int bytes = 0;
        long requestEndIndex = Math.min(endIndex, fromIndex + REQUEST_ENTRIES);
        for (long index = fromIndex; index < requestEndIndex && bytes < REQUEST_BYTES; index++) {
            LogEntryProto entry = ((DiskLog) getRaftLog()).entry(index);
            if (entry == null) {
                break;
            }
            entries.add(entry);
            bytes += entry.getSerializedSize();
        }
        return entries;
    }

    private boolean queue(List<LogEntryProto> entries, long call) {
        TermIndex previous = previous();
        if (previous == null && (nextIndex > 0 || getRaftLog().getStartIndex() > 0)) {
            sayBehind();
            return false;
        }
        // Never marked as initializing: a newcomer would refuse to vote if this leader died just after admitting it.
        AppendEntriesRequestProto.Builder request = AppendEntriesRequestProto.newBuilder()
                .setServerRequest(envelope)
                .setLeaderTerm(term)
                .setLeaderCommit(Math.min(getRaftLog().getLastCommittedIndex(), nextIndex - 1 + entries.size()))
                .addAllEntries(entries);
        if (previous != null) {
            request.setPreviousLog(previous.toProto());
        }
        queue(request.build(), call);
        return true;
    }

    /** The link copies what it is given, so one array serves for every append. */
    private void queue(AppendEntriesRequestProto request, long call) {
        int bodyBytes = request.getSerializedSize();
        RaftAppendEncoder append = new RaftAppendEncoder();
        if (frameBytes.length < PeerFrame.lengthOf(append, bodyBytes)) {
            frameBytes = new byte[PeerFrame.lengthOf(append, 2 * bodyBytes)];
        }
        PeerFrame frame = PeerFrame.in(frameBytes, append).numbered(call);
        append.previousStamp(probing ? probedStamp.join().timeNanos() : 0);
        Protos.fill(frame, request).queueOn(link, bodyBytes);
    }

    private TermIndex previous() {
        TermIndex logged = nextIndex == 0 ? null : getRaftLog().getTermIndex(nextIndex - 1);
        SnapshotInfo snapshot = getServer().getStateMachine().getLatestSnapshot();
        return logged == null && snapshot != null && snapshot.getIndex() == nextIndex - 1
                ? snapshot.getTermIndex()
                : logged;
    }

    /** Names the oldest checkpoint from which this log can carry on. */
    private void sayBehind() {
        SnapshotInfo snapshot = getServer().getStateMachine().getLatestSnapshot();
        long neededIndex = Math.min(getRaftLog().getStartIndex(), snapshot.getIndex());
        PeerFrame.of(new BehindEncoder(), behind -> behind.neededIndex(neededIndex))
                .queueOn(link);
        probeFrom(getRaftLog().getNextIndex(), node.clock().nanoTime() + heartbeatNanos);
    }

    private void onAppended(PeerFrame frame) {
        AppendEntriesReplyProto reply;
        try {
            reply = Protos.parse(AppendEntriesReplyProto.parser(), frame);
        } catch (IOException garbled) {
            link.close();
            return;
        }
        synchronized (getServer()) {
            if (!isRunning() || reply.getServerReply().getCallId() != term) {
                return;
            }
            silentNanos = 0;
            if (!voter) {
                getFollower().updateLastRpcResponseTime();
            }
            if (reply.getTerm() > term) {
                getLeaderState().onFollowerTerm(getFollower(), reply.getTerm());
            } else if (frame.call() > staleUpToCall && reply.getResult() != AppendResult.NOT_LEADER) {
                onAnswer(frame.call(), reply);
            }
        }
    }

    private void onAnswer(long call, AppendEntriesReplyProto reply) {
        if (reply.getResult() == AppendResult.INCONSISTENCY) {
            reachedIndex = reply.getNextIndex() - 1;
            probeFrom(
                    Math.min(reply.getNextIndex(), getRaftLog().getNextIndex()),
                    node.clock().nanoTime());
            return;
        }
        if (probing) {
            onProbeMatched(reply.getMatchIndex());
        } else {
            answeredCall = reply.getIsHearbeat() ? answeredCall : call;
            reachedIndex = Math.max(reachedIndex, reply.getMatchIndex());
        }
        getFollower().updateMatchIndex(reply.getMatchIndex());
        // This wakes a thread, and is needed only to admit a newcomer.
        if (getLeaderState().isFollowerBootstrapping(getFollower())) {
            getLeaderState().onFollowerSuccessAppendEntries(getFollower());
        }
    }

    /** A heartbeat's answer names an index only while the follower's disk has nothing left to write. */
    private void onProbeMatched(long syncedIndex) {
        reachedIndex = nextIndex - 1;
        if (syncedIndex < reachedIndex) {
            heartbeatDueNanos = node.clock().nanoTime() + PROBE_AGAIN_NANOS;
        } else {
            probing = false;
            answeredCall = calls;
        }
    }

    /** The log from here on is of use to the follower, as long as it answers. From any thread. */
    long oldestWantedIndex() {
        return isAway() ? Long.MAX_VALUE : reachedIndex;
    }

    private boolean isAway() {
        return silentNanos >= AWAY_NANOS;
    }

    boolean isSilent() {
        return isRunning() && silentNanos >= patienceNanos;
    }

    boolean isStopped() {
        return stopped;
    }

    @Override
    public void start() {
        started = true;
        peers.wakeUp();
    }

    @Override
    public boolean isRunning() {
        return started && !stopped && getRaftLog().isOpened();
    }

    @Override
    public CompletableFuture<LifeCycle.State> stopAsync() {
        stopped = true;
        return CompletableFuture.completedFuture(LifeCycle.State.CLOSED);
    }

    @Override
    public void notifyLogAppender() {
        peers.wakeUp();
    }

    @Override
    public void run() {
        throw new UnsupportedOperationException("a Replicator has no thread of its own");
    }

    @Override
    public long getCallId() {
        return calls;
    }

    @Override
    public Comparator<Long> getCallIdComparator() {
        return Long::compare;
    }
}
