package meridian.replica;

import java.util.ArrayList;
import java.util.EnumMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Future;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;
import java.util.function.UnaryOperator;
import meridian.core.DamagedStateException;
import meridian.core.UnknownVersionException;
import meridian.core.view.NodeView;
import meridian.platform.Duty;
import meridian.platform.Node;
import meridian.platform.NodeRole;
import meridian.platform.Setting;
import meridian.platform.net.Network;
import meridian.platform.net.Wire;
import meridian.replica.certify.AttestationServer;
import meridian.replica.certify.ChainHistory;
import meridian.replica.certify.WitnessLink;
import meridian.replica.host.RoleHost;
import meridian.replica.host.RoleLine;
import meridian.replica.host.Standing;
import meridian.replica.peer.Availability;
import meridian.replica.peer.PeerClient;
import meridian.replica.peer.PeerServer;
import meridian.replica.poison.PoisonWatch;
import meridian.replica.snapshot.LaterSnapshot;
import meridian.replica.snapshot.SavedState;
import meridian.replica.snapshot.SnapshotKeeper;
import meridian.replica.snapshot.SnapshotLoader;
import meridian.replica.snapshot.SnapshotOnDemand;
import meridian.replica.snapshot.SnapshotSources;
import meridian.replica.snapshot.SnapshotStore;
import meridian.replica.snapshot.SnapshotWriter;
import meridian.stream.RelayTail;
import meridian.stream.StreamTail;
import meridian.stream.ingress.Ingress;
import meridian.stream.ingress.SequencerClient;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * A core and a set of roles, which publish what the witnesses agree with. The core has a thread ({@link CoreThread}), and so has
 * each role ({@link RoleHost}). This duty is the third kind, the replica's own thread: it attests and certifies, loads a
 * snapshot, says when the roles may serve, and, if the core is ever found wrong, silences them and starts over.
 */
public final class Replica implements Duty {
    private static final Logger LOG = LoggerFactory.getLogger(Replica.class);
    private static final long SNAPSHOTTER_START_NANOS = TimeUnit.SECONDS.toNanos(15);
    private static final long RELOAD_PAUSE_NANOS = TimeUnit.SECONDS.toNanos(1);
    private static final long UPKEEP_NANOS = TimeUnit.MILLISECONDS.toNanos(2);
    /** With nothing to certify. The core's thread wakes this one when there is. */
    private static final long SETTLED_NAP_NANOS = TimeUnit.MILLISECONDS.toNanos(25);

    private final Node node;
    private final Future<?> warmUp;
    private final long startNanos;
    private final StreamTail records; // For the core's thread.
    private final RelayTail relays; // For attestations and timelines, and for reading beyond a poisoned record.
    private final Ingress ingress;
    private final Mailbox mailbox;
    private final CoreOutput output;
    private final CoreThread coreThread;
    private final List<RoleHost> roles = new ArrayList<>();
    private final AttestationServer peerPort;
    private final WitnessLink[] witnessLinks; // None unless it serves orders.

    private final CoreMemory memory;
    private final PeerClient peers;
    private final Announcer announcer;
    private final ReplicaStatus status;
    private final StorageWatch storage;
    private final SnapshotStore store;
    private final SnapshotLoader loader;
    private final Fencing fencing;
    private final PoisonWatch poison;
    private final Snapshotting snapshotting; // Snapshotters only.
    private final SnapshotKeeper keeper;
    private final Saving saving;
    private final DiskCheck diskCheck;
    private final Runnable openPeerPort;

    private Follower follower; // None while loading or fenced, like the next four.
    private Agreement agreement;
    private LaterSnapshot laterSnapshot;
    private FinalVersionWatch finalVersion;
    private TwinWatch twinWatch; // One for each core, since a replay meets this node's earlier lives again.
    private boolean answersPeers;
    private boolean wantsCore = true;
    private boolean startedWithoutSnapshot;
    private long nextLoadNanos;
    private long nextUpkeepNanos;
    private long idleNanos = SETTLED_NAP_NANOS;

    public static void start(Node node, Map<NodeRole, RoleFactory> roles) {
        start(node, roles, CompletableFuture.completedFuture(null), UnaryOperator.identity());
    }

    /**
     * @param roles what to run for each of the node's roles that serves somebody
     * @param warmUp the replica loads, catches up and attests at once, but opens its roles only after this
     * @param intercept lets a test come between the stream and the core
     */
    public static void start(
            Node node, Map<NodeRole, RoleFactory> roles, Future<?> warmUp, UnaryOperator<StreamTail> intercept) {
        Network network = node.newNetwork();
        Network coreNetwork = node.newNetwork();
        boolean servesOrders = roles.values().stream().anyMatch(RoleFactory::onOrderPath);
        StreamTail records = intercept.apply(
                new RelayTail(node, coreNetwork).wokenByRelays(node.config().executesOrders()));
        Replica replica = new Replica(node, network, coreNetwork, records, servesOrders, warmUp);
        CoreThread coreThread = replica.coreThread;
        Map<NodeRole, RoleFactory> inOrder = new EnumMap<>(NodeRole.class);
        inOrder.putAll(roles);
        inOrder.forEach((role, factory) -> {
            Network own = node.newNetwork();
            RoleHost host = new RoleHost(node, role, factory, own, coreThread::wakeUp);
            replica.roles.add(host);
            node.run(role.label(), own, host);
        });
        ReplicaActions.registerFaults(
                node.admin(),
                coreThread.mailbox(),
                () -> replica.running(coreThread.following()).core(),
                replica.roles);
        ReplicaActions.registerLookUps(
                node.admin(),
                coreThread.mailbox(),
                () -> replica.running(coreThread.following()).core());
        node.run("core", coreNetwork, coreThread);
        node.run("replica", network, replica);
    }

    private Replica(
            Node node,
            Network network,
            Network coreNetwork,
            StreamTail records,
            boolean servesOrders,
            Future<?> warmUp) {
        this.node = node;
        this.records = records;
        witnessLinks = node.cluster().nodes(NodeRole.MATCHING).stream()
                .filter(witness -> servesOrders && witness.id() != node.config().id())
                .map(witness -> new WitnessLink(node, network, witness, this::onAttestation))
                .toArray(WitnessLink[]::new);
        this.warmUp = warmUp;
        relays = new RelayTail(node, network);
        ingress = new SequencerClient(node, network);
        mailbox = new Mailbox(network);
        output = new CoreOutput((int) node.cluster().bytes(Setting.RECENT_OUTPUT_MB), node.background());
        coreThread = new CoreThread(node, coreNetwork, records, output, network);
        memory = new CoreMemory(node);
        peers = new PeerClient(network, node.clock());
        announcer = new Announcer(node, ingress);
        poison = new PoisonWatch(node, relays);
        status = new ReplicaStatus(node);
        storage = new StorageWatch(node.admin());
        fencing = new Fencing(node, peers, announcer, status, mailbox);
        store = new SnapshotStore(node.config().directory().resolve("snapshots"));
        store.deleteDrafts();
        diskCheck = new DiskCheck(node, relays, mailbox);
        SnapshotSources sources = new SnapshotSources(node, store, peers, mailbox, diskCheck::isForeign);
        loader = new SnapshotLoader(node, store, sources);
        keeper = new SnapshotKeeper(node, store, sources, ingress, memory::stateBytes);
        SnapshotWriter writer = new SnapshotWriter(node, store, sources);
        saving = new Saving(writer, keeper.rescue());
        snapshotting = has(NodeRole.SNAPSHOTTER)
                ? new Snapshotting(
                        node,
                        writer,
                        keeper,
                        sources,
                        announcer,
                        storage,
                        peers,
                        mailbox,
                        diskCheck::isCurrent,
                        diskCheck::isForeign)
                : null;
        diskCheck.include(store);
        if (snapshotting != null) {
            snapshotting.stampedFiles().forEach(diskCheck::include);
        }
        startNanos = node.clock().nanoTime();
        nextLoadNanos = startNanos;
        nextUpkeepNanos = startNanos;
        peerPort = new AttestationServer(
                node.config().id(),
                new PeerServer(
                        store,
                        new PeersAnswers(),
                        () -> Optional.ofNullable(snapshotting)
                                .filter(any -> diskCheck.isCurrent())
                                .map(Snapshotting::archivedFiles),
                        node.background(),
                        mailbox));
        openPeerPort = () -> network.listen(node.config().peerAddress(), Wire.PEER, peerPort);
        answerPeersOnceChecked();
        ReplicaActions.register(
                node.admin(),
                mailbox,
                () -> running(follower),
                snapshotting == null ? announcer::markSnapshot : snapshotting::wantMarkerAfter);
        ReplicaActions.registerRejection(node.admin(), mailbox, sequence -> {
            poison.promiseToReject(sequence);
            announcer.voteToReject(sequence, relays.timelineAt(sequence));
        });
    }

    @Override
    public int doWork(long nowNanos) {
        int work = mailbox.poll();
        idleNanos = SETTLED_NAP_NANOS;
        answerPeersOnceChecked();
        diskCheck.poll(nowNanos);
        if (follower != null) {
            superviseOrFence(nowNanos);
        } else if (wantsCore && diskCheck.allowsLoading() && nowNanos - nextLoadNanos >= 0) {
            load(nowNanos);
        }
        for (WitnessLink link : witnessLinks) {
            link.keepOpen(nowNanos);
        }
        peers.expire(nowNanos);
        announcer.stayAlive(nowNanos);
        return work + ingress.poll(nowNanos);
    }

    @Override
    public boolean isOnOrderPath() {
        return node.config().executesOrders();
    }

    @Override
    public long idleNanos() {
        return idleNanos;
    }

    @Override
    public void close() {
        ingress.close();
        relays.close();
    }

    private boolean archiveHoldsCoreBack() {
        return snapshotting != null && snapshotting.holdsCoreBack();
    }

    private void answerPeersOnceChecked() {
        if (!answersPeers && diskCheck.hasPassed()) {
            answersPeers = true;
            openPeerPort.run();
        }
    }

    private void superviseOrFence(long nowNanos) {
        try {
            if (follower.standing().failure() != null && !saving.isReadingCore()) {
                throw follower.standing().failure();
            }
            supervise(nowNanos);
        } catch (UnknownVersionException e) {
            stopOrAwaitSnapshot(e, nowNanos);
        } catch (DamagedStateException e) {
            fence(e.getMessage(), List.of());
        }
    }

    /**
     * Rules that were rolled back stay in history, and only a later snapshot gets an older binary past them. When a whole
     * cluster starts, the snapshotters may have yet to make one.
     */
    private void stopOrAwaitSnapshot(UnknownVersionException unknown, long nowNanos) {
        boolean mayLookAgain = (startedWithoutSnapshot || snapshotting != null)
                && nowNanos - startNanos < SNAPSHOTTER_START_NANOS
                && !node.cluster().nodes(NodeRole.SNAPSHOTTER).isEmpty();
        node.admin()
                .event(
                        "rebuild",
                        follower.applied(),
                        unknown.getMessage() + "; looking for a snapshot from after a rollback");
        giveUpCore(
                ReplicaState.LOADING,
                stopped -> loader.loadAfter(stopped.applied(), output)
                        .whenComplete((later, failure) -> mailbox.execute(() -> {
                            if (failure == null && later.isPresent()) {
                                followFrom(later.get());
                            } else if (failure == null && mayLookAgain) {
                                wantsCore = true;
                            } else {
                                haltUnlessASnapshotterIsSilent(unknown.getMessage());
                            }
                        })));
    }

    private void haltUnlessASnapshotterIsSilent(String unknownRules) {
        if (loader.missedASnapshotter()) {
            LOG.warn("{}; a snapshotter that does not answer may hold a snapshot from after a rollback", unknownRules);
            wantsCore = true;
        } else {
            node.halt(unknownRules);
        }
    }

    private void supervise(long nowNanos) {
        long head = Math.max(relays.head(), coreThread.head());
        agreement.poll(nowNanos, head, coreThread.isHalfFullOfUncertifiedOutput());
        coreThread.setPace(agreement.mayWaitForWitnesses(nowNanos));
        if (agreement.awaitsRelays()) {
            idleNanos = Agreement.RELAYED_NANOS;
        }
        if (poison.poll()) {
            idleNanos = 0;
            coreThread.wakeUp();
        }
        if (saving.poll(nowNanos, follower, agreement)) {
            coreThread.wakeUp();
        }
        if (snapshotting != null) {
            snapshotting.poll(nowNanos, follower, agreement.progress(), coreThread.oldest());
        }
        if (nowNanos - nextUpkeepNanos >= 0) {
            nextUpkeepNanos = nowNanos + UPKEEP_NANOS;
            upkeep(nowNanos, head);
        }
    }

    /** A gateway replica that hears the other witnesses directly must not wait for its own word to come back from a relay. */
    private void attestDirectly(long sequence, long chain) {
        peerPort.attest(sequence, chain);
        if (witnessLinks.length > 0) {
            onAttestation(node.config().id(), sequence, chain);
        }
    }

    private void onAttestation(int witnessId, long sequence, long chain) {
        if (agreement != null) {
            agreement.onAttestation(witnessId, sequence, chain);
        }
    }

    private void upkeep(long nowNanos, long head) {
        boolean warm = warmUp.isDone();
        if (warm && !fencing.savingEvidence()) {
            memory.poll(nowNanos, follower.summary()); // Before the roles open, where possible: it may pause.
        }
        if (snapshotting == null) {
            keeper.poll(
                    nowNanos,
                    follower.applied(),
                    follower.summary().storage(),
                    follower.summary().lastChange(),
                    coreThread.oldest(),
                    Long.MAX_VALUE,
                    () -> Long.MAX_VALUE);
        }
        storage.update(follower, agreement.progress().current(nowNanos));
        lookForTwin();
        finalVersion.poll(follower);
        decideWhetherLive(nowNanos, warm);
        status.onHeldBack(archiveHoldsCoreBack());
        status.onEcho(agreement.echo().delayNanos(nowNanos));
        status.update(nowNanos, follower, agreement.progress(), head);
        if (!saving.isReadingCore() && !skipAhead(nowNanos, head)) {
            review(nowNanos);
        }
    }

    private void lookForTwin() {
        if (twinWatch.findsTwin(follower.summary().announced())) {
            node.admin().event("twin", 0, "another process keeps announcing itself under this node's ID");
        }
    }

    private void decideWhetherLive(long nowNanos, boolean warm) {
        Standing standing = follower.standing();
        // Waiting is no use when the witnesses have fallen silent, or are no longer the witnesses.
        boolean stuck = (coreThread.isHalfFullOfUncertifiedOutput()
                        || follower.certifier().changePending())
                && agreement.isStalled(nowNanos)
                && !agreement.awaitsAnswers(nowNanos);
        // A halted venue still owes the outcomes of the records before, and word of why there are no more.
        long haltedAt = follower.certifier().witnessesAreAhead() ? 0 : poison.venueHaltedAt();
        standing.setHaltedAt(haltedAt);
        if (haltedAt != 0) {
            agreement.progress().onHalted();
        }
        if (!standing.live()) {
            boolean servesTheHalt = haltedAt == standing.certified() + 1;
            standing.setLive(warm && (agreement.progress().current(nowNanos) || servesTheHalt));
        } else if (stuck) {
            node.admin().event("stopped_serving", follower.applied(), "output could not be certified in time");
            standing.setLive(false);
        }
        ReplicaState state =
                standing.live() && agreement.allRolesServe() ? ReplicaState.LIVE : ReplicaState.CATCHING_UP;
        if (status.enter(state) && state == ReplicaState.LIVE) {
            node.admin().event("live", standing.certified(), "caught up and agreeing");
        }
    }

    /** A snapshotter never skips: its archive would lack the output between. Nor does a replay that is to settle a dispute. */
    private boolean skipAhead(long nowNanos, long head) {
        boolean maySkip = !follower.standing().live()
                && snapshotting == null
                && !fencing.savingEvidence()
                && fencing.disputedAt().isEmpty();
        long applied = follower.applied();
        SavedState later = laterSnapshot.poll(nowNanos, applied, maySkip ? Math.max(0, head - applied) : 0);
        if (later != null) {
            node.admin().event("skipped_ahead", applied, "to the snapshot at " + later.sequence());
            giveUpCore(ReplicaState.CATCHING_UP, stopped -> followFrom(later));
        }
        return later != null;
    }

    /** The checks that can end this core's life. None is urgent: a wrong core's output is never certified anyway. */
    private void review(long nowNanos) {
        if (fencing.settleDispute(follower.chains())) {
            keeper.onFoundWrong();
        }
        List<Integer> accusers = follower.certifier().majorityAgainst();
        long oldest = coreThread.oldest();
        if (follower.gate().missedRejection() != 0) {
            keeper.onFoundWrong();
            rebuild(
                    "it has applied record " + follower.gate().missedRejection() + ", which is rejected",
                    stopped -> {});
        } else if (!accusers.isEmpty()) {
            keeper.onFoundWrong();
            fence("witnesses " + accusers + " agree on another hash", accusers);
        } else if (agreement.isWitness() && follower.certifier().disputed() && agreement.isStalled(nowNanos)) {
            rebuild("the witnesses differ and none has a majority; replaying settles it", fencing::noteDispute);
        } else if (oldest > follower.applied() + 1) {
            rebuild("the stream now starts at " + oldest + "; a snapshot is needed", stopped -> {});
        } else if (snapshotting != null
                && snapshotting.wantsEarlierCore()
                && agreement.progress().current(nowNanos)) {
            rebuild(
                    "the archive has a gap that no other snapshotter can fill; replaying makes it again",
                    stopped -> {});
        } else if (diskCheck.restsOnOtherHistory(follower)) {
            rebuild("it started from files that are not of this venue's history", stopped -> {});
        } else if (has(NodeRole.MATCHING)
                && agreement.progress().reachedHead()
                && !follower.summary().started()) {
            announcer.proposeGenesis(nowNanos);
        }
    }

    private void load(long nowNanos) {
        wantsCore = false;
        nextLoadNanos = nowNanos + RELOAD_PAUSE_NANOS;
        status.enter(ReplicaState.LOADING);
        long oldestRecord = coreThread.oldest();
        CompletableFuture<SavedState> loading = snapshotting == null
                ? loader.load(output, oldestRecord, fencing.disputedAt().orElse(Long.MAX_VALUE))
                : snapshotting.load(loader, output, oldestRecord);
        loading.whenComplete((state, failure) -> mailbox.execute(() -> {
            if (failure == null) {
                followFrom(state);
            } else {
                haltUnlessASnapshotterIsSilent(failure.getCause().getMessage());
            }
        }));
    }

    private void followFrom(SavedState state) {
        long sequence = state.sequence();
        long nowNanos = node.clock().nanoTime();
        LOG.info("following from {}", sequence);
        startedWithoutSnapshot = sequence == 0;
        diskCheck.onLoaded();
        follower = new Follower(
                state,
                poison.gateFor(state.core(), records::timelineAt),
                node.config().id(),
                records,
                output,
                proposer -> snapshotting != null && snapshotting.savesMarkerOf(proposer));
        List<RoleLine> lines =
                roles.stream().map(role -> role.attach(follower.standing())).toList();
        agreement = new Agreement(node, relays, this::attestDirectly, peers, follower, lines);
        laterSnapshot = new LaterSnapshot(loader, output, sequence, nowNanos);
        finalVersion = new FinalVersionWatch(node);
        twinWatch = new TwinWatch(node.incarnation());
        status.enter(ReplicaState.CATCHING_UP);
        coreThread.follow(follower, lines, snapshotting == null ? null : snapshotting.begin(follower));
    }

    private void fence(String reason, List<Integer> accusers) {
        giveUpCore(ReplicaState.FENCED, stopped -> fencing.fence(stopped, reason, accusers, () -> wantsCore = true));
    }

    private void rebuild(String reason, Consumer<Follower> whenStopped) {
        node.admin().event("rebuild", follower.applied(), reason);
        giveUpCore(ReplicaState.LOADING, whenStopped.andThen(stopped -> wantsCore = true));
    }

    /** Closes the roles, and goes on once the core's thread has let go. It does not wait for the roles' threads. */
    private void giveUpCore(ReplicaState state, Consumer<Follower> whenStopped) {
        Follower givenUp = follower;
        givenUp.standing().setLive(false);
        roles.forEach(RoleHost::detach);
        follower = null;
        agreement = null;
        laterSnapshot = null;
        finalVersion = null;
        twinWatch = null;
        storage.forget();
        status.enter(state);
        coreThread
                .stop()
                .thenRun(() -> mailbox.execute(() -> {
                    saving.abandon();
                    if (snapshotting != null) {
                        snapshotting.abandon();
                    }
                    memory.onGivenUp(givenUp.core());
                    NodeView announced = givenUp.summary().announced();
                    if (poison.onCoreGivenUp(
                            givenUp.applied(), announced != null && announced.incarnation() == node.incarnation())) {
                        wantsCore = true; // This one will stop before the record.
                    } else {
                        whenStopped.accept(givenUp);
                    }
                }));
    }

    private Follower running(Follower orNull) {
        if (orNull == null) {
            throw new IllegalStateException(node.config().name() + " is rebuilding");
        }
        return orNull;
    }

    private boolean has(NodeRole role) {
        return node.config().has(role);
    }

    private final class PeersAnswers implements PeerServer.Answers {
        @Override
        public ChainHistory chains() {
            if (!running(follower).hasJoinedTheStream()) {
                throw new IllegalStateException("no record has followed its snapshot yet");
            }
            return follower.chains();
        }

        @Override
        public CompletableFuture<Long> freshSnapshot() {
            return snapshotting == null
                    ? CompletableFuture.completedFuture(SnapshotOnDemand.NONE)
                    : snapshotting.freshSnapshot(node.clock().nanoTime());
        }

        @Override
        public Optional<Long> keepFromSecond() {
            return storage.keepFromSecond();
        }

        @Override
        public Availability availability(long lastMarker) {
            long nowNanos = node.clock().nanoTime();
            boolean current = follower != null
                    && follower.standing().live()
                    && agreement.progress().current(nowNanos);
            return follower == null || snapshotting == null
                    ? Availability.ABSENT
                    : snapshotting.availability(nowNanos, follower, current, lastMarker);
        }
    }
}
