package meridian.replica;

import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.function.BooleanSupplier;
import meridian.core.DamagedStateException;
import meridian.core.UnknownVersionException;
import meridian.platform.Duty;
import meridian.platform.Node;
import meridian.platform.net.Network;
import meridian.replica.archive.ArchiveWriter;
import meridian.replica.host.RoleLine;
import meridian.replica.host.Standing;
import meridian.stream.StreamTail;

/** The thread that owns the core. It applies records, takes the roles' short looks, scrubs, and does nothing else. */
final class CoreThread implements Duty {
    private static final long UPKEEP_NANOS = TimeUnit.MILLISECONDS.toNanos(2);
    /** The roles and the archive do not say when they have made room. */
    private static final long HELD_BACK_NAP_NANOS = TimeUnit.MICROSECONDS.toNanos(500);

    private static final long STOPPED_NAP_NANOS = TimeUnit.MILLISECONDS.toNanos(10);

    private final boolean onOrderPath;
    private final StreamTail tail;
    private final CoreOutput output;
    private final Network network;
    private final Network replicaThread;
    private final Mailbox mailbox;
    private final SlabSupply slabSupply;
    private final LookBudget lookBudget;

    private Follower follower; // None while the replica is loading or fenced.
    private RoleLine[] lines = {};
    private final BooleanSupplier looksWait = () -> LookBudget.anyWaits(lines);
    private long nextUpkeepNanos;
    private long idleNanos = STOPPED_NAP_NANOS;

    private volatile long head;
    private volatile long oldest;
    private volatile boolean halfFull;
    private volatile boolean mayHoldBack;

    CoreThread(Node node, Network network, StreamTail tail, CoreOutput output, Network replicaThread) {
        onOrderPath = node.config().executesOrders();
        this.tail = tail;
        this.output = output;
        this.network = network;
        this.replicaThread = replicaThread;
        mailbox = new Mailbox(network);
        slabSupply = new SlabSupply(node.background());
        lookBudget = new LookBudget(node.clock());
        nextUpkeepNanos = node.clock().nanoTime();
        oldest = tail.oldest();
    }

    /** For the replica's thread, which must not touch the core again before {@link #stop} has completed. */
    void follow(Follower next, List<RoleLine> nextLines, ArchiveWriter archive) {
        mailbox.execute(() -> {
            output.connect(nextLines.stream().map(RoleLine::ring).toList(), archive);
            follower = next;
            lines = nextLines.toArray(RoleLine[]::new);
            follower.begin();
        });
    }

    CompletableFuture<Void> stop() {
        return CompletableFuture.runAsync(this::dropCore, mailbox);
    }

    /**
     * For the replica's thread.
     *
     * @param waitsForWitnesses whether to pause while half of a ring is uncertified, rather than overfill it
     */
    void setPace(boolean waitsForWitnesses) {
        if (mayHoldBack != waitsForWitnesses) {

            mayHoldBack = waitsForWitnesses;
            wakeUp();
        }
    }

    @Override
    public int doWork(long nowNanos) {
        int work = mailbox.poll();
        idleNanos = STOPPED_NAP_NANOS;
        boolean upkeepDue = nowNanos - nextUpkeepNanos >= 0;
        if (follower != null) {
            try {
                work += follow(nowNanos, upkeepDue);
            } catch (UnknownVersionException | DamagedStateException e) {
                follower.standing().fail(e);
                replicaThread.wakeUp();
                dropCore();
            }
        }
        if (upkeepDue) {
            nextUpkeepNanos = nowNanos + UPKEEP_NANOS;
            head = tail.head();
            oldest = tail.oldest();
        }
        return work;
    }

    private int follow(long nowNanos, boolean upkeepDue) {
        Standing standing = follower.standing();
        boolean archiveHasRoom = output.advanceArchive(follower.applied(), standing.certified());
        if (follower.isLentOut()) {
            return 0;
        }
        if (halfFull != output.isHalfFullAfter(standing.certified())) {
            halfFull = !halfFull;
        }
        boolean mayApply = rolesHaveRoom(nowNanos) && archiveHasRoom && !(halfFull && mayHoldBack);
        int records = mayApply ? follower.apply(looksWait) : 0;
        if (records > 0) {
            replicaThread.wakeUp();
            for (RoleLine line : lines) {
                line.onApplied();
            }
        }
        int looks = lookBudget.takeLooks(lines, follower.core(), records > 0);
        follower.scrub(nowNanos);
        slabSupply.poll(follower.core());
        if (upkeepDue) {
            follower.summarise();
        }
        idleNanos = mayApply ? Math.min(tail.idleNanos(), follower.idleNanos(UPKEEP_NANOS)) : HELD_BACK_NAP_NANOS;
        if (follower.lendOutIfDue()) {
            replicaThread.wakeUp();
        }
        return records + looks;
    }

    private boolean rolesHaveRoom(long nowNanos) {
        boolean room = true;
        for (RoleLine line : lines) {
            room &= !line.holdsCoreBack(nowNanos);
        }
        return room;
    }

    private void dropCore() {
        follower = null;
        lines = new RoleLine[0];
        halfFull = false;
        output.connect(List.of(), null);
    }

    @Override
    public boolean isOnOrderPath() {
        return onOrderPath;
    }

    @Override
    public long idleNanos() {
        return idleNanos;
    }

    @Override
    public void close() {
        tail.close();
    }

    /** Runs tasks on this thread, where they may call {@link #following}. */
    Mailbox mailbox() {
        return mailbox;
    }

    /** Null if there is no core. */
    Follower following() {
        return follower;
    }

    void wakeUp() {
        network.wakeUp();
    }

    /** The newest number known to exist, a moment ago. */
    long head() {
        return head;
    }

    /** The oldest number that can still be read, a moment ago. */
    long oldest() {
        return oldest;
    }

    boolean isHalfFullOfUncertifiedOutput() {
        return halfFull;
    }
}
