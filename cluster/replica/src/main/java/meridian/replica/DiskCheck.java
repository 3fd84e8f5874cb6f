package meridian.replica;

import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.concurrent.TimeUnit;
import meridian.platform.Node;
import meridian.replica.lineage.Stamp;
import meridian.replica.lineage.StampedFiles;
import meridian.stream.StreamTail;
import meridian.stream.block.Timelines;

/**
 * Holds a replica's files against the venue's timelines, at its start and whenever those change, and moves those of another history aside.
 * Until the first time, the replica loads nothing and answers no peer, so that nobody counts, copies or serves them. For the replica's thread.
 */
final class DiskCheck {
    private static final String ASIDE = "other-history";

    /** A replica that is cut off cannot know whether the venue has given up records. That takes an operator longer than this. */
    private static final long CONFIRMED_FOR_NANOS = TimeUnit.SECONDS.toNanos(10);

    private final Node node;
    private final StreamTail relays;
    private final Executor replicaThread;
    private final List<StampedFiles> files = new ArrayList<>();
    private Timelines history; // Null until a relay has told.
    private boolean busy;
    private boolean movedUnderCore;

    private volatile boolean passed = true;
    private volatile boolean upToDate;
    private volatile long confirmedNanos;

    DiskCheck(Node node, StreamTail relays, Executor replicaThread) {
        this.node = node;
        this.relays = relays;
        this.replicaThread = replicaThread;
        node.admin().readiness("files", this::whyNotReady);
    }

    /** For before the first poll. */
    void include(StampedFiles more) {
        files.add(more);
        passed = files.stream().allMatch(StampedFiles::isEmpty);
    }

    void poll(long nowNanos) {
        Timelines told = relays.timelines().orElse(null);
        if (told == null) {
            return;
        }
        if (history == null || history.currentId() != told.currentId()) {
            history = told;
            upToDate = false;
        }
        confirmedNanos = nowNanos;
        if (!upToDate && !busy) {
            check(history);
        }
    }

    boolean hasPassed() {
        return passed;
    }

    /** Even with no files of its own it waits for the timelines, or it could not judge a peer's snapshot. */
    boolean allowsLoading() {
        return upToDate;
    }

    /** Whether the files are known to be of the venue's history as it is now. For any thread. */
    boolean isCurrent() {
        return node.clock().nanoTime() - confirmedNanos <= CONFIRMED_FOR_NANOS && upToDate;
    }

    boolean isForeign(Stamp stamp) {
        return stamp.isForeignTo(history);
    }

    void onLoaded() {
        movedUnderCore = false;
    }

    /** Whether the core began at a snapshot, or continues an archive, that has turned out to be of another history. */
    boolean restsOnOtherHistory(Follower follower) {
        return movedUnderCore || isForeign(follower.start());
    }

    private void check(Timelines against) {
        busy = true;
        CompletableFuture.supplyAsync(() -> moveForeignFiles(against), node.background())
                .whenCompleteAsync(
                        (moved, failure) -> {
                            if (failure != null) {
                                node.halt("cannot move the files of another history aside: " + failure.getCause());
                                return;
                            }
                            busy = false;
                            movedUnderCore |= moved;
                            upToDate = against.currentId() == history.currentId();
                            passed = true;
                        },
                        replicaThread);
    }

    /** Returns whether there were any. */
    private boolean moveForeignFiles(Timelines against) {
        Path aside = node.config().directory().resolve(ASIDE);
        List<Long> moved = new ArrayList<>();
        try {
            for (StampedFiles each : files) {
                moved.addAll(each.moveForeignOnes(against, aside));
            }
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
        if (!moved.isEmpty()) {
            node.admin()
                    .event(
                            "other_history",
                            Collections.min(moved),
                            moved.size() + " files are not of this venue's history, and have been moved to " + aside);
        }
        return !moved.isEmpty();
    }

    private Optional<String> whyNotReady() {
        return passed
                ? Optional.empty()
                : Optional.of("waiting for this machine's relay to follow the sequencers, to check its files");
    }
}
