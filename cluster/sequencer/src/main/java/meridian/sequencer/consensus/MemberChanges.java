package meridian.sequencer.consensus;

import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.TimeoutException;
import meridian.platform.Node;
import meridian.platform.NodeConfig;
import meridian.sequencer.intake.ReplicatedLog;
import meridian.sequencer.raft.RaftMember;
import meridian.sequencer.raft.RaftServer;
import meridian.sequencer.rejoin.Report;

/**
 * Takes the members towards an operator's set by {@link MemberSteps}, one survey at a time, for as long as this member leads.
 * Whoever asks is told soon how far it has got, and asks again, at the next leader if need be. Any thread may call.
 */
public final class MemberChanges {
    private static final long ANSWER_SECONDS = 20;

    /** A member that has just joined, or missed a survey, is given this long to count as ready. */
    private static final long PATIENCE_NANOS = 2_000_000_000L;

    private static final Optional<String> DONE = Optional.empty();

    private final Node node;
    private final RaftMember raft;
    private final Leadership leadership;
    private List<Integer> target;
    private CompletableFuture<Optional<String>> change;
    private volatile String step;
    private volatile boolean toAnotherSite;

    // Of the change that is under way, once the consensus thread has seen it.
    private CompletableFuture<Optional<String>> begun;
    private RaftServer begunOn;
    private long begunInTerm;
    private long steppedNanos;

    MemberChanges(Node node, RaftMember raft, Leadership leadership) {
        this.node = node;
        this.raft = raft;
        this.leadership = leadership;
    }

    /** Returns what the change still waits for, or nothing once it is committed. Throws if it will go no further. */
    public Optional<String> advanceTo(List<Integer> members) throws IOException {
        try {
            return beginOrJoin(members.stream().distinct().sorted().toList()).get(ANSWER_SECONDS, TimeUnit.SECONDS);
        } catch (TimeoutException underWay) {
            return Optional.of(Optional.ofNullable(step).orElse("the next step"));
        } catch (ExecutionException e) {
            throw new IOException(
                    e.getCause().getMessage() + ". The members are "
                            + names(raft.membership().voters()),
                    e);
        } catch (InterruptedException e) {
            Thread.currentThread().interrupt();
            return Optional.of("a leader: this one is stopping");
        }
    }

    boolean leadsToAnotherSite() {
        return toAnotherSite && isUnderWay();
    }

    public synchronized boolean isUnderWay() {
        return change != null && !change.isDone();
    }

    /** @param members ascending */
    synchronized void beginIfIdle(List<Integer> members) {
        if (!isUnderWay()) {
            target = members;
            toAnotherSite = members.stream().anyMatch(id -> node.site().node(id).isEmpty());
            change = new CompletableFuture<>();
        }
    }

    private synchronized CompletableFuture<Optional<String>> beginOrJoin(List<Integer> members) throws IOException {
        beginIfIdle(members);
        if (!target.equals(members)) {
            throw new IOException("a change to " + names(target) + " is under way. A handover abandons it");
        }
        return change;
    }

    /** For the consensus thread, at each survey. The server is null while none is open. */
    synchronized void review(RaftServer server, long nowNanos) {
        if (!isUnderWay() || step != null) {
            return;
        }
        if (begun != change) {
            begun = change;
            begunOn = server;
            begunInTerm = leadership.leadingTerm();
            steppedNanos = nowNanos;
        }
        if (!stillLeads()) {
            change.complete(Optional.of("a leader: this sequencer is not one now"));
        } else if (!server.membersAreSettled()) {
            change.complete(Optional.of("an earlier change to be committed"));
        } else if (server.membership().voters().equals(target)) {
            change.complete(DONE);
        } else if (target.size() < MemberSteps.FEWEST) {
            change.completeExceptionally(new IOException("name at least three members: fewer could not spare one"));
        } else {
            advance(server, nowNanos);
        }
    }

    private boolean stillLeads() {
        return begunInTerm != ReplicatedLog.NOT_LEADING
                && raft.server() == begunOn
                && leadership.leadingTerm() == begunInTerm;
    }

    private void advance(RaftServer server, long nowNanos) {
        DiskOutlook disks = leadership.disks();
        MemberSteps steps = new MemberSteps(
                server.membership().voters(),
                disks.roomiestFirst(target),
                ready(server),
                node.config().id());
        Optional<String> obstacle = obstacle(steps).or(() -> disks.whyWorseWith(target));
        if (obstacle.isEmpty()) {
            take(server, steps);
        } else if (nowNanos - steppedNanos > PATIENCE_NANOS) {
            change.completeExceptionally(new IOException(obstacle.get()));
        }
    }

    private List<Integer> ready(RaftServer server) {
        List<Integer> voters = server.membership().voters();
        List<Integer> ready = new ArrayList<>(List.of(node.config().id()));
        leadership.successors(server).stream()
                .filter(peer -> server.isCloseBehind(peer.last()))
                .forEach(peer -> ready.add(peer.id()));
        // A newcomer is admitted only when it has caught up.
        leadership.inTouch().stream()
                .map(Report::id)
                .filter(id -> !voters.contains(id))
                .forEach(ready::add);
        return ready;
    }

    private Optional<String> obstacle(MemberSteps steps) {
        if (!steps.silentNewcomers().isEmpty()) {
            return Optional.of(names(steps.silentNewcomers()) + " must be running, and reach the leader, to be added");
        }
        for (List<Integer> members :
                List.of(steps.target(), steps.voters(), steps.next().orElse(steps.target()))) {
            if (!steps.works(members)) {
                return Optional.of("no majority of " + names(members) + " is ready, because "
                        + names(MemberSteps.without(members, steps.ready())) + " cannot be counted on");
            }
        }
        return Optional.empty();
    }

    private void take(RaftServer server, MemberSteps steps) {
        Optional<List<Integer>> next = steps.next();
        if (next.isEmpty()) {
            leadership.stepAside("it is to be removed", server);
            return;
        }
        List<Integer> newcomer = MemberSteps.without(next.get(), steps.voters());
        step = newcomer.isEmpty() ? "a removal to be committed" : names(newcomer) + " to catch up";
        var unused =
                server.changeVoters(steps.voters(), next.get()).whenComplete((made, failure) -> onStepEnded(failure));
    }

    private synchronized void onStepEnded(Throwable failure) {
        if (failure == null) {
            node.admin().event("members", 0, "now " + names(begunOn.membership().voters()));
        } else if (stillLeads()) { // If the lead has gone, only the next leader knows what became of the step.
            change.completeExceptionally(
                    new IOException("it waited in vain for " + step + " (" + failure.getMessage() + ")", failure));
        }
        step = null;
        steppedNanos = node.clock().nanoTime();
    }

    private List<String> names(List<Integer> ids) {
        return ids.stream()
                .map(id -> node.cluster().node(id).map(NodeConfig::name).orElse("node " + id))
                .toList();
    }
}
