package meridian.sequencer.raft;

import java.io.IOException;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.List;
import java.util.SplittableRandom;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.function.BooleanSupplier;
import java.util.function.Consumer;
import java.util.stream.LongStream;
import meridian.platform.Node;
import meridian.platform.Setting;
import meridian.platform.net.Link;
import meridian.sequencer.intake.ReplicatedLog;
import meridian.sequencer.peer.Peers;
import meridian.sequencer.raft.engine.Append;
import meridian.sequencer.raft.engine.Appended;
import meridian.sequencer.raft.engine.Guard;
import meridian.sequencer.raft.engine.LogStore;
import meridian.sequencer.raft.engine.Raft;
import meridian.sequencer.raft.engine.VoteWanted;
import meridian.sequencer.rejoin.Membership;
import meridian.sequencer.rejoin.Position;
import meridian.stream.PromotionFence;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * The engine and its log, for one opening of that log. Only the consensus thread drives the engine, and after each step it publishes
 * what other threads may ask.
 */
public final class RaftServer {
    private static final Logger LOG = LoggerFactory.getLogger(RaftServer.class);

    /** A report is some tens of milliseconds old. */
    private static final long CLOSE_BEHIND_ENTRIES = 256;

    private final Node node;
    private final int self;
    private final Peers peers;
    private final DiskLog log;
    private final RaftLinks links;
    private final Raft raft;
    private final PromotionFence fence;
    private final LogReader appliersReader;
    private final Runnable onCommit;
    private final List<Order> orders = new ArrayList<>();
    private long loggedTerm;
    private long reportedDamage = LogStore.NO_INDEX;
    private boolean retired;

    private volatile Standing standing;
    private volatile long committedIndex;
    private volatile boolean holdsInput;

    /** One object, so that no thread pairs "leads" with another term. */
    private record Standing(long term, int leaderId, boolean leads, boolean takesInput) {}

    /** Something that the leader has been asked to do, and has begun. */
    private record Order(
            CompletableFuture<Void> result, BooleanSupplier isDone, BooleanSupplier isOver, String failure) {}

    RaftServer(Node node, Peers peers, DiskLog log, Guard guard, PromotionFence fence, Runnable onCommit) {
        this.fence = fence;
        this.node = node;
        this.peers = peers;
        this.log = log;
        this.onCommit = onCommit;
        self = node.config().id();
        links = new RaftLinks(node, peers, this::step);
        raft = new Raft(
                self,
                TimeUnit.MILLISECONDS.toNanos(node.cluster().get(Setting.ELECTION_TIMEOUT_MS)),
                log,
                links,
                guard,
                new SplittableRandom(node.incarnation() + 31L * self),
                node.clock().nanoTime());
        appliersReader = log.newReader();
        standing = new Standing(raft.term(), Raft.NOBODY, false, false);
        committedIndex = raft.committedIndex();
    }

    // For the consensus thread.

    /** Takes note of closed links and completed writes. */
    void commit() {
        links.review(raft);
        log.report(raft);
        publish();
    }

    int doWork(long nowNanos) {
        int work = raft.doWork(nowNanos);
        publish();
        links.flush();
        if (!orders.isEmpty()) {
            reviewOrders();
        }
        if (reportedDamage < log.damagedIndex()) {
            reportedDamage = log.damagedIndex();
            node.admin()
                    .event(
                            "damage",
                            0,
                            "the Raft log cannot be read at entry " + reportedDamage
                                    + ", so followers that lack it take a checkpoint");
        }
        if (loggedTerm != standing.term() && standing.leaderId() != Raft.NOBODY && !standing.leads()) {
            loggedTerm = standing.term();
            LOG.info("sequencer {} follows {} in term {}", self, standing.leaderId(), loggedTerm);
        }
        return work;
    }

    long idleNanos() {
        return raft.idleNanos();
    }

    /** Returns the entry's index, or {@link ReplicatedLog#REFUSED}. It copies the entry. */
    public long propose(long term, ByteBuffer entry) {
        long index = holdsInput || fence.shutsOutTerm(term) ? Raft.REFUSED : raft.propose(term, entry);
        log.flush();
        return index == Raft.REFUSED ? ReplicatedLog.REFUSED : index;
    }

    void onAppend(int leader, Link link, Append append) {
        if (fence.shutsOutTerm(append.term)) {
            return;
        }
        try {
            raft.onAppend(leader, links.numberOf(link), append);
            publish();
        } catch (RuntimeException e) {
            halt(e);
        }
    }

    void onAppended(int follower, Appended answer) {
        try {
            raft.onAppended(follower, answer);
            publish();
        } catch (RuntimeException e) {
            halt(e);
        }
    }

    void onOneShort(long term, long index) {
        try {
            raft.onOneShort(term, index);
            publish();
        } catch (RuntimeException e) {
            halt(e);
        }
    }

    void onVoteWanted(int candidate, Link link, VoteWanted request) {
        if (!fence.shutsOutTerm(request.term())) {
            step(engine -> engine.onVoteWanted(candidate, links.numberOf(link), request));
        }
    }

    /** For whatever is rare enough to allocate. */
    void step(Consumer<Raft> call) {
        try {
            if (!retired) {
                links.review(raft);
                call.accept(raft);
                publish();
            }
        } catch (RuntimeException e) {
            halt(e);
        }
    }

    /** Messages are checked as they are read, so this is a bug. Whoever passed the message on would only close its link. */
    private void halt(RuntimeException cause) {
        LOG.error("the Raft engine has failed", cause);
        node.halt("the Raft engine has failed: " + cause);
    }

    private void publish() {
        log.flush();
        Standing known = standing;
        if (known.term() != raft.term()
                || known.leaderId() != raft.leaderId()
                || known.leads() != raft.leads()
                || known.takesInput() != raft.takesInput()) {
            standing = new Standing(raft.term(), raft.leaderId(), raft.leads(), raft.takesInput());
        }
        if (committedIndex != raft.committedIndex()) {
            committedIndex = raft.committedIndex();
            onCommit.run();
        }
    }

    /** The engine is driven no more. */
    void retire() {
        retired = true;
        standing = new Standing(standing.term(), Raft.NOBODY, false, false);
        reviewOrders();
    }

    private void reviewOrders() {
        for (Order order : List.copyOf(orders)) {
            if (order.isDone().getAsBoolean()) {
                orders.remove(order);
                order.result().complete(null);
            } else if (retired || order.isOver().getAsBoolean()) {
                orders.remove(order);
                order.result().completeExceptionally(new IOException(order.failure()));
            }
        }
    }

    long leaderMessages() {
        return raft.leaderMessages();
    }

    boolean leaderHungUp() {
        return raft.leaderHungUp();
    }

    /** Whether the leader of the term before asked this member to take over. */
    public boolean wasHandedTheLeadOf(long term) {
        return raft.wasHandedTheLeadOf(term);
    }

    /** Steps down, and stands again. For the consensus thread. */
    public void standAfter(long laterTerm) {
        step(engine -> {
            engine.onLaterTerm(laterTerm);
            engine.stand(laterTerm);
        });
    }

    /** How many followers have on disk what this leader has not. */
    public int followersAheadOfDisk() {
        return raft.followersAheadOfDisk();
    }

    /** Whether it leads, and the newest entry that names the members is committed and names one set. */
    public boolean membersAreSettled() {
        return raft.membersAreSettled();
    }

    /** See {@link CommittedLog#compact}. Returns what is left to do on the disk. */
    SlowLane.Task compact(Position checkpoint, long spareIndex, long overdueIndex) {
        long upToIndex = Math.max(overdueIndex, Math.min(spareIndex, raft.oldestWantedIndex() - 1));
        return log.compact(checkpoint, Math.min(upToIndex, committedIndex));
    }

    /** For the applier's thread. */
    Committed committed(long index) {
        return index > committedIndex ? null : appliersReader.entry(index);
    }

    // The rest is for any thread. An order's result completes on the consensus thread.

    /** Asks the successor to stand, and takes no input meanwhile. It abandons a change of members that is not yet in the log. */
    public CompletableFuture<Void> handOver(int successor) {
        return order(
                () -> raft.handOver(successor),
                () -> raft.leaderId() == successor,
                () -> !raft.isHandingOver(),
                "sequencer " + successor + " has not taken over");
    }

    /**
     * Completes when a newcomer has caught up and the change is committed. The two must differ by one member: a leader that is elected in
     * the middle goes straight to the new voters, which is safe only if any two majorities overlap.
     */
    public CompletableFuture<Void> changeVoters(List<Integer> from, List<Integer> to) {
        List<Integer> differing = new Membership(from, to)
                .everybody().stream()
                        .filter(id -> from.contains(id) != to.contains(id))
                        .toList();
        return order(
                () -> differing.size() == 1
                        && membership().equals(Membership.of(from))
                        && (to.size() > from.size()
                                ? raft.addMember(differing.get(0))
                                : raft.removeMember(differing.get(0))),
                () -> raft.membersAreSettled() && membership().equals(Membership.of(to)),
                () -> raft.membersAreSettled() || !raft.leads(),
                "the change was given up");
    }

    private CompletableFuture<Void> order(
            BooleanSupplier begin, BooleanSupplier isDone, BooleanSupplier isOver, String failure) {
        CompletableFuture<Void> result = new CompletableFuture<>();
        peers.post(() -> {
            if (!retired && begin.getAsBoolean()) {
                publish();
                orders.add(new Order(result, isDone, isOver, failure));
            } else {
                result.completeExceptionally(
                        new IOException("this sequencer does not lead, or is busy with another change"));
            }
        });
        return result;
    }

    DiskLog log() {
        return log;
    }

    public long term() {
        return standing.term();
    }

    public boolean leads() {
        return standing.leads();
    }

    /** The term that this member leads, once an entry of it is committed, unless it is handing over. */
    public long readyLeaderTerm() {
        Standing known = standing;
        return known.takesInput() && !holdsInput ? known.term() : ReplicatedLog.NOT_LEADING;
    }

    /** Meanwhile it takes no input, even if it leads. */
    public void holdInput(boolean held) {
        holdsInput = held;
    }

    /** 0 if none is known. */
    public int leaderId() {
        return standing.leaderId();
    }

    public long committedIndex() {
        return committedIndex;
    }

    public long flushedIndex() {
        return log.syncedIndex();
    }

    public Position last() {
        return log.last();
    }

    public Membership membership() {
        return log.members();
    }

    /** An entry as it would be if it were committed; null if the log does not hold it. May read the disk. */
    public Committed asIfCommitted(long index) {
        return log.newReader().entry(index);
    }

    /** An entry that has been compacted away counts as one. */
    public boolean hasInputAfter(long index) {
        return LongStream.rangeClosed(index + 1, last().index()).anyMatch(later -> !log.namesMembers(later));
    }

    /** Whether a peer's log, as last reported, could complete a majority for this one without catching up first. */
    public boolean isCloseBehind(Position peerLast) {
        return committedIndex - peerLast.index() <= CLOSE_BEHIND_ENTRIES;
    }
}
