package meridian.replica;

import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.Queue;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.concurrent.TimeUnit;
import meridian.platform.Node;
import meridian.replica.lineage.Lineage;
import meridian.replica.lineage.Stamp;
import meridian.replica.lineage.StampedFile;
import meridian.replica.snapshot.SavedState;
import meridian.stream.RelayTail;
import meridian.stream.Verdict;

/**
 * Holds the files that a replica finds on its disk against the stream, and moves those of another history aside. Until then the
 * replica loads nothing and answers no peer, so that nobody counts, copies or serves them. For the replica's thread.
 */
final class DiskCheck {
    private static final String ASIDE = "other-history";
    /** For a relay to mend its files. A snapshot that passes unjudged is judged again by whoever loads it. */
    private static final long UNREADABLE_NANOS = TimeUnit.SECONDS.toNanos(10);

    private static final long DOUBT_NANOS = TimeUnit.SECONDS.toNanos(1);

    private record Claim(StampedFile file, Stamp stamp, boolean isOutput) {}

    private final Node node;
    private final RelayTail relays;
    private final Executor replicaThread;
    private final StreamContact contact;
    private Round round;
    private boolean loadedOtherHistory;
    private long nextDoubtNanos;
    private long head;
    private volatile boolean passed;
    private volatile boolean outputPassed;

    DiskCheck(Node node, RelayTail relays, Executor replicaThread) {
        this.node = node;
        this.relays = relays;
        this.replicaThread = replicaThread;
        contact = new StreamContact(node.clock());
        node.admin().readiness("files", this::whyNotReady);
    }

    /** There must be no core. */
    void begin(List<StampedFile> states, List<StampedFile> output) {
        round = new Round(states, output);
        loadedOtherHistory = false;
        passed = false;
        outputPassed = false;
        if (states.isEmpty() && output.isEmpty()) {
            round.pass();
        }
    }

    /** Judges one file at most, and returns how many it has. */
    int poll(long nowNanos) {
        return round.poll(nowNanos);
    }

    boolean hasPassed() {
        return passed;
    }

    /** For any thread. Output that is all older than the stream must wait for {@link #judgeOldOutputBy}. */
    boolean hasOutputPassed() {
        return outputPassed && !contact.isLost();
    }

    /** Whether it must be made again before another core is loaded. */
    boolean isOutOfDate() {
        return loadedOtherHistory || contact.isLost();
    }

    /** @param follower null unless there is a core that takes what records there are */
    void watch(long nowNanos, Follower follower) {
        if (follower != null) {
            contact.onApplied(nowNanos, follower.applied());
        } else if (relays.head() != head) {
            head = relays.head();
            contact.onRelayMoved(nowNanos);
        }
    }

    void onLoaded(long sequence) {
        contact.onLoaded(sequence);
        nextDoubtNanos = node.clock().nanoTime() + DOUBT_NANOS;
    }

    boolean isForeign(Stamp stamp) {
        return judge(stamp) == Verdict.OTHER_HISTORY;
    }

    /** For a peer's snapshot that could not yet be judged when it was loaded. */
    boolean startedInOtherHistory(long nowNanos, Follower follower) {
        if (follower.hasJoinedTheStream() || nowNanos - nextDoubtNanos < 0) {
            return false;
        }
        nextDoubtNanos = nowNanos + DOUBT_NANOS;
        loadedOtherHistory = isForeign(follower.start());
        return loadedOtherHistory;
    }

    /**
     * A state of this history knows it from before the stream's start. Having been loaded proves nothing: a relay that is not
     * running may make the stream seem to reach back to any snapshot.
     */
    CompletableFuture<SavedState> judgeOldOutputBy(SavedState state) {
        return !outputPassed && state.sequence() > 0 && judge(state.stamp()) == Verdict.SAME_HISTORY
                ? round.judgeOldOutputBy(state.lineage()).thenApply(judged -> state)
                : CompletableFuture.completedFuture(state);
    }

    /** If the stream could not vouch for the core's start, the witnesses do once they agree with it. */
    void judgeOldOutputOnceCertified(Follower follower) {
        if (!outputPassed && follower.standing().certified() > follower.start().sequence()) {
            round.judgeOldOutputBy(follower.lineage());
        }
    }

    private Optional<String> whyNotReady() {
        return passed
                ? Optional.empty()
                : Optional.of("waiting for this machine's relay to follow the sequencers, to check its files");
    }

    private Verdict judge(Stamp stamp) {
        return relays.judge(stamp.sequence(), stamp.digest(), stamp.timeNanos());
    }

    private final class Round {
        private final List<StampedFile> states;
        private final List<StampedFile> output;
        private final List<StampedFile> foreign = new ArrayList<>();
        private final List<StampedFile> tooOldOutput = new ArrayList<>();
        private Queue<Claim> unjudged; // Null while the disk is at work.
        private CompletableFuture<Void> oldOutputJudged; // Null until a lineage is known.
        private boolean begun;
        private boolean someOutputIsOurs;
        private boolean metUnreadable;
        private long unreadableSinceNanos;

        Round(List<StampedFile> states, List<StampedFile> output) {
            this.states = states;
            this.output = output;
        }

        int poll(long nowNanos) {
            if (!begun && judge(Stamp.EMPTY) != Verdict.NOT_YET) {
                begun = true;
                readStamps(relays.oldest());
            }
            if (unjudged == null) {
                return 0;
            }
            if (unjudged.isEmpty()) {
                unjudged = null;
                inBackground(() -> moveAside(foreign)).thenRun(this::pass);
                return 0;
            }
            Claim claim = unjudged.element();
            Verdict verdict = judge(claim.stamp());
            if (verdict == Verdict.NOT_YET || (verdict == Verdict.UNREADABLE && awaitsRepair(nowNanos))) {
                return 0;
            }
            unjudged.remove();
            if (verdict == Verdict.OTHER_HISTORY) {
                foreign.add(claim.file());
            } else if (claim.isOutput() && verdict == Verdict.SAME_HISTORY) {
                someOutputIsOurs = true;
            } else if (claim.isOutput() && verdict == Verdict.TOO_OLD) {
                tooOldOutput.add(claim.file());
            }
            return 1;
        }

        /** An archive may have thousands of files from before the stream's start. One later file of this history vouches for them. */
        private void readStamps(long oldestRecord) {
            List<StampedFile> recent = new ArrayList<>();
            output.forEach(chunk -> (chunk.sequence() + 1 >= oldestRecord ? recent : tooOldOutput).add(chunk));
            Queue<Claim> claims = new ArrayDeque<>();
            inBackground(() -> {
                        claims.addAll(claimsOf(states, false));
                        claims.addAll(claimsOf(recent, true));
                    })
                    .thenRun(() -> unjudged = claims);
        }

        void pass() {
            contact.renew();
            outputPassed = someOutputIsOurs || tooOldOutput.isEmpty();
            passed = true;
        }

        CompletableFuture<Void> judgeOldOutputBy(Lineage lineage) {
            if (oldOutputJudged == null) {
                oldOutputJudged = inBackground(() -> moveAside(claimsOf(tooOldOutput, true).stream()
                                .filter(claim -> lineage.excludes(claim.stamp()))
                                .map(Claim::file)
                                .toList()))
                        .thenRun(() -> outputPassed |= round == this);
            }
            return oldOutputJudged;
        }

        private boolean awaitsRepair(long nowNanos) {
            unreadableSinceNanos = metUnreadable ? unreadableSinceNanos : nowNanos;
            metUnreadable = true;
            return nowNanos - unreadableSinceNanos < UNREADABLE_NANOS;
        }
    }

    private static List<Claim> claimsOf(List<StampedFile> files, boolean isOutput) {
        List<Claim> claims = new ArrayList<>();
        for (StampedFile file : files) {
            try {
                claims.add(new Claim(file, file.readStamp(), isOutput));
            } catch (IOException damaged) {
                // It fails its checksum too, and is reported and replaced for that.
            }
        }
        return claims;
    }

    private void moveAside(List<StampedFile> files) {
        if (files.isEmpty()) {
            return;
        }
        Path aside = node.config().directory().resolve(ASIDE);
        for (StampedFile file : files) {
            try {
                file.moveInto(Files.createDirectories(aside));
            } catch (NoSuchFileException retiredMeanwhile) {
                // Then it is out of service too.
            } catch (IOException e) {
                throw new UncheckedIOException(e);
            }
        }
        node.admin()
                .event(
                        "other_history",
                        files.stream().mapToLong(StampedFile::sequence).min().orElseThrow(),
                        files.size() + " files are not of this venue's history, and have been moved to " + aside);
    }

    private CompletableFuture<Void> inBackground(Runnable work) {
        return CompletableFuture.runAsync(work, node.background())
                .whenCompleteAsync(
                        (done, failure) -> {
                            if (failure != null) {
                                node.halt("cannot move the files of another history aside: " + failure.getCause());
                            }
                        },
                        replicaThread);
    }
}
