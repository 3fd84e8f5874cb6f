package meridian.replica;

import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Future;
import java.util.concurrent.TimeUnit;
import meridian.core.Core;
import meridian.core.DamagedStateException;
import meridian.core.UnknownRulesException;
import meridian.platform.Duty;
import meridian.platform.Miniature;
import meridian.platform.Node;
import meridian.platform.NodeRole;
import meridian.platform.Setting;
import meridian.platform.net.Network;
import meridian.platform.net.Wire;
import meridian.protocol.OutputHandler;
import meridian.replica.certify.Attester;
import meridian.replica.certify.Certifier;
import meridian.replica.certify.ChainHistory;
import meridian.replica.output.RecentOutput;
import meridian.replica.peer.ArchivedFiles;
import meridian.replica.peer.PeerClient;
import meridian.replica.peer.PeerServer;
import meridian.replica.snapshot.LaterSnapshot;
import meridian.replica.snapshot.SnapshotKeeper;
import meridian.replica.snapshot.SnapshotLoader;
import meridian.replica.snapshot.SnapshotOnDemand;
import meridian.replica.snapshot.SnapshotSources;
import meridian.replica.snapshot.SnapshotStore;
import meridian.stream.RelayTail;
import meridian.stream.StreamTail;
import meridian.stream.ingress.Ingress;
import meridian.stream.ingress.SequencerClient;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Runs the core over the sequence and lets a role publish what the witnesses agree with. It loads a snapshot, catches
 * up, serves, and, if it is ever found wrong, goes silent and starts over.
 */
public final class Replica implements Duty {
    private static final Logger LOG = LoggerFactory.getLogger(Replica.class);
    private static final int CHAINS_KEPT = Miniature.size(1 << 22, 1 << 12);
    private static final long STALL_NANOS = TimeUnit.SECONDS.toNanos(2);
    private static final long SNAPSHOTTER_START_NANOS = TimeUnit.SECONDS.toNanos(15);
    private static final long RELOAD_PAUSE_NANOS = TimeUnit.SECONDS.toNanos(1);
    private static final long STATUS_INTERVAL_NANOS = TimeUnit.MILLISECONDS.toNanos(2);

    private static final String SUPERSEDED = "a later start of this gateway is running";

    private final Node node;
    private final SlabSupply slabSupply;
    private final CoreMemory memory;
    private final long startNanos;
    private final Network network;
    private final StreamTail tail;
    private final Ingress ingress;
    private final RoleFactory roles;
    private final Mailbox mailbox;
    private final PeerClient peers;
    private final Announcer announcer;
    private final TwinWatch twinWatch;
    private final ReplicaStatus status;
    private final ChainHistory chains = new ChainHistory(CHAINS_KEPT);
    private final RecentOutput recent;
    private final SnapshotLoader loader;
    private final Fencing fencing;
    private final Snapshotting snapshotting; // Snapshotters only.
    private final SnapshotKeeper standIn; // Risk replicas only.

    private Follower follower; // None while loading or fenced.
    private Progress progress;
    private LaterSnapshot laterSnapshot;
    private Attester attester; // Matching replicas only.
    private Serving serving; // Only while live.
    private DamagedStateException damageFoundByRole;
    private Future<?> warmUp = CompletableFuture.completedFuture(null);
    private boolean wantsCore = true;
    private boolean startedWithoutSnapshot;
    private long nextLoadNanos;
    private long nextStatusNanos;
    private volatile boolean standingDown;
    private long idleNanos = IdlePace.OFF_PATH_NANOS;

    public static void start(Node node, RoleFactory roles) {
        start(node, roles, CompletableFuture.completedFuture(null));
    }

    /** It loads, catches up and attests at once, but opens its role only after the warm-up. */
    public static void start(Node node, RoleFactory roles, Future<?> warmUp) {
        Network network = node.newNetwork();
        Replica replica =
                new Replica(node, network, new RelayTail(node, network), new SequencerClient(node, network), roles);
        replica.warmUp = warmUp;
        node.run("replica", network, replica);
    }

    public Replica(Node node, Network network, StreamTail tail, Ingress ingress, RoleFactory roles) {
        this.node = node;
        this.slabSupply = new SlabSupply(node.background());
        this.memory = new CoreMemory(node);
        this.network = network;
        this.tail = tail;
        this.ingress = ingress;
        this.roles = roles;
        mailbox = new Mailbox(network);
        peers = new PeerClient(network, node.clock());
        announcer = new Announcer(node, ingress);
        twinWatch = new TwinWatch(node.incarnation());
        node.admin().readiness("twin", () -> standingDown ? Optional.of(SUPERSEDED) : Optional.empty());
        status = new ReplicaStatus(node);
        recent = new RecentOutput(roles.channels(), (int) node.cluster().bytes(Setting.RECENT_OUTPUT_MB));
        fencing = new Fencing(node, peers, chains, announcer, status, mailbox);
        SnapshotStore store = new SnapshotStore(node.config().directory().resolve("snapshots"));
        store.deleteDrafts();
        SnapshotSources sources = new SnapshotSources(node, store, peers, mailbox);
        loader = new SnapshotLoader(node, store, sources);
        snapshotting = is(NodeRole.SNAPSHOTTER)
                ? new Snapshotting(node, store, sources, ingress, announcer, peers, mailbox)
                : null;
        standIn = is(SnapshotSources.STAND_INS) ? new SnapshotKeeper(node, store, sources, ingress) : null;
        startNanos = node.clock().nanoTime();
        nextLoadNanos = startNanos;
        nextStatusNanos = nextLoadNanos;
        Optional<ArchivedFiles> archive = Optional.ofNullable(snapshotting).map(Snapshotting::archivedFiles);
        network.listen(
                node.config().peerAddress(),
                Wire.PEER,
                new PeerServer(store, this::freshSnapshot, archive, chains, node.background(), mailbox));
        ReplicaActions.register(node.admin(), mailbox, this::runningFollower, chains, recent, announcer);
    }

    @Override
    public int doWork(long nowNanos) {
        int work = mailbox.poll();
        if (follower != null) {
            work += followOrFence(nowNanos);
        } else if (wantsCore && nowNanos - nextLoadNanos >= 0) {
            load(nowNanos);
        }
        peers.expire(nowNanos);
        if (!is(NodeRole.GATEWAY) || (follower != null && !standingDown)) {
            // A gateway without a core has dropped its clients; its silence lets the others end their sessions.
            announcer.stayAlive(nowNanos);
        }
        return work + ingress.poll(nowNanos);
    }

    /** A gateway that stands down keeps running: a supervisor would only restart it, as the later of the two. */
    private void lookForTwin() {
        Core core = follower.core();
        if (twinWatch.findsTwin(core.control().node(node.config().id()), core.timeNanos())) {
            node.admin().event("twin", 0, "another process keeps announcing itself under this node's ID");
        }
        standingDown = is(NodeRole.GATEWAY) && twinWatch.isSuperseded();
        if (standingDown && serving != null) {
            node.admin().event("stopped_serving", follower.applied(), SUPERSEDED);
            stopServing();
            status.enter(ReplicaState.CATCHING_UP);
        }
    }

    @Override
    public long idleNanos() {
        return idleNanos;
    }

    @Override
    public void close() {
        stopServing();
        ingress.close();
        tail.close();
    }

    private int followOrFence(long nowNanos) {
        try {
            if (damageFoundByRole != null) {
                throw damageFoundByRole;
            }
            return follow(nowNanos);
        } catch (UnknownRulesException e) {
            stopOrAwaitSnapshot(e, nowNanos);
        } catch (DamagedStateException e) {
            fence(e.getMessage(), List.of());
        }
        return 1;
    }

    /**
     * Rules that were rolled back stay in history, and only a later snapshot gets an older binary past them. When a whole
     * cluster starts, the snapshotters may not have been listening yet.
     */
    private void stopOrAwaitSnapshot(UnknownRulesException unknown, long nowNanos) {
        if (startedWithoutSnapshot
                && nowNanos - startNanos < SNAPSHOTTER_START_NANOS
                && !node.cluster().nodes(NodeRole.SNAPSHOTTER).isEmpty()) {
            rebuild(unknown.getMessage() + "; looking for a snapshot from after a rollback");
        } else {
            giveUpCore();
            node.halt(unknown.getMessage());
        }
    }

    private int follow(long nowNanos) {
        Certifier certifier = follower.certifier();
        boolean witness = attester != null && certifier.isWitness(node.config().id());
        // Stopping gives the witnesses time. If they are ahead, their next word lies further on,
        // and only going on helps.
        boolean holdsBack = serving != null && recent.halfFullOfHeldOutput() && !certifier.witnessesAreAhead();
        int work = holdsBack ? 0 : follower.apply();
        if (warmUp.isDone() && !fencing.savingEvidence()) {
            memory.poll(nowNanos, follower.core()); // Before the role opens, where possible: it may pause.
        }
        if (attester != null && progress.reachedHead()) {
            attester.poll(nowNanos, witness);
        }
        if (serving == null) {
            certifier.adoptNewestWitnesses();
        }
        tail.pollAttestations(certifier);
        certifier.advance();
        progress.update(nowNanos, follower, tail.head());
        work += serve(nowNanos);

        idleNanos = IdlePace.napNanos(witness || roles.onOrderPath(), progress.quietNanos(nowNanos));
        follower.scrub(nowNanos);
        slabSupply.poll(follower.core());
        if (snapshotting != null) {
            snapshotting.poll(nowNanos, follower, progress.current(nowNanos));
        } else if (standIn != null) {
            standIn.poll(nowNanos, follower.applied(), Long.MAX_VALUE);
        }
        if (nowNanos - nextStatusNanos >= 0) {
            nextStatusNanos = nowNanos + STATUS_INTERVAL_NANOS;
            status.update(nowNanos, follower, progress, chains);
            lookForTwin();
            if (!skipAhead(nowNanos)) {
                review(nowNanos, witness);
            }
        }
        return work;
    }

    /** A snapshotter never skips: its archive would lack the output between. */
    private boolean skipAhead(long nowNanos) {
        boolean maySkip = serving == null && snapshotting == null && !fencing.savingEvidence();
        Core later = laterSnapshot.poll(nowNanos, follower.applied(), maySkip ? follower.behind() : 0);
        if (later != null) {
            node.admin().event("skipped_ahead", giveUpCore().applied(), "to the snapshot at " + later.sequence());
            followFrom(later);
        }
        return later != null;
    }

    private int serve(long nowNanos) {
        Certifier certifier = follower.certifier();
        if (serving == null) {
            recent.release(certifier.certified(), OutputHandler.NOBODY);
            if (warmUp.isDone()
                    && !standingDown
                    && progress.current(nowNanos)
                    && certifier.certified() >= recent.lostThrough()) {
                Network guarded = new GuardedNetwork(network, damage -> damageFoundByRole = damage);
                serving = new Serving(node, guarded, ingress, follower, recent, roles);
                status.enter(ReplicaState.LIVE);
                node.admin().event("live", certifier.certified(), "caught up and agreeing");
            }
            return 0;
        }
        // Waiting is no use when the witnesses have fallen silent, or are no longer the witnesses.
        boolean stuck = (recent.halfFullOfHeldOutput() || certifier.changePending())
                && progress.stalledNanos(nowNanos) > STALL_NANOS;
        if (stuck || recent.lostThrough() > serving.certified()) {
            node.admin().event("stopped_serving", follower.applied(), "output could not be certified in time");
            stopServing();
            status.enter(ReplicaState.CATCHING_UP);
            return 1;
        }
        return serving.poll(nowNanos, progress.current(nowNanos));
    }

    /** The checks that can end this core's life. None is urgent: a wrong core's output is never certified anyway. */
    private void review(long nowNanos, boolean witness) {
        if (snapshotting != null && snapshotting.saving()) {
            return;
        }
        fencing.settleDispute(follower.applied());
        List<Integer> accusers = follower.certifier().majorityAgainst();
        if (!accusers.isEmpty()) {
            fence("witnesses " + accusers + " agree on another hash", accusers);
        } else if (witness && follower.certifier().disputed() && progress.stalledNanos(nowNanos) > STALL_NANOS) {
            fencing.noteDispute(follower.certifier().certified() + 1);
            rebuild("the witnesses differ and none has a majority; replaying settles it");
        } else if (tail.oldest() > follower.applied() + 1) {
            rebuild("the stream now starts at " + tail.oldest() + "; a snapshot is needed");
        } else if (attester != null
                && progress.reachedHead()
                && !follower.core().control().started()) {
            announcer.proposeGenesis(nowNanos);
        }
    }

    private void load(long nowNanos) {
        wantsCore = false;
        nextLoadNanos = nowNanos + RELOAD_PAUSE_NANOS;
        status.enter(ReplicaState.LOADING);
        CompletableFuture<Core> loading = snapshotting == null
                ? loader.load(recent, tail.oldest(), Long.MAX_VALUE)
                : loader.load(snapshotting, tail.oldest(), snapshotting.latestStart());
        loading.whenComplete((core, failure) -> mailbox.execute(() -> {
            if (failure != null) {
                node.halt(failure.getCause().getMessage());
                return;
            }
            followFrom(core);
        }));
    }

    private void followFrom(Core core) {
        LOG.info("following from {}", core.sequence());
        startedWithoutSnapshot = core.sequence() == 0;
        recent.restartAfter(core.sequence());
        if (snapshotting != null) {
            snapshotting.begin(core);
        }
        follower = new Follower(core, tail, chains, recent, snapshotting != null);
        progress = new Progress(node.clock().nanoTime(), follower);
        laterSnapshot = new LaterSnapshot(loader, recent, node.clock().nanoTime());
        attester = is(NodeRole.MATCHING) ? new Attester(tail, chains) : null;
        status.enter(ReplicaState.CATCHING_UP);
    }

    private void fence(String reason, List<Integer> accusers) {
        fencing.fence(giveUpCore(), reason, accusers, () -> wantsCore = true);
    }

    private void rebuild(String reason) {
        node.admin().event("rebuild", giveUpCore().applied(), reason);
        status.enter(ReplicaState.LOADING);
        wantsCore = true;
    }

    private Follower giveUpCore() {
        stopServing();
        if (snapshotting != null) {
            snapshotting.abandon();
        }
        Follower givenUp = follower;
        follower = null;
        laterSnapshot = null;
        memory.onGivenUp(givenUp.core());
        damageFoundByRole = null;
        idleNanos = IdlePace.OFF_PATH_NANOS;
        return givenUp;
    }

    private void stopServing() {
        if (serving != null) {
            serving.close();
            serving = null;
        }
    }

    private CompletableFuture<Long> freshSnapshot() {
        return snapshotting == null
                ? CompletableFuture.completedFuture(SnapshotOnDemand.NONE)
                : snapshotting.freshSnapshot(node.clock().nanoTime());
    }

    private Follower runningFollower() {
        if (follower == null) {
            throw new IllegalStateException(node.config().name() + " is rebuilding");
        }
        return follower;
    }

    private boolean is(NodeRole role) {
        return node.config().has(role);
    }
}
