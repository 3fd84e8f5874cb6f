package meridian.sequencer.raft.engine;

import java.util.HashMap;
import java.util.HashSet;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.function.BiConsumer;
import java.util.function.Consumer;
import meridian.sequencer.peer.Lives;
import meridian.sequencer.raft.engine.LogStore.SavedVote;
import meridian.sequencer.rejoin.Position;
import meridian.sequencer.rejoin.Report;

/** Stands in for one process's {@code Peers}: the links that it has dialled, the lives that it knows, and its survey. */
final class SimulatedLinks implements Outbox {
    private record Link(long number, SimulatedLinks caller, SimulatedLinks callee) {}

    private final SimulatedCluster cluster;
    private final SimulatedNode node;
    private final long life;
    private final Map<Integer, Link> dialled = new TreeMap<>();
    private final Map<Long, Link> accepted = new HashMap<>();
    private final Set<Long> bindingCalls = new HashSet<>();
    final Map<Integer, Report> reports = new TreeMap<>();
    Lives lives;

    SimulatedLinks(SimulatedCluster cluster, SimulatedNode node, long life, Lives known) {
        this.cluster = cluster;
        this.node = node;
        this.life = life;
        lives = known.with(node.id, life);
    }

    private boolean isRunning() {
        return node.isUp() && node.links == this;
    }

    /** A link to a dead process, or across a cut, stays open for a while. */
    void review(SimulatedNode peer) {
        Link link = dialled.get(peer.id);
        boolean reachable = peer.isUp() && cluster.network.joins(node.id, peer.id);
        if (link == null && reachable) {
            learn(peer.id, peer.links.life);
            link = new Link(cluster.nextNumber(), this, peer.links);
            dialled.put(peer.id, link);
            peer.links.accepted.put(link.number(), link);
            node.step(raft -> raft.onLinkOpened(peer.id));
        } else if (link != null && (!reachable || !link.callee().isRunning()) && cluster.random.nextInt(6) == 0) {
            hangUp(peer.id);
        }
    }

    void hangUp(int peer) {
        Link link = dialled.remove(peer);
        if (link != null) {
            node.step(raft -> raft.onLinkClosed(peer));
            if (link.callee().isRunning()) {
                link.callee().node.step(raft -> raft.onHungUp(link.number()));
            }
        }
    }

    private void learn(int peer, long peerLife) {
        if (peerLife > lives.of(peer)) {
            lives = lives.with(peer, peerLife);
            if (dialled.containsKey(peer) && dialled.get(peer).callee().life < peerLife) {
                hangUp(peer);
            }
        }
    }

    void survey(int peer, Runnable then) {
        request(peer, (callee, link) -> {
            Report report = callee.report();
            callee.links.answer(link, caller -> {
                new TreeMap<>(report.lives().byId()).forEach(this::learn);
                reports.put(peer, report);
                then.run();
            });
        });
    }

    /** A request may arrive after its link has closed. */
    private void request(int peer, BiConsumer<SimulatedNode, Long> arrival) {
        Link link = dialled.get(peer);
        if (link != null) {
            cluster.network.send(node.id, peer, () -> {
                if (link.callee().isRunning() && link.callee().lives.of(node.id) <= life) {
                    arrival.accept(link.callee().node, link.number());
                }
            });
        }
    }

    private void answer(long number, Consumer<SimulatedNode> arrival) {
        Link link = accepted.get(number);
        SimulatedLinks caller = link.caller();
        cluster.network.send(node.id, caller.node.id, () -> {
            if (caller.isRunning() && caller.dialled.get(node.id) == link) {
                arrival.accept(caller.node);
            }
        });
    }

    @Override
    public void append(int follower, Append append) {
        Append copy = Messages.copy(append);
        request(follower, (peer, link) -> peer.step(raft -> raft.onAppend(node.id, link, copy)));
    }

    @Override
    public void appended(long link, Appended appended) {
        long index = appended.matchedIndex;
        Checks.require(
                index < 0 || node.disk.holds(index, node.store.entry(index)), "an unsynced entry is acknowledged");
        Appended copy = Messages.copy(appended);
        answer(link, peer -> peer.step(raft -> raft.onAppended(node.id, copy)));
    }

    @Override
    public void voteWanted(int voter, VoteWanted wanted) {
        if (wanted.binding()) {
            bindingCalls.add(wanted.call());
        }
        request(voter, (peer, link) -> peer.step(raft -> raft.onVoteWanted(node.id, link, wanted)));
    }

    @Override
    public void vote(long link, Vote vote) {
        SavedVote given = new SavedVote(vote.term(), accepted.get(link).caller().node.id);
        boolean binds =
                vote.granted() && accepted.get(link).caller().bindingCalls.contains(vote.call());
        Checks.require(!binds || node.disk.vote.equals(given), "a vote is given that is not saved");
        answer(link, peer -> peer.step(raft -> raft.onVote(node.id, vote)));
    }

    @Override
    public void takeOver(int successor, Position leaderLast) {
        request(successor, (peer, link) -> peer.step(raft -> raft.onTakeOver(leaderLast)));
    }

    @Override
    public void oneShort(int follower, long term, long index) {
        request(follower, (peer, link) -> peer.step(raft -> raft.onOneShort(term, index)));
    }

    @Override
    public void behind(int follower, long neededIndex) {
        request(follower, (peer, link) -> peer.fetchCheckpoint(node.disk, neededIndex));
    }

    @Override
    public void reportWanted(int voter, long call) {
        Link link = dialled.get(voter);
        survey(voter, () -> {
            if (dialled.get(voter) == link) {
                node.step(raft -> raft.onReport(voter, call));
            }
        });
    }
}
