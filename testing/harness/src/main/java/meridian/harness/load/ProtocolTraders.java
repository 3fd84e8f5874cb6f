package meridian.harness.load;

import java.io.IOException;
import java.net.InetSocketAddress;
import java.nio.file.Path;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.EnumMap;
import java.util.List;
import java.util.Map;
import java.util.SplittableRandom;
import meridian.harness.protocols.AnswerLog;
import meridian.harness.protocols.Intentions;
import meridian.harness.protocols.Line;
import meridian.harness.protocols.Protocol;
import meridian.harness.protocols.Split;
import meridian.harness.traffic.Market;
import meridian.harness.traffic.Schedule;
import meridian.harness.traffic.Share;
import meridian.harness.traffic.Timeline;
import meridian.platform.NodeRole;
import meridian.platform.net.Network;
import meridian.protocol.sbe.RejectReason;
import org.HdrHistogram.Histogram;

/** Takes one share of the traders who use the web or FIX through the steps of a run. It is an open loop, as {@link Phases} is. */
final class ProtocolTraders implements Load, Line.Listener {
    private static final long IDLE_NANOS = 2_000_000;
    private static final int AT_ONCE = 100;
    private static final int PROBLEMS_DESCRIBED = 3;

    /** @param firstLine that of the schedule's trader 0 */
    private record Flow(Schedule schedule, int firstLine) {}

    private final Assignment assignment;
    private final Network network;
    private final Line.Room room;
    private final Intentions.Desk desk;
    private final Timeline timeline;
    private final Stopwatch stopwatch;
    private final int webLines;
    private final int allLines;
    private final List<Line> lines = new ArrayList<>();
    private final List<Flow> flows = new ArrayList<>();
    private final Measurements measurements = new Measurements();
    private final Map<Protocol, Histogram> latencies = new EnumMap<>(Protocol.class);

    private Step step = Step.FINISH;
    private long startNanos;
    private long nextSendNanos;
    private long progressNanos;
    private long outstanding;
    private int cursor;
    private int visited;
    private int problems;

    ProtocolTraders(Assignment assignment, Network network, Path recording) throws IOException {
        this.assignment = assignment;
        this.network = network;
        Split split = new Split(assignment.workload());
        Share share = assignment.share();
        Market market = new Market(split.binary);
        room = new Line.Room(split, market, assignment.passwords(), new AnswerLog(recording), this, new ArrayDeque<>());
        desk = new Intentions.Desk(
                market, split.whole.bookLevels(), new SplittableRandom(share.seed(split.whole.seed(), 5)));
        timeline = new Timeline(split.whole.phases());
        stopwatch = new Stopwatch(timeline);
        webLines = share.size(split.webTraders);
        allLines = webLines + share.size(split.fixTraders);
        if (webLines > 0) {
            flows.add(new Flow(new Schedule(split.web(), share, split.schedules()), 0));
        }
        if (allLines > webLines) {
            flows.add(new Flow(new Schedule(split.fix(), share, split.schedules()), webLines));
        }
    }

    @Override
    public void begin(Step next, long argument) {
        step = next;
        progressNanos = RunClock.now();
        cursor = 0;
        startNanos = next == Step.RUN ? argument : startNanos;
    }

    @Override
    public long doWork(long nowNanos) {
        for (int left = Math.min(lines.size(), 4); left > 0; left--) {
            visited = (visited + 1) % lines.size();
            lines.get(visited).keepAlive(nowNanos);
        }
        long waitNanos = IDLE_NANOS;
        switch (step) {
            case CONNECT -> connect();
            case WATCH, DRAIN -> sendOneEach(nowNanos);
            case RUN -> waitNanos = trade(nowNanos - startNanos, nowNanos);
            default -> {}
        }
        room.flush();
        return waitNanos;
    }

    /** The cursor counts the lines, from the first, that have logged in. */
    private void connect() {
        while (cursor < lines.size()
                && (lines.get(cursor).isReady() || lines.get(cursor).hasEnded())) {
            cursor++;
        }
        while (lines.size() < Math.min(allLines, cursor + AT_ONCE)) {
            int nth = lines.size();
            int turn = nth + assignment.share().index();
            boolean isWeb = nth < webLines;
            int trader = isWeb
                    ? assignment.share().trader(nth)
                    : room.split().webTraders + assignment.share().trader(nth - webLines);
            InetSocketAddress server = isWeb
                    ? assignment.webServer(turn)
                    : assignment.addresses(NodeRole.CLEARING, turn).get(0);
            lines.add(Line.open(room, trader, network, server));
        }
    }

    private void sendOneEach(long nowNanos) {
        for (; cursor < lines.size() && outstanding < AT_ONCE; cursor++) {
            Line line = lines.get(cursor);
            if (!line.hasEnded()) {
                outstanding++;
                line.send(line.intentions.idle(), TraderSession.UNSCHEDULED, nowNanos);
            }
        }
    }

    private long trade(long nanos, long nowNanos) {
        if (nanos < nextSendNanos) {
            return nextSendNanos - nanos;
        }
        long nextNanos = nanos + IDLE_NANOS;
        for (Flow flow : flows) {
            Schedule schedule = flow.schedule();
            for (int left = Phases.REQUESTS_PER_CYCLE;
                    left > 0 && schedule.dueNanos() <= nanos;
                    left--, schedule.advance()) {
                Line line = lines.get(flow.firstLine() + schedule.trader());
                outstanding += line.hasEnded() ? 0 : 1;
                stopwatch.onSend(schedule.dueNanos(), nanos);
                line.send(
                        line.intentions.next(
                                schedule.kind(), schedule.instrumentId(), timeline.priceFactor(nanos), desk),
                        schedule.dueNanos(),
                        nowNanos);
            }
            nextNanos = Math.min(nextNanos, schedule.dueNanos());
        }
        if (nextNanos <= nanos) {
            return 0;
        }
        if (timeline.phase(timeline.phaseAt(nanos)).rate() >= Phases.RUSH_RATE) {
            nextSendNanos = nanos + Phases.RUSH_PACE_NANOS;
            return Phases.RUSH_PACE_NANOS;
        }
        return Math.max(Phases.SHORTEST_WAIT_NANOS, nextNanos - nanos);
    }

    @Override
    public void onAnswer(Line line, long dueNanos, long nowNanos, RejectReason rejection, boolean isShed) {
        outstanding--;
        progressNanos = nowNanos;
        if (dueNanos == TraderSession.UNSCHEDULED) {
            return;
        }
        stopwatch.onOutcome(dueNanos, nowNanos - startNanos, true, isShed);
        if (timeline.isMeasured(dueNanos)) {
            Measurements.record(
                    latencies.computeIfAbsent(line.protocol(), first -> Measurements.newHistogram()),
                    nowNanos - startNanos - dueNanos);
        }
        if (rejection != null || isShed) {
            measurements.add("rejected." + (rejection == null ? "NotCarriedOutByTheWeb" : rejection), 1);
        }
    }

    @Override
    public void onProblem(Line line, String problem) {
        outstanding -= line.unanswered();
        boolean describes = problems++ < PROBLEMS_DESCRIBED;
        measurements.add(
                Measurements.PROBLEM + "a session of " + line.protocol().label() + " "
                        + (describes ? problem : "gave up"),
                1);
    }

    @Override
    public boolean hasFinishedStep(long nowNanos) {
        boolean isStalled = nowNanos - progressNanos > PATIENCE_NANOS;
        return switch (step) {
            case CONNECT -> cursor == allLines;
            case RUN ->
                nowNanos - startNanos >= timeline.endNanos()
                        && flows.stream().allMatch(flow -> flow.schedule().dueNanos() == Long.MAX_VALUE);
            case WATCH, DRAIN -> isStalled || (cursor == allLines && outstanding == 0);
            default -> isStalled || outstanding == 0;
        };
    }

    @Override
    public Measurements measurements(FaultWindows faults) {
        lines.forEach(Line::closeLog);
        room.log().close();
        stopwatch.addTo(measurements);
        stopwatch.addBetweenFaultsTo(measurements, faults);
        latencies.forEach((protocol, histogram) -> measurements.add(protocol.figure("latency"), histogram));
        for (Line line : lines) {
            measurements.add(Measurements.UNANSWERED, line.unanswered());
            measurements.add(Measurements.SESSIONS_CONNECTED, line.isReady() ? 1 : 0);
            measurements.add(line.protocol().figure("sessions"), line.isReady() ? 1 : 0);
        }
        return measurements;
    }
}
