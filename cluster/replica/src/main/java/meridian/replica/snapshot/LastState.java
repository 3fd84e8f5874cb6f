package meridian.replica.snapshot;

import java.io.UncheckedIOException;
import java.util.Map;
import java.util.Optional;
import java.util.OptionalLong;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.TimeUnit;
import java.util.stream.LongStream;
import meridian.platform.Admin;
import meridian.platform.Clock;
import meridian.platform.NodeConfig;

/**
 * A state that was saved when too few witnesses had a core to certify it. Nothing can prove it right, and witnesses that started
 * from it would agree with it whatever it held. So it is offered to nobody until an operator accepts it.
 */
final class LastState {
    /** Longer than the rival's own survey can take. A number of surveys would not do, since any number can be quicker than that one. */
    private static final long RIVAL_NANOS = TimeUnit.SECONDS.toNanos(2);

    private final Admin admin;
    private final Clock clock;
    private final SnapshotStore store;
    private final SnapshotSources sources;
    private long streamStart;
    private volatile boolean unreadable;
    private volatile long sequence;
    private volatile Optional<String> objection = Optional.of("the other replicas have not been asked yet");

    LastState(Admin admin, Clock clock, SnapshotStore store, SnapshotSources sources) {
        this.admin = admin;
        this.clock = clock;
        this.store = store;
        this.sources = sources;
        admin.readiness("last state", this::whyWaiting);
        admin.action("accept-state", this::accept);
    }

    /** Blocks on the disk. Lets go of a state that can no longer be of use, and returns whether a sound one is left. */
    synchronized boolean review(Survey survey, long oldestRecord) {
        streamStart = oldestRecord;
        objection = objection(survey, oldestRecord);
        if (unreadable) {
            check();
        }
        OptionalLong held = store.uncertified();
        // A peer gives only the names of its files. A copy here has been read.
        boolean holdsAStart = LongStream.of(store.list()).anyMatch(certified -> certified + 1 >= oldestRecord);
        boolean superseded = held.isPresent()
                && (held.getAsLong() + 1 < oldestRecord || (holdsAStart && survey.newest() >= held.getAsLong()));
        if (superseded) {
            store.dropUncertified(held.getAsLong());
        }
        sequence = superseded ? 0 : held.orElse(0);
        return sequence != 0 && !unreadable;
    }

    /**
     * Blocks on the disk. Damage must be found while the core that can save the state again is still there. The file stays until
     * a sound one takes its place, since the core may be gone, and a read can fail for a reason that passes.
     */
    synchronized void check() {
        long[] held = store.allUncertified();
        Optional<String> damage = held.length == 0 ? Optional.empty() : damageOf(held[0]);
        if (damage.isPresent() && !unreadable) {
            admin.event("snapshot_damaged", held[0], damage.get());
        }
        unreadable = damage.isPresent();
        if (unreadable && held.length > 1) {
            unreadable = damageOf(held[1]).isPresent();
            store.setAsideUncertified(held[unreadable ? 1 : 0]);
        }
    }

    /** Blocks on the disk. */
    synchronized void withdraw() {
        for (long held : store.allUncertified()) {
            store.setAsideUncertified(held);
        }
        sequence = 0;
    }

    private Optional<String> damageOf(long held) {
        try {
            store.verifyUncertified(held);
            return Optional.empty();
        } catch (UncheckedIOException e) {
            return Optional.of(e.getCause().toString());
        }
    }

    private static Optional<String> objection(Survey survey, long oldestRecord) {
        if (survey.offersStart(oldestRecord)) {
            return Optional.of("replicas can start without it");
        }
        return Optional.of(survey.silent().stream().map(NodeConfig::name).toList())
                .filter(silent -> !silent.isEmpty())
                .map(silent -> silent + " may hold a certified snapshot; start each, with an empty disk if need be");
    }

    private Optional<String> whyWaiting() {
        if (sequence == 0 || objection.isPresent()) {
            return Optional.empty();
        }
        return Optional.of(
                unreadable
                        ? "no replica has a certified snapshot, and this one's saved state at " + sequence
                                + " cannot be read"
                        : "waiting for an operator: no replica has a certified snapshot, and this one has its state at "
                                + sequence + ". `meridian accept-state` starts the others from it");
    }

    /** Asks every replica once more, since a disk may have been put back, or another's state accepted, since the last round. */
    private Object accept(Map<String, String> parameters) throws InterruptedException {
        String reason = parameters.getOrDefault("reason", "");
        if (reason.isBlank()) {
            throw new IllegalArgumentException("give a reason, for the audit trail");
        }
        objection.ifPresent(LastState::refuse);
        store.beginDeciding();
        try {
            return surveyWhileDeciding(clock.nanoTime() + RIVAL_NANOS)
                    .thenCompose(survey -> sources.inBackground(() -> publish(survey, reason)))
                    .whenComplete((accepted, refusal) -> store.endDeciding())
                    .get();
        } catch (ExecutionException e) {
            throw new IllegalStateException(e.getCause().getMessage(), e.getCause());
        }
    }

    /**
     * A replica that is deciding answers no survey, so of two that decide at once, at least one finds the other silent. The one with
     * the higher ID gives up, and the other asks again.
     */
    private CompletableFuture<Survey> surveyWhileDeciding(long untilNanos) {
        return sources.surveyEveryReplicaSoon().thenCompose(survey -> {
            boolean rivalsGiveWay = !survey.silent().isEmpty()
                    && survey.silent().stream().allMatch(peer -> peer.id() > sources.ownId());
            return rivalsGiveWay && clock.nanoTime() - untilNanos < 0
                    ? surveyWhileDeciding(untilNanos)
                    : CompletableFuture.completedFuture(survey);
        });
    }

    private static void refuse(String objection) {
        throw new IllegalStateException(objection);
    }

    private synchronized Object publish(Survey survey, String reason) {
        objection(survey, streamStart)
                .map(why -> survey.silent().isEmpty()
                        ? why
                        : why + ". If another operator is accepting a state there, look again")
                .ifPresent(LastState::refuse);
        long accepted = store.uncertified()
                .orElseThrow(() -> new IllegalStateException("this replica holds no uncertified state"));
        store.verifyUncertified(accepted);
        store.publishUncertified(accepted);
        sequence = 0;
        admin.event("snapshot_uncertified", accepted, "an operator has accepted it unchecked: " + reason);
        return Map.of("sequence", accepted);
    }
}
