package meridian.harness.load;

import java.net.InetSocketAddress;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.BitSet;
import java.util.List;
import java.util.stream.IntStream;
import meridian.client.dropcopy.DropCopyClient;
import meridian.client.dropcopy.DropCopyListener;
import meridian.client.marketdata.MarketDataClient;
import meridian.client.marketdata.MarketDataListener;
import meridian.harness.traffic.Market;
import meridian.harness.traffic.Share;
import meridian.harness.traffic.Timeline;
import meridian.harness.workload.Workload;
import meridian.platform.Duty;
import meridian.platform.NodeRole;
import meridian.platform.net.Network;
import meridian.protocol.Envelope;
import meridian.protocol.sbe.BookOrderAddedDecoder;
import meridian.protocol.sbe.BookOrderReducedDecoder;
import meridian.protocol.sbe.BookTradeDecoder;
import meridian.protocol.sbe.BookView;
import meridian.protocol.sbe.InstrumentUpdateDecoder;
import meridian.protocol.sbe.RefusalReason;
import meridian.reference.record.Recorder;
import org.agrona.DirectBuffer;

/** Every book's feed and every clearing firm's drop copy, spread over the front ends. The first share has the feeds, and any others share the firms; those beyond one for each firm help with the feeds. Lag runs from the sequencer's stamp. */
final class Subscribers implements Load {
    private static final long IDLE_NANOS = 5_000_000;
    /** Drop copy has no request whose answer would come behind all reports, so silence has to stand for their end. */
    private static final long CLEARING_QUIET_NANOS = 1_000_000_000;

    private final Assignment assignment;
    private final Workload workload;
    private final Network network;
    private final Recorder recorder;
    private final List<Duty> clients = new ArrayList<>();
    private final Measurements measurements = new Measurements();
    private final LagMeter feedLag;
    private final LagMeter clearingLag;
    private final BitSet connectedFirms = new BitSet();
    /** By instrument ID less one: the sequence number of its newest index update, or the highest there is if another share follows it. */
    private final long[] newestUpdates;

    private final int feedsShares;
    private final List<Integer> firms;
    private Step step = Step.FINISH;
    private long stepNanos;
    private long awaitedSequence;
    private long lastReportNanos;
    private long lastProgressNanos;

    Subscribers(Assignment assignment, Network network, Recorder recorder) {
        this.assignment = assignment;
        this.network = network;
        this.recorder = recorder;
        workload = assignment.workload();
        Timeline timeline = new Timeline(workload.phases());
        feedLag = new LagMeter(NodeRole.MARKETDATA, timeline);
        clearingLag = new LagMeter(NodeRole.DROPCOPY, timeline);
        Share share = assignment.share();
        feedsShares = Math.max(1, share.count() - Market.CLEARING_SESSIONS);
        newestUpdates = new long[workload.instruments()];
        Arrays.fill(newestUpdates, Long.MAX_VALUE);
        firms = IntStream.range(0, Market.CLEARING_SESSIONS)
                .filter(firm ->
                        share.count() == 1 || share.index() == feedsShares + firm % (share.count() - feedsShares))
                .boxed()
                .toList();
    }

    @Override
    public void begin(Step next, long argument) {
        step = next;
        stepNanos = RunClock.now();
        switch (step) {
            case CONNECT -> connectClearing();
            case WATCH, DRAIN -> awaitedSequence = argument;
            case RUN -> {
                feedLag.startTimeline(argument);
                clearingLag.startTimeline(argument);
            }
            default -> {}
        }
        if (step == (workload.historyMessages() == 0 ? Step.CONNECT : Step.WATCH)) {
            subscribe(step == Step.CONNECT ? 1 : 0);
        }
    }

    private void connectClearing() {
        for (int firm : firms) {
            int sessionId = Market.clearingSessionId(firm);
            clients.add(new DropCopyClient(
                    network,
                    RunClock.CLOCK,
                    assignment.addresses(NodeRole.DROPCOPY, firm),
                    sessionId,
                    assignment.passwords().of(sessionId),
                    1,
                    new Clearing(sessionId)));
        }
    }

    /** From the first message, or with 0 from a snapshot. */
    private void subscribe(long fromNumber) {
        int frontEnds = assignment.services().get(NodeRole.MARKETDATA).size();
        int subscribers = Math.min(newestUpdates.length, feedsShares * frontEnds);
        int first = assignment.share().index() * frontEnds;
        for (int index = first; index < Math.min(subscribers, first + frontEnds); index++) {
            int sessionId = Market.clearingSessionId(index);
            MarketDataClient client = new MarketDataClient(
                    network,
                    RunClock.CLOCK,
                    assignment.addresses(NodeRole.MARKETDATA, index),
                    sessionId,
                    assignment.passwords().of(sessionId),
                    new Feed(index + 1));
            for (int instrumentId = index + 1; instrumentId <= workload.instruments(); instrumentId += subscribers) {
                newestUpdates[instrumentId - 1] = 0;
                recorder.feedSubscribed(index + 1, instrumentId);
                client.subscribe(instrumentId, BookView.Orders, fromNumber);
            }
            clients.add(client);
        }
    }

    @Override
    public long doWork(long nowNanos) {
        for (int index = 0; index < clients.size(); index++) {
            clients.get(index).doWork(nowNanos);
        }
        return IDLE_NANOS;
    }

    /** Index prices keep coming, so a feed that has one from after a record has everything from before it. */
    @Override
    public boolean hasFinishedStep(long nowNanos) {
        if (step != Step.WATCH && step != Step.DRAIN) {
            return true;
        }
        boolean feedsCurrent = Arrays.stream(newestUpdates).allMatch(sequence -> sequence > awaitedSequence);
        boolean clearingCurrent = connectedFirms.cardinality() == firms.size()
                && nowNanos - Math.max(stepNanos, lastReportNanos) > CLEARING_QUIET_NANOS;
        boolean stalled = nowNanos - Math.max(stepNanos, lastProgressNanos) > PATIENCE_NANOS;
        if (stalled) {
            measurements.add(
                    Measurements.PROBLEM + (feedsCurrent ? "drop copy" : "market data") + " stalled in " + step, 1);
        }
        return stalled || (feedsCurrent && clearingCurrent);
    }

    @Override
    public Measurements measurements(FaultWindows faults) {
        feedLag.addTo(measurements, Measurements.MARKETDATA_LAG, faults);
        clearingLag.addTo(measurements, Measurements.DROPCOPY_LAG, faults);
        return measurements;
    }

    /** Feed messages and clearing reports begin as responses do, with the record's number and time. */
    private void time(LagMeter lag, DirectBuffer message, int offset, long nowNanos) {
        if (Envelope.sequence(message, offset) <= awaitedSequence) {
            lastProgressNanos = nowNanos;
        }
        lag.onArrival(Envelope.timeNanos(message, offset), nowNanos);
    }

    private final class Feed implements MarketDataListener {
        private final int subscriberId;

        Feed(int subscriberId) {
            this.subscriberId = subscriberId;
        }

        @Override
        public void onReceived(InetSocketAddress replica, DirectBuffer message, int offset, int length) {
            recorder.feedReceived(subscriberId, message, offset, length);
        }

        @Override
        public void onMessage(int instrumentId, DirectBuffer message, int offset, int length) {
            switch (Envelope.templateId(message, offset)) {
                case InstrumentUpdateDecoder.TEMPLATE_ID -> {
                    newestUpdates[instrumentId - 1] = Envelope.sequence(message, offset);
                    feedLag.noteIfLate(Envelope.timeNanos(message, offset), RunClock.now());
                }
                case BookOrderAddedDecoder.TEMPLATE_ID,
                        BookOrderReducedDecoder.TEMPLATE_ID,
                        BookTradeDecoder.TEMPLATE_ID -> time(feedLag, message, offset, RunClock.now());
                default -> {}
            }
        }

        @Override
        public void onRefused(int instrumentId, RefusalReason reason, long oldestNumber) {
            measurements.add(Measurements.PROBLEM + "market data refused a subscription: " + reason, 1);
        }

        @Override
        public void onDisconnected(InetSocketAddress replica, String reason) {
            measurements.add("disconnected.market data: " + reason, 1);
        }
    }

    private final class Clearing implements DropCopyListener {
        private final int sessionId;

        Clearing(int sessionId) {
            this.sessionId = sessionId;
        }

        @Override
        public void onReceived(
                InetSocketAddress replica,
                long number,
                boolean possibleDuplicate,
                DirectBuffer fill,
                int offset,
                int length) {
            recorder.reportReceived(sessionId, number, possibleDuplicate, fill, offset, length);
        }

        @Override
        public void onFill(long number, DirectBuffer fill, int offset, int length) {
            long nowNanos = RunClock.now();
            if (Envelope.sequence(fill, offset) <= awaitedSequence) {
                lastReportNanos = nowNanos;
            }
            time(clearingLag, fill, offset, nowNanos);
        }

        @Override
        public void onBalanceChanged(long number, DirectBuffer change, int offset, int length) {
            if (Envelope.sequence(change, offset) <= awaitedSequence) {
                lastReportNanos = RunClock.now();
            }
        }

        @Override
        public void onConnected(InetSocketAddress replica) {
            connectedFirms.set(sessionId);
            lastReportNanos = RunClock.now();
        }

        @Override
        public void onDisconnected(InetSocketAddress replica, String reason) {
            connectedFirms.clear(sessionId);
            measurements.add("disconnected.drop copy: " + reason, 1);
        }
    }
}
