package meridian.sequencer.raft;

import java.io.IOException;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.concurrent.atomic.AtomicLong;
import java.util.concurrent.locks.LockSupport;
import java.util.stream.LongStream;
import meridian.platform.Daemons;
import meridian.sequencer.intake.ReplicatedLog;
import meridian.sequencer.rejoin.Membership;
import meridian.sequencer.rejoin.Position;
import org.agrona.CloseHelper;
import org.apache.ratis.conf.RaftProperties;
import org.apache.ratis.proto.RaftProtos.AppendEntriesReplyProto;
import org.apache.ratis.proto.RaftProtos.AppendEntriesRequestProto;
import org.apache.ratis.proto.RaftProtos.LogEntryProto;
import org.apache.ratis.proto.RaftProtos.RequestVoteReplyProto;
import org.apache.ratis.proto.RaftProtos.RequestVoteRequestProto;
import org.apache.ratis.proto.RaftProtos.StartLeaderElectionRequestProto;
import org.apache.ratis.proto.RaftProtos.StateMachineLogEntryProto;
import org.apache.ratis.protocol.ClientId;
import org.apache.ratis.protocol.RaftClientReply;
import org.apache.ratis.protocol.RaftGroup;
import org.apache.ratis.protocol.RaftGroupId;
import org.apache.ratis.protocol.RaftGroupMemberId;
import org.apache.ratis.protocol.RaftPeerId;
import org.apache.ratis.protocol.SetConfigurationRequest;
import org.apache.ratis.server.RaftConfiguration;
import org.apache.ratis.server.RaftServer;
import org.apache.ratis.server.ServerFactory;
import org.apache.ratis.server.leader.LeaderState;
import org.apache.ratis.server.storage.RaftStorage;
import org.apache.ratis.statemachine.SnapshotInfo;
import org.apache.ratis.thirdparty.com.google.protobuf.UnsafeByteOperations;
import org.apache.ratis.util.IOUtils;
import org.apache.ratis.util.LifeCycle;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** One life of a Ratis server, in our terms. Any thread may call. */
public final class RatisServer implements AutoCloseable {
    private static final Logger LOG = LoggerFactory.getLogger(RatisServer.class);

    /** A report is some tens of milliseconds old. */
    private static final long CLOSE_BEHIND_ENTRIES = 256;

    private static final long CLOSING_SECONDS = 30;
    private static final long CLOSING_POLL_NANOS = 1_000_000;

    private final RaftServer server;
    private final RaftServer.Division division;
    private final RaftGroupId groupId;
    private final Hooks hooks;
    private final Franchise franchise;
    private final Election election;
    private final ClientId clientId = ClientId.randomId();
    private final AtomicLong calls = new AtomicLong();
    private final OneShort oneShort = new OneShort();
    private volatile DiskLog log;
    private volatile boolean holdsInput;

    private RatisServer(RaftServer server, RaftGroupId groupId, Hooks hooks) throws IOException {
        this.server = server;
        this.groupId = groupId;
        this.hooks = hooks;
        division = server.getDivision(groupId);
        franchise = new Franchise(server, division);
        election = new Election(division, this::last, this::membership);
        RatisInternals.appendOnCallingThread(division);
        RatisInternals.useLog(division, this::makeLog);
    }

    private DiskLog makeLog() {
        log = new DiskLog(
                division.getMemberId(), division.getRaftStorage(), server.getProperties(), hooks, this::afterSync);
        return log;
    }

    /** A leader with followers counts the copies as it feeds them. */
    private void afterSync() {
        if (leads()) {
            hooks.onProgress();
            if (division.getRaftConf().getCurrentPeers().size() == 1) {
                RatisInternals.updateCommitSoon(division);
            }
        }
    }

    static RatisServer start(int self, RaftGroup group, RaftProperties properties, ServerFactory transport, Hooks hooks)
            throws IOException {
        RaftServer server = RaftServer.newBuilder()
                .setServerId(Protos.peerId(self))
                .setGroup(group)
                .setOption(RaftStorage.StartupOption.RECOVER)
                .setProperties(properties)
                .setParameters(RatisPlugin.parametersFor(transport))
                .setStateMachine(hooks)
                .build();
        RatisServer fresh = new RatisServer(server, group.getGroupId(), hooks);
        try {
            server.start();
            RatisInternals.stopPauseMonitor(server);
            fresh.franchise.onOpened();
            fresh.election.start();
        } catch (IOException | RuntimeException e) {
            fresh.close();
            throw e;
        }
        return fresh;
    }

    DiskLog log() {
        return log;
    }

    public boolean isAlive() {
        return division.getInfo().isAlive() && log.isOpened();
    }

    public long term() {
        return division.getInfo().getCurrentTerm();
    }

    boolean followsIn(long term) {
        return division.getInfo().isFollower() && term() == term;
    }

    public boolean leads() {
        return division.getInfo().isLeader();
    }

    /**
     * The term that this member leads, once an entry of it is committed. Ratis's own word comes later, after it has saved the members.
     * The term is read first, so the answer can be out of date but never names a term that was not ours.
     */
    public long readyLeaderTerm() {
        long term = term();
        return !holdsInput && leads() && log.hasCommittedIn(term) && term() == term ? term : ReplicatedLog.NOT_LEADING;
    }

    /** Meanwhile it takes no input, even if it leads. */
    public void holdInput(boolean held) {
        holdsInput = held;
    }

    /** 0 if none is known. */
    public int leaderId() {
        RaftPeerId leader = division.getInfo().getLeaderId();
        return leader == null ? 0 : Protos.nodeId(leader);
    }

    long committedIndex() {
        return log.getLastCommittedIndex();
    }

    public long flushedIndex() {
        return log.getFlushIndex();
    }

    public Position last() {
        Position logged = log.last();
        SnapshotInfo snapshot = hooks.getLatestSnapshot();
        return logged.equals(Position.NONE) && snapshot != null ? Protos.position(snapshot.getTermIndex()) : logged;
    }

    /** An entry as it would be if it were committed; null if the log does not hold it. May read the disk. */
    public Committed asIfCommitted(long index) {
        LogEntryProto entry = log.entry(index);
        return entry == null ? null : Committed.of(entry);
    }

    public boolean hasInputAfter(long index) {
        return LongStream.rangeClosed(index + 1, last().index())
                .mapToObj(log::get)
                .anyMatch(entry -> entry == null || !entry.hasConfigurationEntry());
    }

    public Membership membership() {
        RaftConfiguration configuration = division.getRaftConf();
        return new Membership(
                Protos.nodeIds(configuration.getCurrentPeers()), Protos.nodeIds(configuration.getPreviousPeers()));
    }

    /** How many followers have on disk what this leader has not. */
    public int followersAheadOfDisk() {
        long[] matched = division.getInfo().getFollowerMatchIndices();
        int ahead = 0;
        for (int i = 0; matched != null && i < matched.length; i++) {
            ahead += matched[i] > flushedIndex() ? 1 : 0;
        }
        return ahead;
    }

    /**
     * Straight into the log. Submitters number their batches, so Ratis need not track a request or remember its reply.
     *
     * @param handingOver asked under the lock, so that no entry follows the one which a successor is told is the last
     */
    public long propose(long term, byte[] entry, AtomicBoolean handingOver) {
        LogEntryProto.Builder logged = LogEntryProto.newBuilder()
                .setTerm(term)
                .setStateMachineLogEntry(
                        StateMachineLogEntryProto.newBuilder().setLogData(UnsafeByteOperations.unsafeWrap(entry)));
        synchronized (division) {
            if (readyLeaderTerm() != term || handingOver.get()) {
                return ReplicatedLog.REFUSED;
            }
            long index = log.getNextIndex();
            return log.appendEntry(logged.setIndex(index).build()).isCompletedExceptionally()
                    ? ReplicatedLog.REFUSED
                    : index;
        }
    }

    CompletableFuture<AppendEntriesReplyProto> append(AppendEntriesRequestProto request) {
        try {
            refuseIfItWouldUndoTheMembers(request);
            return server.appendEntriesAsync(request);
        } catch (IOException e) {
            return CompletableFuture.failedFuture(e);
        }
    }

    /**
     * Ratis forgets every change of members from an append's first entry on, although it keeps the entries after a copy of what it
     * has. Such a copy can come late, over a link that the leader has given up. A refusal at worst has the leader probe again.
     */
    private void refuseIfItWouldUndoTheMembers(AppendEntriesRequestProto request) throws IOException {
        if (request.getEntriesCount() == 0) {
            return;
        }
        LogEntryProto newest = request.getEntries(request.getEntriesCount() - 1);
        if (newest.getIndex() < division.getRaftConf().getLogEntryIndex()
                && log.termAt(newest.getIndex()) == newest.getTerm()) {
            throw new IOException("a late copy of the entries up to " + newest.getIndex());
        }
    }

    void onOneShort(long leaderTerm, long index) {
        log.updateCommitIndex(oneShort.onOneShort(leaderTerm, index), leaderTerm, false);
    }

    void onWritten(long leaderTerm, long index) {
        log.updateCommitIndex(oneShort.onWritten(leaderTerm, index), leaderTerm, false);
    }

    RequestVoteReplyProto vote(RequestVoteRequestProto request, boolean hearsALeader) throws IOException {
        return request.getPreVote()
                ? franchise.preVote(request, last(), hearsALeader)
                : franchise.vote(request, this::last);
    }

    void takeOver(StartLeaderElectionRequestProto request) throws IOException {
        synchronized (division) {
            if (server.startLeaderElection(request).getServerReply().getSuccess()) {
                election.standAtOnce();
            }
        }
    }

    /** Stands at once, as if the last leader had asked. Ratis declines if a later term has begun since. */
    void stand(long term) throws IOException {
        RaftPeerId leader = division.getInfo().getLeaderId();
        RaftGroupMemberId from = RaftGroupMemberId.valueOf(leader == null ? server.getId() : leader, groupId);
        if (term > 0 && followsIn(term) && last().term() == term) {
            takeOver(takeOverRequest(from, server.getId()));
        }
    }

    /** Becomes a follower in that term, unless it has got there already. */
    void leapTo(long term) {
        synchronized (division) {
            if (term() < term) {
                RatisInternals.follow(division, term, "a recovery goes on in a later term");
            }
        }
    }

    /** For a leader that no majority answers. */
    void stepDown(long term) {
        synchronized (division) {
            if (leads() && term() == term) {
                LOG.warn("sequencer {} steps down in term {}: no majority answers it", server.getId(), term);
                RatisInternals.follow(division, term, LeaderState.StepDownReason.LOST_MAJORITY_HEARTBEATS);
            }
        }
    }

    /** Has a successor stand at once, if its log has reached the present end of this one. */
    StartLeaderElectionRequestProto takeOverRequest(int successor) {
        synchronized (division) {
            return takeOverRequest(division.getMemberId(), Protos.peerId(successor));
        }
    }

    private StartLeaderElectionRequestProto takeOverRequest(RaftGroupMemberId from, RaftPeerId to) {
        return StartLeaderElectionRequestProto.newBuilder()
                .setServerRequest(Protos.envelope(from, to))
                .setLeaderLastEntry(Protos.termIndex(last()).toProto())
                .build();
    }

    /**
     * Blocks until a newcomer has caught up and the change is committed, or throws. The two must differ by one member: a
     * leader elected in the middle goes straight to the new voters, which is safe only if any two majorities overlap.
     */
    public void changeVoters(List<Integer> from, List<Integer> to) throws IOException {
        var arguments = SetConfigurationRequest.Arguments.newBuilder()
                .setMode(SetConfigurationRequest.Mode.COMPARE_AND_SET)
                .setServersInCurrentConf(Protos.peers(from))
                .setServersInNewConf(Protos.peers(to))
                .build();
        require(server.setConfiguration(
                new SetConfigurationRequest(clientId, server.getId(), groupId, calls.incrementAndGet(), arguments)));
    }

    /** Whether a peer's log, as last reported, could complete a majority for this one without catching up first. */
    public boolean isCloseBehind(Position peerLast) {
        return committedIndex() - peerLast.index() <= CLOSE_BEHIND_ENTRIES;
    }

    /** Whether the newest entry that names the members is committed, and names one set, and Ratis would take a change. */
    public boolean membersAreSettled() {
        RaftConfiguration members = division.getRaftConf();
        return members.getPreviousPeers().isEmpty()
                && members.getLogEntryIndex() <= committedIndex()
                && division.getInfo().isLeaderReady();
    }

    private static void require(RaftClientReply reply) throws IOException {
        if (!reply.isSuccess()) {
            throw reply.getException();
        }
    }

    /** Lets go of whole segments up to the index, which a durable checkpoint covers. */
    void compact(Position checkpoint, long upToIndex) throws IOException {
        hooks.onCheckpoint(checkpoint);
        IOUtils.getFromFuture(
                log.purge(Math.min(upToIndex, division.getInfo().getLastAppliedIndex())), () -> "compaction");
    }

    /**
     * Returns only when this server can no longer touch the log. Ratis's own method returns at once if it has already begun
     * to close itself.
     */
    @Override
    public void close() throws IOException {
        election.close();
        new Daemons("ratis-close").newThread(this::beginClosing).start();
        long startNanos = System.nanoTime();
        while (division.getInfo().getLifeCycleState() != LifeCycle.State.CLOSED) {
            if (System.nanoTime() - startNanos > TimeUnit.SECONDS.toNanos(CLOSING_SECONDS)) {
                throw new IOException("Ratis has not closed its log in " + CLOSING_SECONDS + " s (is the disk stuck?)");
            }
            LockSupport.parkNanos(CLOSING_POLL_NANOS);
        }
    }

    private void beginClosing() {
        division.close();
        CloseHelper.quietClose(server); // Only thread pools, which take up to half a second to notice.
    }
}
