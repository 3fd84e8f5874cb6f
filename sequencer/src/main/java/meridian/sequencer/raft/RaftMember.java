package meridian.sequencer.raft;

import java.io.IOException;
import java.nio.charset.StandardCharsets;
import java.nio.file.Path;
import java.util.List;
import java.util.UUID;
import java.util.function.Supplier;
import meridian.platform.Node;
import meridian.platform.NodeConfig;
import meridian.platform.NodeRole;
import meridian.sequencer.peer.Peers;
import meridian.sequencer.rejoin.Membership;
import meridian.sequencer.rejoin.Position;
import meridian.sequencer.rejoin.RejoinGuard;
import meridian.stream.net.Standing;
import org.apache.ratis.proto.RaftProtos.LogEntryProto;
import org.apache.ratis.protocol.RaftGroup;
import org.apache.ratis.protocol.RaftGroupId;
import org.apache.ratis.server.RaftServer;
import org.apache.ratis.server.raftlog.RaftLog;
import org.apache.ratis.server.storage.RaftStorage;

/**
 * This node's seat in the Raft group. It opens a Ratis server on whatever the disk holds, and opens another when the
 * log has to start again from a peer's checkpoint. While none is open the member takes no part.
 */
public final class RaftMember implements Standing, AutoCloseable {
    private final Node node;
    private final Peers peers;
    private final RejoinGuard guard;
    private final Supplier<? extends Base> base;
    private final RaftGroupId groupId;
    private final RaftFiles files;
    private final SlowLane lane;
    private final Transport transport;
    private final Inbox inbox;
    private final Replication replication = new Replication();
    private final Runnable onCommit;

    private volatile RatisServer server;
    private volatile boolean markedLost;
    private volatile boolean closed;
    private long announcedIndex;

    /** The newest server, even while it is withheld from use. Guarded by this. */
    private RatisServer opened;

    /** The durable checkpoint that the log continues. */
    public interface Base {
        Position position();

        Membership membership();
    }

    /** @param onCommit called on any thread when there may be more committed entries */
    public RaftMember(Node node, Peers peers, RejoinGuard guard, Supplier<? extends Base> base, Runnable onCommit) {
        this.node = node;
        this.peers = peers;
        this.guard = guard;
        this.base = base;
        this.onCommit = onCommit;
        groupId =
                RaftGroupId.valueOf(UUID.nameUUIDFromBytes(node.cluster().name().getBytes(StandardCharsets.UTF_8)));
        files = new RaftFiles(node.config().directory(), groupId);
        lane = new SlowLane(node.background());
        transport = new Transport(node, peers, guard, replication);
        inbox = new Inbox(this, peers, guard, onCommit);
    }

    /** Opens a server in the background, in place of any that is open. */
    public void reopenSoon() {
        peers.post(this::reopen);
    }

    private void reopen() {
        server = null;
        peers.hangUpAll();
        lane.add(this::replace, () -> node.halt("the Raft log cannot be opened in " + files.root()));
    }

    private synchronized void replace() throws IOException {
        RatisServer old = opened;
        server = null;
        boolean remembers = old != null && old.isAlive();
        if (remembers) {
            guard.remember(old.last());
        }
        if (old != null) {
            old.close();
        }
        if (closed) {
            return;
        }
        opened = openRepairing();
        if (!remembers) {
            guard.distrust(files.isMarkedLost() || opened.last().equals(Position.NONE));
        }
        markedLost = files.isMarkedLost();
        RatisInternals.afterFlush(opened.log(), wakeCommitThread -> () -> afterFlush(wakeCommitThread));
        server = opened;
        peers.wakeUp();
        onCommit.run();
    }

    private RatisServer openRepairing() throws IOException {
        Base from = base.get();
        files.prepareForOpening();
        try {
            return openContinuing(from);
        } catch (IOException | RuntimeException e) {
            return openAfresh(from, e);
        }
    }

    /** If an empty log will not open either, the old one was not to blame: the disk may just be full. */
    private RatisServer openAfresh(Base from, Exception cause) throws IOException {
        boolean wasMarked = files.isMarkedLost();
        files.markLost();
        Path evidence = files.setAside(node.clock().epochNanos());
        RatisServer fresh;
        try {
            fresh = open(from);
        } catch (IOException | RuntimeException e) {
            files.putBack(evidence);
            if (!wasMarked) {
                files.unmarkLost();
            }
            throw e;
        }
        guard.distrust(true);
        node.admin().event("damage", 0, "the Raft log is unusable, and kept in " + evidence + ": " + cause);
        return fresh;
    }

    private RatisServer openContinuing(Base from) throws IOException {
        RatisServer candidate = open(from);
        RaftLog log = candidate.log();
        long baseIndex = from.position().index();
        long startIndex = log.getStartIndex();
        boolean empty = startIndex == RaftLog.INVALID_LOG_INDEX;
        if (empty || startIndex == baseIndex + 1 || log.contains(Protos.termIndex(from.position()))) {
            return candidate;
        }
        candidate.close();
        if (startIndex > baseIndex) {
            throw new IOException("it starts at entry " + startIndex + ", and no checkpoint leads up to that");
        }
        // The log ends before the checkpoint or disagrees with it, so the checkpoint has all of it that counts.
        files.discardLog();
        return open(from);
    }

    private RatisServer open(Base from) throws IOException {
        int self = node.config().id();
        List<Integer> voters = from.position().equals(Position.NONE)
                ? node.cluster().nodes(NodeRole.SEQUENCER).stream()
                        .map(NodeConfig::id)
                        .toList()
                : from.membership().voters();
        Hooks hooks = new Hooks(from.position(), peers::wakeUp, this::onApplied, this::onLogFailure);
        RaftServer built = RaftServer.newBuilder()
                .setServerId(Protos.peerId(self))
                .setGroup(RaftGroup.valueOf(groupId, Protos.peers(voters.contains(self) ? voters : List.of())))
                .setOption(RaftStorage.StartupOption.RECOVER)
                .setProperties(RatisSettings.of(node.cluster(), files.root()))
                .setParameters(RatisPlugin.parametersFor(transport))
                .setStateMachine(hooks)
                .build();
        RatisServer fresh = new RatisServer(built, groupId, hooks);
        try {
            fresh.start();
        } catch (IOException | RuntimeException e) {
            fresh.close();
            throw e;
        }
        return fresh;
    }

    private void afterFlush(Runnable wakeCommitThread) {
        if (replication.hasFollowers()) {
            peers.wakeUp();
        } else {
            wakeCommitThread.run();
        }
    }

    /** Otherwise a commit is noticed sooner, on its way to or from the followers. */
    private void onApplied() {
        if (leads() && !replication.hasFollowers()) {
            peers.wakeUp();
            onCommit.run();
        }
    }

    /** Commits what the followers' answers allow. For the consensus thread. */
    public void commit() {
        replication.commit();
        // Ratis's own thread may have got there first.
        long committedIndex = replication.hasFollowers() ? committedIndex() : announcedIndex;
        if (committedIndex > announcedIndex) {
            announcedIndex = committedIndex;
            onCommit.run();
        }
    }

    private void onLogFailure(Throwable cause) {
        if (!closed && server != null) {
            node.halt("the Raft log cannot be written (is the disk full?): " + cause);
        }
    }

    /** Sends followers what they lack. For the consensus thread. */
    public int replicate(long nowNanos) {
        RatisServer open = server;
        if (open != null && !open.isAlive() && !closed) {
            reopen(); // Ratis shuts itself down when it has been voted out of the group.
        }
        if (markedLost && open != null && guard.isTrusted()) {
            markedLost = false;
            lane.add(files::unmarkLost, () -> {});
        }
        return replication.doWork(nowNanos);
    }

    /** Starts an election in the background. For the consensus thread. */
    public void stand(long afterTerm) {
        RatisServer open = server;
        lane.offer(() -> open.stand(afterTerm), () -> {});
    }

    public long leaderMessages() {
        return inbox.leaderMessages();
    }

    public boolean leaderHungUp() {
        return inbox.leaderHungUp();
    }

    /** Null while no server is open. */
    public RatisServer server() {
        return server;
    }

    SlowLane lane() {
        return lane;
    }

    @Override
    public int members() {
        RatisServer open = server;
        return open == null ? 0 : open.votersIfAmongThem();
    }

    public Membership membership() {
        RatisServer open = server;
        return open == null ? Membership.UNKNOWN : open.membership();
    }

    public long term() {
        RatisServer open = server;
        return open == null ? 0 : open.term();
    }

    /** 0 if none is known. */
    public int leaderId() {
        RatisServer open = server;
        return open == null ? 0 : open.leaderId();
    }

    @Override
    public boolean leads() {
        RatisServer open = server;
        return open != null && open.leads();
    }

    public long committedIndex() {
        RatisServer open = server;
        return open == null ? RaftLog.INVALID_LOG_INDEX : open.committedIndex();
    }

    /** Null unless the entry is committed and in the log. May read the disk. */
    public Committed committed(long index) {
        RatisServer open = server;
        LogEntryProto entry = open == null || index > open.committedIndex() ? null : LogReads.entry(open.log(), index);
        return entry == null ? null : new Committed(entry);
    }

    /**
     * Drops entries that the durable checkpoint covers: those up to {@code spareIndex} unless a follower is still
     * catching up, and those up to {@code overdueIndex} in any case. Blocks on the disk.
     */
    public void compact(Position checkpoint, long spareIndex, long overdueIndex) throws IOException {
        purge(checkpoint, Math.max(overdueIndex, Math.min(spareIndex, replication.oldestWantedIndex() - 1)));
        files.freeSpent();
    }

    private synchronized void purge(Position checkpoint, long upToIndex) throws IOException {
        RatisServer open = server;
        if (open != null && open.isAlive()) {
            files.holdSegmentsUpTo(upToIndex);
            open.compact(checkpoint, upToIndex);
        }
    }

    @Override
    public synchronized void close() {
        closed = true;
        server = null;
        if (opened != null) {
            opened.close();
        }
    }
}
