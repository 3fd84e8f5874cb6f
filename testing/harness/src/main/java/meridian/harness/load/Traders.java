package meridian.harness.load;

import java.net.InetSocketAddress;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import meridian.client.SessionConfig;
import meridian.harness.traffic.Market;
import meridian.harness.traffic.OrderFlow;
import meridian.harness.traffic.Share;
import meridian.harness.traffic.Timeline;
import meridian.harness.traffic.Trader;
import meridian.harness.workload.Workload;
import meridian.platform.NodeRole;
import meridian.platform.net.Network;
import meridian.reference.record.Recorder;

/** Takes one share of the traders through the steps of a run. */
final class Traders implements Load {
    private static final long IDLE_NANOS = 2_000_000;
    private static final int LOGINS_AT_ONCE = 250;
    private static final int SET_UP_WINDOW = 1_024;
    private static final int OPENING_BATCH = 8;
    /** History comes from a few sessions, in batches, so that system calls do not limit it. */
    private static final int HISTORY_SESSIONS = 8;

    private static final int HISTORY_BATCH = 128;
    /** Outstanding requests, over all processes. */
    private static final int HISTORY_WINDOW = 49_152;

    private final Assignment assignment;
    private final Workload workload;
    private final Share share;
    private final int traders;
    private final Network network;
    private final List<InetSocketAddress> gateways;
    private final List<TraderSession> sessions = new ArrayList<>();
    private final OrderFlow flow;
    private final Floor floor;
    private final Phases phases;
    private final OfflineHolders offline;

    private Step step = Step.FINISH;
    private long stepNanos;
    private long startNanos;
    /** What the step has yet to send, and from which session on. */
    private long toSend;

    private int cursor;
    private Map<String, Long> countsBeforePhases = Map.of();
    private final Measurements atEndOfPhases = new Measurements();

    Traders(Assignment assignment, Network network, Recorder recorder) {
        this.assignment = assignment;
        this.network = network;
        workload = assignment.workload();
        share = assignment.share();
        traders = share.size(workload.sessions());
        gateways = assignment.addresses(NodeRole.GATEWAY, 0);
        flow = new OrderFlow(workload, share);
        Stopwatch stopwatch = new Stopwatch(new Timeline(workload.phases()));
        Turns turns = new Turns(sessions, traders);
        floor = new Floor(flow, recorder, stopwatch, turns, workload.sessions(), workload.historyMessages() == 0);
        phases = new Phases(assignment, floor, stopwatch, sessions);
        offline = new OfflineHolders(assignment, network, floor);
    }

    @Override
    public void begin(Step next, long argument) {
        step = next;
        stepNanos = RunClock.now();
        cursor = 0;
        toSend = 0;
        switch (step) {
            case OPEN_POSITIONS, DRAIN -> toSend = traders;
            case FILL_BOOKS -> toSend = 2 * flow.wantedOrders(); // Some will be rejected.
            case MAKE_HISTORY -> toSend = (workload.historyMessages() + share.count() - 1) / share.count();
            case WATCH -> startRecording();
            case RUN -> {
                startNanos = argument;
                floor.startTimeline(startNanos);
                countsBeforePhases = flow.counts();
            }
            case AWAIT_OUTCOMES -> {
                atEndOfPhases.add(Measurements.RESTING_ORDERS, flow.openOrders());
                sessions.forEach(session -> session.setReading(true, stepNanos));
            }
            case CONNECT, OPEN_OFFLINE_POSITIONS, FINISH -> {}
        }
    }

    private void startRecording() {
        if (!floor.records()) {
            floor.startRecording();
            sessions.forEach(session -> session.markStartOfRecording(stepNanos));
        }
    }

    @Override
    public long doWork(long nowNanos) {
        long waitNanos = IDLE_NANOS;
        switch (step) {
            case CONNECT -> connect();
            case OPEN_OFFLINE_POSITIONS -> offline.doWork(nowNanos);
            case OPEN_POSITIONS, DRAIN -> sendOneEach();
            case FILL_BOOKS -> fillBooks();
            case MAKE_HISTORY -> makeHistory();
            case RUN -> waitNanos = Math.min(waitNanos, phases.doWork(nowNanos - startNanos));
            case WATCH, AWAIT_OUTCOMES, FINISH -> {}
        }
        floor.turns().give(nowNanos);
        return waitNanos;
    }

    /** The cursor counts the sessions, from the first, that have logged in. */
    private void connect() {
        while (cursor < sessions.size()
                && (sessions.get(cursor).isConnected() || sessions.get(cursor).hasFailed())) {
            cursor++;
        }
        while (sessions.size() < Math.min(traders, cursor + LOGINS_AT_ONCE)) {
            int number = share.trader(sessions.size());
            int sessionId = Market.sessionId(number);
            var config = new SessionConfig(
                    gateways, sessionId, assignment.passwords().of(sessionId));
            TraderSession session =
                    new TraderSession(floor, network, sessions.size(), new Trader(number), config.resumingFrom(1));
            sessions.add(session);
            session.askForTurn();
        }
    }

    /** To drain, each sends one last request: a session's responses come in order, so its outcome is behind them all. */
    private void sendOneEach() {
        for (; toSend > 0 && floor.outstanding() < SET_UP_WINDOW; toSend--) {
            TraderSession session = sessions.get(cursor++);
            if (step == Step.DRAIN) {
                flow.writeIdleCancel(session.nextClientOrderId());
                send(session);
            } else if (flow.writePosition(session.trader(), session.nextClientOrderId())) {
                send(session);
            }
        }
    }

    private void fillBooks() {
        long batch = Math.min(OPENING_BATCH, Math.max(1, flow.wantedOrders() / traders));
        while (booksLackOrders() && floor.outstanding() < SET_UP_WINDOW) {
            TraderSession session = sessions.get(flow.nextToOpen());
            for (int order = 0; order < batch && booksLackOrders(); order++, toSend--) {
                flow.writeOpeningOrder(session.trader(), session.nextClientOrderId());
                send(session);
            }
        }
    }

    private boolean booksLackOrders() {
        return toSend > 0 && flow.openOrders() < flow.wantedOrders();
    }

    private void makeHistory() {
        while (toSend > 0 && floor.outstanding() < HISTORY_WINDOW / share.count()) {
            TraderSession session = sessions.get(cursor++ % Math.min(traders, HISTORY_SESSIONS));
            for (int request = 0; request < HISTORY_BATCH && toSend > 0; request++, toSend--) {
                flow.writeHistory(session.trader(), session.nextClientOrderId());
                send(session);
            }
        }
    }

    private void send(TraderSession session) {
        session.send(flow.request(), TraderSession.UNSCHEDULED, false, false, false);
    }

    @Override
    public boolean hasFinishedStep(long nowNanos) {
        boolean stalled = nowNanos - Math.max(stepNanos, floor.lastOutcomeNanos()) > PATIENCE_NANOS;
        return switch (step) {
            case CONNECT -> cursor == traders;
            case OPEN_OFFLINE_POSITIONS ->
                offline.left() == 0 || (stalled && nowNanos - offline.lastProgressNanos() > PATIENCE_NANOS);
            case RUN -> phases.areOver(nowNanos - startNanos);
            case FILL_BOOKS -> stalled || (floor.outstanding() == 0 && !booksLackOrders());
            default -> stalled || (floor.outstanding() == 0 && toSend == 0);
        };
    }

    @Override
    public Measurements measurements(FaultWindows faults) {
        Measurements measurements = floor.finish(faults);
        if (offline.left() > 0) {
            measurements.add(Measurements.PROBLEM + "an account could not open its offline positions", offline.left());
        }
        measurements.add(atEndOfPhases);
        flow.counts()
                .forEach((name, count) -> measurements.add(name, count - countsBeforePhases.getOrDefault(name, 0L)));
        measurements.add(
                Measurements.SESSIONS_CONNECTED,
                sessions.stream().filter(TraderSession::isConnected).count());
        return measurements;
    }
}
