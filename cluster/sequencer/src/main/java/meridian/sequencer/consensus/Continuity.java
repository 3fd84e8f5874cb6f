package meridian.sequencer.consensus;

import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.security.SecureRandom;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.Executor;
import java.util.function.LongFunction;
import java.util.function.Predicate;
import java.util.random.RandomGenerator;
import meridian.platform.config.ClusterId;
import meridian.platform.disk.OriginalMark;
import meridian.platform.disk.SharedDisk;
import meridian.protocol.sbe.TimelineCause;
import meridian.sequencer.intake.ReplicatedLog;
import meridian.sequencer.numbering.TimelineStart;
import meridian.sequencer.rejoin.Report;
import meridian.sequencer.rejoin.Report.Flag;
import meridian.stream.block.Timelines;

/**
 * Decides, once in each term that this member leads, whether the timeline goes on or a new one begins. It goes on only if every
 * majority has a member whose process has been in it all along, since nothing that was committed can then have been forgotten. Disks
 * prove no such thing: they may be old copies. See {@code docs/models/timelines.pml}. The consensus thread reviews; any may ask.
 */
final class Continuity {
    private final long clusterId;
    private final List<Integer> witnesses;
    private final Path founderMark;
    private final Path overriddenMark;
    private final OriginalMark originalMark;
    private final Executor background;
    private final RandomGenerator random = new SecureRandom();

    private volatile boolean overridden;
    private volatile boolean copied;
    private volatile boolean inTimeline;
    private long ledTerm = ReplicatedLog.NOT_LEADING;
    private long ledSinceNanos;

    private volatile TimelineStart start;
    private volatile long decidedTerm = ReplicatedLog.NOT_LEADING;

    /** @param witnesses those that this member's site would begin with */
    Continuity(long clusterId, List<Integer> witnesses, Path directory, Executor background) {
        this.witnesses = witnesses;
        this.clusterId = clusterId;
        this.background = background;
        founderMark = directory.resolve(ClusterId.FOUNDER_FILE);
        overriddenMark = directory.resolve("overridden");
        overridden = Files.exists(overriddenMark);
        originalMark = new OriginalMark(directory);
        copied = originalMark.isCopy();
    }

    /** Blocks on the disk, so that the next timeline names its cause even if this process does not live to see it. */
    void onOverride() throws IOException {
        overridden = true;
        SharedDisk.replace(overriddenMark, new byte[0]);
    }

    /** @param followsLeader whether the newest input that this member has applied is of the present term */
    void observe(boolean trusted, boolean followsLeader) {
        boolean enters = trusted && followsLeader && !inTimeline;
        inTimeline = trusted && (inTimeline || followsLeader);
        if (enters) {
            overridden = copied = false;
            background.execute(this::settleMarks);
        }
    }

    /** A timeline has begun, so they have done their work. */
    private synchronized void settleMarks() {
        try {
            Files.deleteIfExists(founderMark);
            Files.deleteIfExists(overriddenMark);
            originalMark.renew();
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
    }

    boolean isInTimeline() {
        return inTimeline;
    }

    boolean isOverridden() {
        return overridden;
    }

    boolean isCopied() {
        return copied;
    }

    /**
     * For a leader that has not {@link #hasDecided}.
     *
     * @param reportsSince each peer's newest answer to a question put at or after a time
     * @param inTouch the newest answers, however old, of the peers that can be expected to answer again
     * @param promoted whether a promotion's timeline has yet to begin. Its members may have been in the old one all along
     */
    void decide(
            Report own,
            LongFunction<List<Report>> reportsSince,
            List<Report> inTouch,
            boolean promoted,
            long nowNanos) {
        if (own.term() != ledTerm) {
            ledTerm = own.term();
            ledSinceNanos = nowNanos;
        }
        List<Report> heard = new ArrayList<>(reportsSince.apply(ledSinceNanos));
        heard.add(own);
        heard.removeIf(report -> !own.membership().contains(report.id()));
        List<Integer> heardIds = ids(heard, report -> true);
        List<Report> awaited = inTouch.stream()
                .filter(peer -> own.membership().contains(peer.id()) && !heardIds.contains(peer.id()))
                .toList();
        boolean givenUp = heard.stream().anyMatch(report -> report.is(Flag.OVERRIDDEN));
        boolean goesOn = !givenUp
                && !promoted
                && own.membership().meetsEveryMajority(ids(heard, report -> report.is(Flag.IN_TIMELINE)));
        // A peer that was not in the timeline may have been overridden since. Any peer may yet show that the timeline
        // goes on.
        if (awaited.stream().allMatch(peer -> goesOn && peer.is(Flag.IN_TIMELINE))
                && own.membership().isMajority(heardIds)) {
            boolean restored = Report.showARestore(own.membership(), heard);
            TimelineCause cause = givenUp
                    ? TimelineCause.RecordsGivenUp
                    : restored ? TimelineCause.Restored : TimelineCause.ColdStart;
            start = goesOn ? null : new TimelineStart(random.nextLong(1, Long.MAX_VALUE), clusterId, cause, witnesses);

            decidedTerm = own.term();
        }
    }

    /** Whether this leader has no timeline left to begin. It is false throughout the term that begins a promotion's, which hides no loss. */
    boolean hasBegunAll(long term, Timelines applied) {
        TimelineStart decided = start;
        return hasDecided(term) && (decided == null || decided.timelineId() == applied.currentId());
    }

    /** For a leader that {@link #hasBegunAll}. The timeline ends, so that the next can say that records were lost. */
    void onLossFound() {

        start = new TimelineStart(
                random.nextLong(1, Long.MAX_VALUE), clusterId, TimelineCause.RecordsGivenUp, witnesses);
    }

    boolean hasDecided(long term) {
        return decidedTerm == term;
    }

    /** Null if the timeline goes on. */
    TimelineStart timelineToBegin() {
        return start;
    }

    private static List<Integer> ids(List<Report> reports, Predicate<Report> test) {
        return reports.stream().filter(test).map(Report::id).toList();
    }
}
