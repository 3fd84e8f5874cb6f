package meridian.replica;

import java.util.Arrays;
import java.util.HexFormat;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.TimeUnit;
import java.util.stream.IntStream;
import meridian.core.Core;
import meridian.platform.Admin;
import meridian.platform.Clock;
import meridian.platform.Node;
import meridian.replica.certify.ChainHistory;
import meridian.replica.host.Bearing;

/** What a replica shows on its admin port. The replica's thread writes it and the port's threads read it. */
final class ReplicaStatus {
    private static final int FENCES_SHOWN = 16;
    private static final long ALARM_NANOS = TimeUnit.SECONDS.toNanos(2);
    /** Ticks move even an idle sequence ten times in this long. */
    private static final long STILL_NANOS = ALARM_NANOS / 2;

    /** On top of the half second that counts as close, this leaves an order that would depend on us within its 2 s. */
    private static final long LAG_NANOS = TimeUnit.SECONDS.toNanos(1);

    private final Admin admin;
    private final Clock clock;
    private final int nodeId;
    private final VersionStatus version;
    private final List<Map<String, Object>> fences = new CopyOnWriteArrayList<>();
    private volatile ReplicaState state = ReplicaState.LOADING;
    private volatile long applied;
    private volatile long appliedTimeNanos;
    private volatile long head;
    private volatile long certified;
    private volatile long certifiedChain;
    private volatile long requests;
    private volatile long secondsToCatchUp = -1;
    private volatile long fenceCount;
    private volatile long lastSwitch;
    private volatile int rules;
    private volatile int rulesInUse;
    private volatile boolean tooFull;
    private volatile List<Integer> guardedAccounts = List.of();
    private volatile int[] witnesses = {};
    private volatile boolean uncertified;
    private volatile boolean outOfTouch;
    private volatile long updatedNanos;
    private volatile boolean starved;
    private volatile boolean stoppedToSave;
    private volatile boolean riskIsCurrent;
    private volatile boolean heldBack;
    private volatile int awaitedWitness;
    private volatile long echoNanos;
    private volatile Bearing bearing = Bearing.NONE;
    private long headMovedNanos;
    private long appliedMovedNanos;

    ReplicaStatus(Node node) {
        admin = node.admin();
        clock = node.clock();
        nodeId = node.config().id();
        version = new VersionStatus(admin);
        admin.gauge("sequence", "The newest number applied", () -> applied);
        admin.gauge(
                "sequence_time_ms", "The time stamp of the newest record applied", () -> appliedTimeNanos / 1_000_000);
        admin.gauge(
                "lag_ms",
                "The newest record applied was sequenced at most this long ago",
                () -> TimeUnit.NANOSECONDS.toMillis(bearing.lagNanos(clock.nanoTime(), appliedTimeNanos)));
        admin.gauge("head", "The newest number known to exist", () -> head);
        admin.gauge("certified", "A majority of witnesses agrees up to here", () -> certified);
        admin.gauge("catch_up_seconds", "Time left to catch up; -1 if unknown", () -> secondsToCatchUp);
        admin.gauge(
                "witness",
                "1 if this replica is a witness",
                () -> IntStream.of(witnesses).filter(id -> id == nodeId).count());
        admin.gauge(
                "uncertified", "1 while output is stopped for want of agreeing witnesses", () -> uncertified ? 1 : 0);
        admin.gauge("stopped_to_save", "1 while the core stands still for a snapshot", () -> stoppedToSave ? 1 : 0);
        admin.gauge(
                "slow_witness",
                "The ID of a witness that limits how many orders are admitted, or 0",
                () -> awaitedWitness);
        admin.gauge("witnesses_named", "How many witnesses there are", () -> witnesses.length);
        admin.gauge(
                "risk_current",
                "1 while some risk replica is current, as the sequence shows it",
                () -> riskIsCurrent ? 1 : 0);
        admin.gauge("rules", "The rule version last activated", () -> rules);
        admin.gauge("rules_in_use", "The newest rule version that a book or a new listing has", () -> rulesInUse);
        admin.gauge(
                "too_full_for_version_5", "1 while that version would leave no room for orders", () -> tooFull ? 1 : 0);
        admin.gauge("rules_max", "The newest rule version in this binary", Core::newestRules);
        admin.gauge("last_switch", "The number of the last rule switch", () -> lastSwitch);
        admin.counter("requests_applied", "Requests applied since the core was loaded", () -> requests);
        admin.counter("times_fenced", "Fences since this process started", () -> fenceCount);
        admin.fact("state", () -> state.label());
        admin.fact("chain", () -> hex(certifiedChain));
        admin.fact("witnesses", () -> witnesses);
        admin.view("guarded-accounts", parameters -> guardedAccounts);
        admin.fact("fences", () -> fences);
        admin.readiness("replica", this::whyNotReady);
    }

    static String hex(long chain) {
        return HexFormat.of().toHexDigits(chain);
    }

    /** Returns whether that is a change. */
    boolean enter(ReplicaState newState) {
        boolean changed = state != newState;
        state = newState;
        return changed;
    }

    /** Whether the core stands still because the archive can take no more. */
    void onHeldBack(boolean byArchive) {
        heldBack = byArchive;
    }

    void onAwaitedWitness(int nodeId) {
        awaitedWitness = nodeId;
    }

    void onEcho(long nowNanos, Echo echo) {
        echoNanos = echo.delayNanos(nowNanos);
        bearing = echo.bearing();
    }

    void update(long nowNanos, Follower follower, Progress progress, long knownHead) {
        CoreSummary core = follower.summary();
        long newHead = Math.max(knownHead, core.sequence());
        headMovedNanos = newHead == head ? headMovedNanos : nowNanos;
        appliedMovedNanos = core.sequence() == applied ? appliedMovedNanos : nowNanos;
        applied = core.sequence();
        appliedTimeNanos = core.timeNanos();
        head = newHead;
        stoppedToSave = follower.isLentOut();
        starved = applied > 0 && !follower.isLentOut() && nowNanos - appliedMovedNanos > STILL_NANOS;
        if (follower.hasJoinedTheStream()) {
            showCertified(Math.min(applied, follower.certifier().certified()), follower.chains());
        }
        requests = core.requests();
        riskIsCurrent = core.riskIsCurrent();
        witnesses = follower.certifier().witnesses();
        secondsToCatchUp = progress.secondsToCatchUp();

        boolean alarm = lacksWitnesses(nowNanos, follower, progress);
        if (alarm != uncertified && witnesses.length > 0) {
            uncertified = alarm;
            admin.event(alarm ? "no_majority" : "majority_back", certified, "witnesses " + Arrays.toString(witnesses));
        }
        outOfTouch = progress.laggingNanos(nowNanos) > LAG_NANOS
                || echoNanos > ALARM_NANOS
                || (!follower.isLentOut() && progress.sinceCertifiedNanos(nowNanos) > ALARM_NANOS);
        updatedNanos = clock.nanoTime();
        if (core.lastSwitch() > lastSwitch && state == ReplicaState.LIVE) {
            admin.event("switch", core.lastSwitch(), "to rules " + core.rules());
        }
        version.update(core.version(), state == ReplicaState.LIVE);
        lastSwitch = core.lastSwitch();
        rules = core.rules();
        rulesInUse = core.rulesInUse();
        tooFull = core.tooFullForVersionFive();
        guardedAccounts = core.guardedAccounts();
    }

    /** In a long replay the chain value is soon gone, and the pair that was shown before is still true. */
    private void showCertified(long sequence, ChainHistory chains) {
        long chain = chains.atOr(sequence, 0);
        if (chains.has(sequence)) {
            certified = sequence;
            certifiedChain = chain;
        }
    }

    /**
     * Their word comes through the relays, so their silence proves nothing if the stream has stopped too. Nor are they at fault
     * if they have attested what this replica has yet to reach.
     */
    private boolean lacksWitnesses(long nowNanos, Follower follower, Progress progress) {
        return progress.reachedHead()
                && !follower.isLentOut()
                && progress.stalledNanos(nowNanos) > ALARM_NANOS
                && !follower.certifier().witnessesAreAhead()
                && (uncertified || nowNanos - headMovedNanos < STILL_NANOS);
    }

    void fenced(long firstDivergence, String reason, long epochMillis) {
        fences.add(Map.of("first_divergent_seq", firstDivergence, "reason", reason, "at_ms", epochMillis));
        if (fences.size() > FENCES_SHOWN) {
            fences.remove(0);
        }
        fenceCount++;
        admin.event("fence", firstDivergence, reason);
    }

    private Optional<String> whyNotReady() {
        if (state == ReplicaState.LIVE && clock.nanoTime() - updatedNanos > ALARM_NANOS) {
            return Optional.of("its own thread is stuck");
        }
        if (uncertified) {
            return Optional.of("no majority of witnesses agrees beyond " + certified);
        }
        return switch (state) {
            case LIVE -> outOfTouch ? Optional.of(whyBehind()) : Optional.empty();
            case CATCHING_UP -> Optional.of(whyBehind());
            case LOADING -> Optional.of("loading a snapshot");
            case FENCED -> Optional.of("fenced");
        };
    }

    private String whyBehind() {
        if (stoppedToSave) {
            return "stopped to save a snapshot: " + (head - applied) + " behind";
        }
        if (starved) {
            return (heldBack ? "its archive can take no output after " : "the sequence has stopped reaching it at ")
                    + applied;
        }
        if (echoNanos > ALARM_NANOS && secondsToCatchUp == 0) {
            return "catching up: its own records take " + TimeUnit.NANOSECONDS.toMillis(echoNanos) + " ms to come back";
        }
        return "catching up: " + (head - applied) + " behind"
                + (secondsToCatchUp > 0 ? ", about " + secondsToCatchUp + " s left" : "");
    }
}
