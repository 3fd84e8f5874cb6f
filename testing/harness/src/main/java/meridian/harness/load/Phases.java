package meridian.harness.load;

import java.util.Comparator;
import java.util.List;
import java.util.PriorityQueue;
import java.util.Queue;
import java.util.SplittableRandom;
import meridian.harness.traffic.OrderFlow;
import meridian.harness.traffic.Schedule;
import meridian.harness.traffic.Share;
import meridian.harness.traffic.Timeline;
import meridian.harness.workload.Phase;
import meridian.harness.workload.Workload;
import org.agrona.DirectBuffer;

/** The open loop: sends each request when it is due, whatever has become of the ones before. */
final class Phases {
    /**
     * What a session has due in one cycle goes in one write, so a thread that is behind gets cheaper until it keeps up (journal/532).
     * It stops this often to read, so that outcomes are timed soon after they arrive.
     */
    static final int REQUESTS_PER_CYCLE = 2_048;

    /** Waking for each request would take a processor from the venue. Any lateness is charged to the venue's latency. */
    static final long SHORTEST_WAIT_NANOS = 200_000;

    /** At high rates a thread sends at this pace, since a write or a nap costs about the same for one request as for ten (journal/360). */
    static final long RUSH_PACE_NANOS = 1_000_000;

    static final int RUSH_RATE = 200_000;

    private static final long LATEST_RESEND_NANOS = 15_000_000_000L;

    private record Resend(long dueNanos, TraderSession session, DirectBuffer request) {}

    private final Timeline timeline;
    private final Schedule schedule;
    private final Floor floor;
    private final OrderFlow flow;
    private final Stopwatch stopwatch;
    private final List<TraderSession> sessions;
    private final double shareOfSessions;
    private final SplittableRandom resendRandom;
    private final SplittableRandom sessionRandom;
    private final Queue<Resend> resends = new PriorityQueue<>(Comparator.comparingLong(Resend::dueNanos));

    private long nextSendNanos;
    private int phaseIndex = -1;
    private long nextReconnectNanos = Long.MAX_VALUE;

    Phases(Assignment assignment, Floor floor, Stopwatch stopwatch, List<TraderSession> sessions) {
        Workload workload = assignment.workload();
        Share share = assignment.share();
        timeline = new Timeline(workload.phases());
        schedule = new Schedule(workload, share, assignment.schedules());
        this.floor = floor;
        this.stopwatch = stopwatch;
        this.sessions = sessions;
        flow = floor.flow();
        shareOfSessions = (double) share.size(workload.sessions()) / workload.sessions();
        resendRandom = new SplittableRandom(share.seed(workload.seed(), 3));
        sessionRandom = new SplittableRandom(share.seed(workload.seed(), 4));
    }

    /** Takes the time on the timeline, and returns how long the thread may wait. */
    long doWork(long nanos) {
        if (nanos < nextSendNanos) {
            return nextSendNanos - nanos;
        }
        while (phaseIndex < timeline.phaseAt(Math.min(nanos, schedule.dueNanos()))) {
            enter(++phaseIndex);
        }
        flow.movePrices(timeline.priceFactor(nanos));
        for (int requests = 0; requests < REQUESTS_PER_CYCLE && schedule.dueNanos() <= nanos; requests++) {
            send(nanos);
            schedule.advance();
        }
        while (!resends.isEmpty() && resends.element().dueNanos <= nanos) {
            Resend resend = resends.remove();
            resend.session.sendAgain(resend.request);
            floor.count("resent");
        }
        while (nextReconnectNanos <= nanos) {
            sessions.get(sessionRandom.nextInt(sessions.size())).changeGateway();
            planReconnect(nextReconnectNanos);
        }
        if (schedule.dueNanos() <= nanos) {
            return 0;
        }
        if (timeline.phase(phaseIndex).rate() >= RUSH_RATE) {
            nextSendNanos = nanos + RUSH_PACE_NANOS;
            return RUSH_PACE_NANOS;
        }
        return Math.max(SHORTEST_WAIT_NANOS, schedule.dueNanos() - nanos);
    }

    boolean areOver(long nanos) {
        return nanos >= timeline.endNanos() && schedule.dueNanos() == Long.MAX_VALUE;
    }

    private void enter(int index) {
        Phase phase = timeline.phase(index);
        flow.enter(phase);
        planReconnect(timeline.startNanos(index));
        if (phase.slowReaderShare() > 0
                || (index > 0 && timeline.phase(index - 1).slowReaderShare() > 0)) {
            for (TraderSession session : sessions) {
                session.setReading(sessionRandom.nextDouble() >= phase.slowReaderShare(), RunClock.now());
            }
        }
    }

    private void planReconnect(long afterNanos) {
        double perSecond = timeline.phase(phaseIndex).reconnectsPerS() * shareOfSessions;
        double dueNanos = afterNanos + sessionRandom.nextExponential() * 1e9 / perSecond;
        nextReconnectNanos = dueNanos < timeline.startNanos(phaseIndex + 1) ? (long) dueNanos : Long.MAX_VALUE;
    }

    private void send(long nanos) {
        TraderSession session = sessions.get(schedule.trader());
        if (schedule.invalid()) {
            flow.writeInvalid(session.nextClientOrderId(), schedule.instrumentId());
        } else if (!flow.write(
                session.trader(),
                session.nextClientOrderId(),
                schedule.kind(),
                schedule.instrumentId(),
                session.hasRoomForOrders(),
                session.roomToClose())) {
            stopwatch.onSend(schedule.dueNanos(), nanos);
            floor.onRefused(session.trader(), schedule.dueNanos(), flow.wasClose(), nanos);
            return;
        }
        boolean resent = schedule.resent() && !session.hasFailed();
        boolean close = !schedule.invalid() && flow.wasClose();
        DirectBuffer copy = session.send(flow.request(), schedule.dueNanos(), schedule.invalid(), close, resent);
        stopwatch.onSend(schedule.dueNanos(), nanos);
        if (resent) {
            long delayNanos = resendRandom.nextBoolean() ? 0 : resendRandom.nextLong(LATEST_RESEND_NANOS);
            resends.add(new Resend(schedule.dueNanos() + delayNanos, session, copy));
        }
    }
}
