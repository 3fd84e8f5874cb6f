package meridian.sequencer.standby;

import java.util.ArrayDeque;
import java.util.Deque;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.TimeUnit;
import meridian.platform.Clock;
import meridian.platform.Node;
import meridian.platform.NodeRole;
import meridian.platform.Setting;
import meridian.platform.net.Network;
import meridian.protocol.links.Feed;
import meridian.sequencer.apply.Applier;
import meridian.sequencer.rejoin.Report;
import meridian.sequencer.rejoin.Report.Flag;
import meridian.stream.net.Source;

/**
 * Keeps what a promotion could lose within {@code max_loss_ms}. When a relay at another place has fsynced all that the leader had logged by some
 * moment, the leader may take input until that much later. No order waits for this. A relay that has followed a promotion is in another
 * timeline, and so no longer counts for the old site. The consensus thread reviews; any thread may ask.
 */
public final class LossBound {
    private final Clock clock;
    private final Applier applier;
    private final long boundNanos;
    private final List<Source> outside;

    /** Where the log ended at each review, by its entries until those are applied, and then by records. */
    private final Deque<Mark> logged = new ArrayDeque<>();

    private final Deque<Mark> applied = new ArrayDeque<>();
    private volatile Lease lease;

    private record Mark(long nanos, long end) {}

    private record Lease(long term, boolean leads, long untilNanos) {}

    public LossBound(Node node, Network network, Applier applier) {
        this.applier = applier;
        clock = node.clock();
        boundNanos = TimeUnit.MILLISECONDS.toNanos(node.cluster().get(Setting.MAX_LOSS_MS));
        outside = node.cluster().nodes(NodeRole.RELAY).stream()
                .filter(relay -> boundNanos > 0 && !relay.sharesASiteWith(node.config()))
                .map(relay -> new Source(clock, network, relay.peerAddress()))
                .toList();
        lease = new Lease(0, false, clock.nanoTime());
    }

    /** A follower keeps a lease too, which allows no input. It shows whether that member would do better than the leader. */
    public void review(Report own, long nowNanos) {
        outside.forEach(relay -> relay.follow(Feed.STATUS, 1, nowNanos));
        boolean leads = own.is(Flag.LEADS);
        if (leads != lease.leads() || own.term() != lease.term()) {
            logged.clear();
            applied.clear();
            lease = new Lease(own.term(), leads, nowNanos);
        }
        if (outside.isEmpty()) {
            return;
        }
        add(logged, new Mark(nowNanos, own.last().index()));
        long appliedIndex = applier.appliedIndex();
        long sequence = applier.sequence();
        takeUpTo(logged, appliedIndex).ifPresent(mark -> add(applied, new Mark(mark.nanos(), sequence)));
        outside.stream()
                .filter(relay -> relay.isAlive(nowNanos)
                        && relay.timelines().currentId() == applier.timelines().currentId())
                .map(Source::forcedSequence)
                .max(Long::compare)
                .flatMap(stored -> takeUpTo(applied, stored))
                .ifPresent(mark -> lease = new Lease(own.term(), leads, mark.nanos() + boundNanos));
    }

    /** While no input is taken, one mark stands for all. */
    private static void add(Deque<Mark> marks, Mark mark) {
        if (!marks.isEmpty() && marks.getLast().end() == mark.end()) {
            marks.removeLast();
        }
        marks.add(mark);
    }

    private static Optional<Mark> takeUpTo(Deque<Mark> marks, long end) {
        Mark last = null;
        while (!marks.isEmpty() && marks.getFirst().end() <= end) {
            last = marks.remove();
        }
        return Optional.ofNullable(last);
    }

    public boolean allowsInputIn(long term) {
        Lease held = lease;
        return boundNanos == 0 || (held.leads() && held.term() == term && clock.nanoTime() - held.untilNanos() < 0);
    }

    /** As a leader or as a follower. */
    public boolean hasLease() {
        return boundNanos == 0 || clock.nanoTime() - lease.untilNanos() < 0;
    }
}
