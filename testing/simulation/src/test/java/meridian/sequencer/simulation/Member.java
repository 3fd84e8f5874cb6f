package meridian.sequencer.simulation;

import java.io.IOException;
import java.util.Optional;
import meridian.platform.Duty;
import meridian.platform.net.Link;
import meridian.platform.net.Network;
import meridian.protocol.links.BehindDecoder;
import meridian.sequencer.consensus.SimulatedOversight;
import meridian.sequencer.intake.ReplicatedLog;
import meridian.sequencer.peer.Lives;
import meridian.sequencer.peer.Peer;
import meridian.sequencer.peer.Peers;
import meridian.sequencer.raft.RaftMember;
import meridian.sequencer.raft.RaftServer;
import meridian.sequencer.rejoin.BootMemory;
import meridian.sequencer.rejoin.Membership;
import meridian.sequencer.rejoin.Position;
import meridian.sequencer.rejoin.RejoinGuard;
import meridian.sequencer.rejoin.SimulatedBootPage;
import meridian.sequencer.simulation.Group.Moment;
import meridian.simulator.SimulatedNode;
import meridian.simulator.SimulatedProcess;

/** One process of a sequencer, around the product's {@link RaftMember}. It stands in for the intake, the applier's checkpoints and the seal's file. */
final class Member implements Duty, RaftMember.Base {
    final Group group;
    final Machine machine;
    final int id;
    final Disk disk;
    final SimulatedProcess process;
    final SimulatedStorage storage;
    final WatchedNetwork network;
    final RejoinGuard guard;
    final RaftMember raft;
    final SimulatedOversight oversight;

    /** The latest term in which, before this process began, its node had elected or followed a leader. */
    final long promisedTerm;

    /** How far the commits of this opening of the log have been checked. */
    long appliedIndex;

    private final SimulatedNode node;
    private final SimulatedBootPage page;
    private final Peers peers;

    private RaftServer appliedFrom;
    private long ledTerm;
    private Membership ledMembers;
    private int unproposed;
    private long caughtUpIndex = Long.MAX_VALUE;
    private boolean surveyed;
    private boolean fetching;

    Member(Machine machine, SimulatedNode node, SimulatedBootPage page, boolean founds) throws IOException {
        this.machine = machine;
        this.node = node;
        this.page = page;
        group = machine.group;
        id = machine.id;
        disk = machine.disk;
        process = node.process();
        promisedTerm = group.safety.promisedTerm(id);
        Network sockets = node.newNetwork();
        network = new WatchedNetwork(this, sockets);
        storage = new SimulatedStorage(this);
        BootMemory memory = page.open(disk.seal);
        guard = new RejoinGuard(founds, memory);
        peers = new Peers(
                node, network, memory.recalled().map(BootMemory.Promises::life).orElse(Lives.NO_LIFE));
        peers.handle(
                BehindDecoder.TEMPLATE_ID,
                (link, frame) -> onBehind(frame.as(new BehindDecoder()).neededIndex()));
        raft = new RaftMember(node, peers, guard, storage, () -> this, Optional.empty(), this::apply);
        oversight = new SimulatedOversight(node, network, peers, raft, guard);
        raft.start();
        node.run("consensus", sockets, this);
    }

    @Override
    public int doWork(long nowNanos) {
        observe();
        peers.maintain(nowNanos);
        int work = peers.runTasks();
        observe();
        raft.commit();
        observe();
        for (long term = oversight.log().leadingTerm();
                unproposed > 0 && term != ReplicatedLog.NOT_LEADING;
                unproposed--) {
            oversight.log().append(term, Logged.input(group.nextStamp()));
        }
        unproposed = 0;
        work += raft.replicate(nowNanos);
        observe();
        oversight.doWork(nowNanos);
        observe();
        sealOnceCaughtUp();
        boolean takesPart = raft.server() != null && guard.isSurveyed();
        if (takesPart && !surveyed) {
            group.safety.onSurveyed(this);
            group.note(id, "surveyed", "floor term " + guard.floorTerm());
            group.announce(Moment.SURVEYED, machine);
        }
        surveyed = takesPart;
        return work;
    }

    @Override
    public long idleNanos() {
        return Math.min(oversight.idleNanos(process.nanoTime()), raft.idleNanos());
    }

    /** A leader names the members in its first entry, and in no step does it log two such entries. */
    private void observe() {
        if (leads() && (term() != ledTerm || !raft.membership().equals(ledMembers))) {
            ledTerm = term();
            ledMembers = raft.membership();
            group.safety.onLoggedMembers(this, membersIndexUpTo(raft.last().index()));
        }
    }

    /** Called in the very step that commits. */
    private void apply() {
        RaftServer server = raft.server();
        if (server != appliedFrom) {
            appliedFrom = server;
            appliedIndex = server.committedIndex();
            caughtUpIndex = Long.MAX_VALUE;
        } else {
            observe();
            group.safety.onCommitted(this, server.committedIndex());
            Logged newest = group.safety.committed(appliedIndex);
            if (newest.term() == term() && newest.members() == null) {
                oversight.onInputOfPresentTerm();
            }
        }
    }

    /** Null unless the open log holds it. */
    Logged entry(long index) {
        return index <= disk.checkpointIndex || index == disk.damagedIndex
                ? group.safety.committed(index)
                : Logged.of(raft.server().asIfCommitted(index));
    }

    boolean goesByItsLog() {
        long index = raft.last().index();
        while (index > disk.checkpointIndex && entry(index).members() == null) {
            index--;
        }
        return index <= disk.checkpointIndex || entry(index).members().equals(raft.membership());
    }

    long membersIndexUpTo(long index) {
        long at = index;
        while (entry(at).members() == null) {
            at--;
        }
        return at;
    }

    /** They are proposed in its next cycle, if it then takes input. */
    void offer(int entries) {
        if (leads()) {
            unproposed = Math.max(unproposed, entries);
            network.wakeUp();
        }
    }

    boolean takesInput() {
        return oversight.log().leadingTerm() != ReplicatedLog.NOT_LEADING;
    }

    @Override
    public Position position() {
        long index = disk.checkpointIndex;
        return index < 0 ? Position.NONE : new Position(entry(index).term(), index);
    }

    @Override
    public Membership membership() {
        return entry(membersIndexUpTo(disk.checkpointIndex)).members();
    }

    private boolean mayCheckpoint() {
        return process.isRunning()
                && raft.server() != null
                && !disk.isOfAnotherVenue
                && appliedIndex >= Math.max(0, disk.checkpointIndex)
                && !entry(membersIndexUpTo(appliedIndex)).members().isChanging();
    }

    void compact(long spareEntries) {
        if (mayCheckpoint()) {
            compact(appliedIndex, spareEntries);
        }
    }

    void compact(long checkpointIndex, long spareEntries) {
        disk.checkpointIndex = checkpointIndex;
        raft.compact(position(), checkpointIndex - spareEntries, checkpointIndex - 2 * spareEntries);
    }

    /** The leader's log no longer reaches back to this one. A peer whose checkpoint is too old makes another, if it can. */
    private void onBehind(long neededIndex) {
        if (!fetching && neededIndex > Math.max(appliedIndex, disk.checkpointIndex)) {
            fetching = true;
            node.background().execute(() -> {
                fetching = false;
                group.members()
                        .filter(peer -> process.host().talksWith(peer.process.host()))
                        .filter(peer -> peer.process.isRunning())
                        .map(peer -> peer.disk.checkpointIndex < neededIndex && peer.mayCheckpoint()
                                ? peer.appliedIndex
                                : peer.disk.checkpointIndex)
                        .filter(index -> index >= neededIndex && index > appliedIndex)
                        .findFirst()
                        .ifPresent(index -> {
                            group.note(id, "checkpoint fetched", "at " + index);
                            disk.checkpointIndex = index;
                            raft.reopenSoon();
                        });
            });
        }
    }

    private void sealOnceCaughtUp() {
        caughtUpIndex = guard.isTrusted() ? Math.min(caughtUpIndex, raft.last().index()) : Long.MAX_VALUE;
        if (!hasCaughtUp()) {
            return;
        }
        machine.hasForgotten &= machine.member != this || disk.isOfAnotherVenue;
        if (!guard.memory().isSealed() && raft.settledLives().equals(lives())) {
            guard.memory().onTerm(Math.max(term(), guard.floorTerm()));
            disk.seal = 1 + group.chance.upTo(1L << 60);
            page.seal(raft.settledLives().of(id), disk.seal);
        }
    }

    /** Whether the guard trusts it, and its disk has come that far too. */
    boolean hasCaughtUp() {
        RaftServer server = raft.server();
        return server != null && guard.isTrusted() && server.flushedIndex() >= caughtUpIndex && !disk.markedLost;
    }

    boolean isLinkedToAll() {
        return peers.all().stream().allMatch(peer -> peer.link() != null);
    }

    /** As when it has given the peer up for silent. */
    void hangUpOn(int peerId) {
        peers.find(peerId).map(Peer::link).ifPresent(Link::close);
    }

    Lives lives() {
        return peers.roll().lives();
    }

    boolean leads() {
        return raft.leads();
    }

    long term() {
        return raft.term();
    }

    @Override
    public String toString() {
        return raft.server() == null
                ? "sequencer " + id + " is opening its log"
                : oversight.report(Lives.UNKNOWN).standing() + ", from " + disk.firstIndex + ", checkpoint "
                        + disk.checkpointIndex + ", committed " + appliedIndex + ", "
                        + guard.whyNotTrusted().orElse("trusted");
    }
}
