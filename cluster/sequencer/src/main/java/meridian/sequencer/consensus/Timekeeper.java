package meridian.sequencer.consensus;

import java.util.List;
import java.util.concurrent.TimeUnit;
import meridian.platform.Clock;
import meridian.platform.Node;
import meridian.sequencer.intake.VenueClock;
import meridian.sequencer.intake.VenueClock.Basis;
import meridian.sequencer.numbering.Stamp;
import meridian.sequencer.rejoin.Report;
import meridian.sequencer.rejoin.Report.Flag;

/** Sets the {@link VenueClock} from the survey and the log. The consensus thread reviews; any thread may call the rest. */
public final class Timekeeper {
    /** A slow answer makes a clock seem behind by as long as it took. */
    private static final long SLOWEST_ANSWER_NANOS = 1_000_000_000;

    private final Node node;
    private final Clock clock;
    private final VenueClock venueClock;
    private volatile long faultNanos;
    private boolean refusing;

    Timekeeper(Node node) {
        this.node = node;
        clock = node.clock();
        venueClock = new VenueClock(ownOffsetNanos());
    }

    public VenueClock venueClock() {
        return venueClock;
    }

    /**
     * @param answers since the log was opened. An offset does not age
     * @param stamp the latest known to be in the log
     */
    void review(List<Survey.Heard> answers, List<Integer> voters, Stamp stamp, boolean leads) {
        long nowNanos = clock.nanoTime();
        List<Survey.Heard> usable = answers.stream()
                .filter(heard -> heard.answeredNanos() - heard.askedNanos() <= SLOWEST_ANSWER_NANOS)
                .filter(heard -> voters.contains(heard.report().id()))
                .toList();
        usable.forEach(heard -> venueClock.onPeer(
                heard.report().venueNanos() - heard.answeredNanos(), basisOf(heard.report()), nowNanos));
        if (!leads) {
            keepWith(usable, voters.size(), nowNanos);
        }
        if (stamp.timeNanos() > 0) {
            venueClock.onStamped(stamp.timeNanos(), stamp.leadNanos(), nowNanos);
        }
        if (!voters.isEmpty()) {
            venueClock.adjust(
                    ownOffsetNanos(),
                    usable.stream()
                            .mapToLong(heard -> heard.report().epochNanos() - heard.answeredNanos())
                            .toArray(),
                    voters.size(),
                    nowNanos);
        }
        announceRefusal();
    }

    /** Goes by the leader's venue time, or else by the latest of the peers', if they make a majority with this member. */
    private void keepWith(List<Survey.Heard> answers, int voters, long nowNanos) {
        List<Survey.Heard> fresh = answers.stream()
                .filter(heard ->
                        heard.report().is(Flag.TIME_AGREED) && nowNanos - heard.askedNanos() <= SLOWEST_ANSWER_NANOS)
                .toList();
        boolean led = fresh.stream().anyMatch(heard -> heard.report().is(Flag.LEADS));
        fresh.stream()
                .filter(heard -> led ? heard.report().is(Flag.LEADS) : fresh.size() >= voters / 2)
                .mapToLong(heard -> heard.report().venueNanos() - heard.askedNanos())
                .max()
                .ifPresent(offsetNanos -> venueClock.notFarBeyond(offsetNanos, nowNanos));
    }

    private void announceRefusal() {
        long seconds = TimeUnit.NANOSECONDS.toSeconds(venueClock.refusedStepNanos());
        if (seconds != 0 && !refusing) {
            String way = seconds > 0
                    ? " s ahead of venue time, which runs on. If they are right, `meridian accept-time`"
                    : " s behind venue time, which runs 0.2% slow until they have caught up";
            node.admin().event("clock", 0, "a majority of the clocks is " + Math.abs(seconds) + way);
        }
        refusing = seconds != 0;
    }

    private static Basis basisOf(Report peer) {
        if (peer.is(Flag.TIME_AGREED)) {
            return Basis.AGREEMENT;
        }
        return peer.is(Flag.TIME_FROM_LOG) ? Basis.LOG : Basis.OWN_CLOCK;
    }

    long wallNanos() {
        return clock.epochNanos() + faultNanos;
    }

    private long ownOffsetNanos() {
        return wallNanos() - clock.nanoTime();
    }

    /** For fault injection: this member's wall clock reads that much ahead. */
    public void skew(long offsetNanos) {
        faultNanos = offsetNanos;
    }
}
