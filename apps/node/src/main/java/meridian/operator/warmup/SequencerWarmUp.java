package meridian.operator.warmup;

import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.concurrent.CancellationException;
import java.util.concurrent.CompletableFuture;
import java.util.function.BooleanSupplier;
import meridian.operator.cluster.Await;
import meridian.platform.node.LiveNode;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * A follower has never stood for election or led, and would do both in the interpreter while every order waits. So each
 * sequencer has a {@link ScratchGroup} change its leader under load, by a handover and by a death. The real member never waits for that (journal/053).
 */
public final class SequencerWarmUp {
    private static final Logger LOG = LoggerFactory.getLogger(SequencerWarmUp.class);

    private static final Duration CHECK_INTERVAL = Duration.ofMillis(20);
    private static final Duration PATIENCE = Duration.ofSeconds(10);

    /** A member that has just rejoined is compiling its own code, and the venue may be working off an outage. */
    private static final Duration QUIET_AFTER_REJOINING = Duration.ofSeconds(5);

    private final boolean withKeys;
    private final BooleanSupplier stopping;

    /** @param reign how long each leader lasts */
    record Plan(int takeovers, Duration reign, Duration batchPeriod) {
        /** Beside a venue that is trading: enough to load and link the code, which is most of the gain. */
        static final Plan GENTLE = new Plan(1, Duration.ofMillis(200), Duration.ofMillis(10));

        /** Before anybody trades: enough to have the code compiled. */
        static Plan thorough(Duration duration) {
            return new Plan(3, duration.dividedBy(4), Duration.ofNanos(100_000));
        }
    }

    SequencerWarmUp(boolean withKeys, BooleanSupplier stopping) {
        this.withKeys = withKeys;
        this.stopping = stopping;
    }

    /** Returns at once. A failure costs only the warmth. */
    public static void start(LiveNode node, boolean newCluster) {
        Duration duration = WarmUp.durationFor(node);
        if (duration.isZero() || !ScratchGroup.hasRoom()) {
            return;
        }
        CompletableFuture<?> over = new CompletableFuture<>();
        node.onStop(() -> over.complete(null));
        if (newCluster) {
            node.admin().readiness("warm_up", () -> Await.unless(over.isDone(), "warming up"));
        }
        node.background().execute(() -> {
            try {
                if (newCluster) {
                    new SequencerWarmUp(node.cluster().keys().isPresent(), over::isDone)
                            .run(node.config().directory(), Plan.thorough(duration));
                } else {
                    afterRejoining(node, over);
                }
            } catch (CancellationException e) {
                LOG.info("stopped warming up");
            } catch (IOException | RuntimeException e) {
                LOG.warn("could not warm up", e);
            } finally {
                over.complete(null);
            }
        });
    }

    /** A member that comes to lead meanwhile has no more use for it, and no processor time to spare. */
    private static void afterRejoining(LiveNode node, CompletableFuture<?> over) throws IOException {
        SequencerWarmUp warmUp = new SequencerWarmUp(
                node.cluster().keys().isPresent(),
                () -> over.isDone() || node.admin().status().get("leader").equals(1L));
        while (!node.admin().reasonsNotReady().isEmpty()) {
            warmUp.pause(CHECK_INTERVAL);
        }
        warmUp.pause(QUIET_AFTER_REJOINING);
        warmUp.run(node.config().directory(), Plan.GENTLE);
    }

    /** Returns how many records the last leader sequenced. */
    long run(Path owner, Plan plan) throws IOException {
        LOG.info("warming up with sequencers of its own, whose IDs are from 901");
        try (ScratchGroup group = new ScratchGroup(owner, withKeys, plan.batchPeriod())) {
            String leader = awaitLeader(group);
            for (int takeover = 1; takeover <= plan.takeovers(); takeover++) {
                pause(plan.reign());
                group.handOver(leader);
                leader = awaitLeader(group);
                group.kill(leader);
                String successor = awaitLeader(group);
                if (takeover < plan.takeovers()) {
                    group.restart(leader);
                    successor = awaitLeader(group);
                }
                leader = successor;
            }
            long inherited = group.sequence();
            pause(plan.reign());
            LOG.info("warmed up with {} records and {} takeovers", group.sequence(), plan.takeovers());
            return group.sequence() - inherited;
        }
    }

    private String awaitLeader(ScratchGroup group) {
        return Await.found("a scratch leader", PATIENCE, "none is ready", () -> {
            requireRunning();
            return group.settledLeader();
        });
    }

    private void pause(Duration duration) {
        for (long startNanos = System.nanoTime(); System.nanoTime() - startNanos < duration.toNanos(); ) {
            requireRunning();
            Await.pause(CHECK_INTERVAL);
        }
    }

    private void requireRunning() {
        if (stopping.getAsBoolean()) {
            throw new CancellationException();
        }
    }
}
