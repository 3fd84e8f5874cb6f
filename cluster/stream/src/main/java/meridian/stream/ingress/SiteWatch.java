package meridian.stream.ingress;

import java.util.List;
import java.util.Queue;
import java.util.concurrent.ArrayBlockingQueue;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import meridian.platform.Duty;
import meridian.platform.Node;
import meridian.platform.NodeRole;
import meridian.platform.net.Network;

/**
 * Keeps a front end from serving a history that the other site has superseded. It listens for leaders at both sites, and the node halts
 * when it hears a successor. A partition can end for clients and for nodes at the same moment, so while the other site is out of reach, a
 * client's new connection waits until an attempt to reach that site, begun after the client came, has failed.
 */
public final class SiteWatch implements Duty {
    /** A client gives a login up soon after this, and one that was let in later could end its next connection elsewhere. */
    private static final long LONGEST_WAIT_NANOS = TimeUnit.MILLISECONDS.toNanos(500);

    private static final long VERDICT_LASTS_NANOS = TimeUnit.MILLISECONDS.toNanos(200);
    private static final long IDLE_NANOS = TimeUnit.MILLISECONDS.toNanos(50);
    private static final long WAITING_NANOS = TimeUnit.MILLISECONDS.toNanos(2);
    private static final int MOST_WAITING = 8_192;

    private record Newcomer(long cameNanos, CompletableFuture<Boolean> mayEnter) {}

    private final Node node;
    private final Network network;
    private final boolean hasThirdPlace;
    private final List<LeaderProbe> everybody;
    private final List<LeaderProbe> otherSite;
    private final Queue<Newcomer> newcomers = new ArrayBlockingQueue<>(MOST_WAITING);
    private volatile long openUntilNanos;

    SiteWatch(Node node, Network network) {
        this.node = node;
        this.network = network;
        hasThirdPlace = node.cluster().places().size() > 2;
        everybody = node.cluster().nodes(NodeRole.SEQUENCER).stream()
                .filter(sequencer -> !node.cluster().isArbiter(sequencer))
                .map(sequencer -> new LeaderProbe(node, network, sequencer))
                .toList();
        otherSite = everybody.stream().filter(LeaderProbe::isOfOtherSite).toList();
        openUntilNanos = node.clock().nanoTime();
    }

    public static SiteWatch start(Node node) {
        Network network = node.newNetwork();
        SiteWatch watch = new SiteWatch(node, network);
        node.run("site-watch", network, watch);
        return watch;
    }

    /** Says whether a client that has just connected may be served. For any thread. */
    public CompletableFuture<Boolean> admit() {
        long nowNanos = node.clock().nanoTime();
        if (nowNanos - openUntilNanos < 0) {
            return CompletableFuture.completedFuture(true);
        }
        Newcomer newcomer = new Newcomer(nowNanos, new CompletableFuture<>());
        if (!newcomers.offer(newcomer)) {
            newcomer.mayEnter.complete(false);
        }
        network.wakeUp();
        return newcomer.mayEnter;
    }

    @Override
    public int doWork(long nowNanos) {
        int inReach = 0;
        int speaking = 0;
        boolean led = false;
        for (int i = 0; i < everybody.size(); i++) {
            LeaderProbe probe = everybody.get(i);
            probe.poll(nowNanos, !newcomers.isEmpty());
            inReach += probe.isOfOtherSite() && probe.hasLongBeenInReach(nowNanos) ? 1 : 0;
            speaking += probe.isOfOtherSite() && probe.speaks(nowNanos) ? 1 : 0;
            led |= probe.leads(nowNanos);
        }
        node.setSiteStranded(hasThirdPlace && !led && 2 * speaking <= otherSite.size());
        if (2 * inReach > otherSite.size()) {
            openUntilNanos = nowNanos + VERDICT_LASTS_NANOS;
        }
        while (!newcomers.isEmpty() && settle(newcomers.element(), nowNanos)) {
            newcomers.remove();
        }
        return 0;
    }

    private boolean settle(Newcomer newcomer, long nowNanos) {
        if (nowNanos - openUntilNanos < 0
                || otherSite.stream().allMatch(probe -> probe.hasHadItsSay(newcomer.cameNanos, nowNanos))) {
            newcomer.mayEnter.complete(true);
        } else if (nowNanos - newcomer.cameNanos > LONGEST_WAIT_NANOS) {
            newcomer.mayEnter.complete(otherSite.stream().noneMatch(probe -> probe.isComingBack(nowNanos)));
        }
        return newcomer.mayEnter.isDone();
    }

    @Override
    public long idleNanos() {
        return newcomers.isEmpty() ? IDLE_NANOS : WAITING_NANOS;
    }

    @Override
    public void close() {
        everybody.forEach(LeaderProbe::close);
    }
}
