package meridian.sequencer.consensus;

import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.FutureTask;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.TimeoutException;
import java.util.concurrent.locks.LockSupport;
import meridian.platform.Node;
import meridian.platform.NodeConfig;
import meridian.sequencer.intake.ReplicatedLog;
import meridian.sequencer.raft.RaftMember;
import meridian.sequencer.raft.RatisServer;
import meridian.sequencer.rejoin.Report;

/**
 * Takes the members towards an operator's set by {@link MemberSteps}, in the background, for as long as this member leads.
 * Whoever asks is told soon how far it has got, and asks again, at the next leader if need be. Any thread may call.
 */
public final class MemberChanges {
    private static final long ANSWER_SECONDS = 20;

    /** A member that has just joined, or missed a survey, is given this long to count as ready. */
    private static final long PATIENCE_NANOS = 2_000_000_000L;

    private static final long RETRY_NANOS = 10_000_000;
    private static final Optional<String> DONE = Optional.empty();

    private final Node node;
    private final RaftMember raft;
    private final Leadership leadership;
    private List<Integer> target;
    private FutureTask<Optional<String>> change;
    private volatile String step;
    private volatile boolean toAnotherSite;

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
            change = new FutureTask<>(() -> perform(members));
            node.background().execute(change);
        }
    }

    private synchronized FutureTask<Optional<String>> beginOrJoin(List<Integer> members) throws IOException {
        beginIfIdle(members);
        if (!target.equals(members)) {
            throw new IOException("a change to " + names(target) + " is under way. A handover abandons it");
        }
        return change;
    }

    private Optional<String> perform(List<Integer> members) throws IOException {
        RatisServer ratis = raft.server();
        long term = leadership.leadingTerm();
        long steppedNanos = node.clock().nanoTime();
        while (ratis != null && term != ReplicatedLog.NOT_LEADING && leadership.leadingTerm() == term) {
            MemberSteps steps = new MemberSteps(
                    ratis.membership().voters(),
                    members,
                    ready(ratis),
                    node.config().id());
            if (!ratis.membersAreSettled()) {
                return Optional.of("an earlier change to be committed");
            } else if (steps.voters().equals(members)) {
                return DONE;
            } else if (members.size() < MemberSteps.FEWEST) {
                throw new IOException("name at least three members: fewer could not spare one");
            }
            Optional<String> obstacle = obstacle(steps);
            if (obstacle.isEmpty()) {
                take(ratis, term, steps);
                steppedNanos = node.clock().nanoTime();
            } else if (node.clock().nanoTime() - steppedNanos > PATIENCE_NANOS) {
                throw new IOException(obstacle.get());
            }
            LockSupport.parkNanos(RETRY_NANOS);
        }
        return Optional.of("a leader: this sequencer is not one now");
    }

    private List<Integer> ready(RatisServer ratis) {
        List<Integer> voters = ratis.membership().voters();
        List<Integer> ready = new ArrayList<>(List.of(node.config().id()));
        leadership.successors(ratis).stream()
                .filter(peer -> ratis.isCloseBehind(peer.last()))
                .forEach(peer -> ready.add(peer.id()));
        // Ratis admits a newcomer only when it has caught up.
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

    private void take(RatisServer ratis, long term, MemberSteps steps) throws IOException {
        Optional<List<Integer>> next = steps.next();
        if (next.isEmpty()) {
            leadership.stepAside("it is to be removed");
            return;
        }
        List<Integer> newcomer = MemberSteps.without(next.get(), steps.voters());
        step = newcomer.isEmpty() ? "a removal to be committed" : names(newcomer) + " to catch up";
        try {
            ratis.changeVoters(steps.voters(), next.get());
            node.admin().event("members", 0, "now " + names(ratis.membership().voters()));
        } catch (IOException e) {
            // If the lead has gone, only the next leader knows what became of the step.
            if (ratis.readyLeaderTerm() == term && leadership.leadingTerm() == term) {
                throw new IOException("it waited in vain for " + step + " (" + e.getMessage() + ")", e);
            }
        } finally {
            step = null;
        }
    }

    private List<String> names(List<Integer> ids) {
        return ids.stream()
                .map(id -> node.cluster().node(id).map(NodeConfig::name).orElse("node " + id))
                .toList();
    }
}
