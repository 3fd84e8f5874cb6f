package meridian.stream.relay;

import java.io.IOException;
import java.io.UncheckedIOException;
import java.util.Optional;
import meridian.platform.Duty;
import meridian.platform.Node;
import meridian.platform.memory.HeapKeeper;
import meridian.platform.net.Network;
import meridian.protocol.links.Confirmation;
import meridian.stream.PromotionFence;
import meridian.stream.log.StreamLog;
import meridian.stream.net.Source;
import meridian.stream.net.StreamServer;

/** Brings the vouched-for stream and the witnesses' attestations to one machine, and passes the stream on. */
public final class Relay implements Duty {
    private final SharedMemory shared;
    private final StreamLog log;
    private final Upstream upstream;
    private final StreamServer server;
    private final HeapKeeper heapKeeper;

    public static void start(Node node) {
        Network network = node.newNetwork();
        node.run("relay", network, new Relay(node, network));
    }

    public Relay(Node node, Network network) {
        try {
            Recollection recollection = new Recollection(node);
            shared = new SharedMemory(node);
            log = StreamLog.open(node, shared.ring());
            recollection.onStreamOpened();
            PromotionFence fence = new PromotionFence(node);
            if (node.cluster().hasStandby() && !node.cluster().bothSitesVote()) {
                log.keepForced();
                fence.offer(anySite -> {});
            }
            upstream = new Upstream(node, network, log, recollection, fence);
            server = new StreamServer(node, network, log, upstream, shared);
            shared.publish();
        } catch (IOException e) {
            throw new UncheckedIOException(
                    "cannot start the relay in " + node.config().directory(), e);
        }
        heapKeeper = new HeapKeeper(node);
        node.admin().gauge("sequence", "The newest number stored", log::lastSequence);
        node.admin().gauge("head", "The newest number known to exist", this::head);
        node.admin()
                .gauge(
                        "unvouched",
                        "1 while no majority of sequencers vouches for the next block",
                        () -> upstream.whyNoMajority().isPresent() ? 1 : 0);
        node.admin()
                .gauge(
                        "stream_trusted",
                        "1 once the sequencers have confirmed this relay's timelines since its start",
                        () -> isConfirmed() ? 1 : 0);
        node.admin().fact("timeline_current", () -> upstream.confirmation() == Confirmation.CURRENT ? 1 : 0);
        node.admin().readiness("stream", () -> upstream.whyNoMajority().or(this::whyNotReady));
        node.admin().readiness("shared_memory", shared::whyNotReady);
    }

    @Override
    public int doWork(long nowNanos) {
        heapKeeper.poll(nowNanos, 0, 0);
        int work = upstream.pull(nowNanos);

        work += server.doWork(nowNanos);
        upstream.plan(nowNanos);
        shared.confirm(upstream.confirmation(), upstream.timelines().currentId());
        shared.beat(upstream.head(), log, nowNanos);
        return work;
    }

    @Override
    public boolean isOnOrderPath() {
        return true;
    }

    @Override
    public long idleNanos() {
        // With no room the disk is awaited, and it wakes nobody.
        return log.hasRoom() ? server.idleNanos() : Duty.super.idleNanos();
    }

    private boolean isConfirmed() {
        return upstream.confirmation() != Confirmation.NONE;
    }

    private long head() {
        return Math.max(log.lastSequence(), upstream.head());
    }

    private Optional<String> whyNotReady() {
        long upstreamHead = upstream.head();
        long behind = upstreamHead - log.lastSequence();
        if (upstreamHead == 0) {
            return Optional.of("hears neither a majority of sequencers nor another relay");
        }
        if (behind > Source.FAR_BEHIND || log.lastSequence() == 0) {
            return Optional.of("catching up: " + behind + " messages behind");
        }
        // No replica reads it until then.
        return isConfirmed()
                ? Optional.empty()
                : Optional.of("waiting for the sequencers to vouch for its stream, which ends at " + log.lastSequence()
                        + "; theirs ends at " + upstreamHead);
    }

    @Override
    public void close() {
        upstream.close();
        server.close();
        try {
            log.close();
        } finally {
            withdrawMemory();
        }
    }

    /** Blocks that could not be written stay in it for the next start, unless that would not find it. */
    private void withdrawMemory() {
        try {
            if (!log.hasFailed() || !shared.isPublished()) {
                shared.withdraw();
            }
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
    }
}
