package meridian.harness.load;

import java.net.InetSocketAddress;
import java.util.ArrayList;
import java.util.List;
import meridian.client.marketdata.MarketDataClient;
import meridian.client.marketdata.MarketDataListener;
import meridian.harness.traffic.Interest;
import meridian.harness.traffic.Market;
import meridian.harness.traffic.Share;
import meridian.harness.traffic.Timeline;
import meridian.platform.NodeRole;
import meridian.platform.net.Network;
import meridian.protocol.Envelope;
import meridian.protocol.sbe.BookView;
import meridian.protocol.sbe.ConflatedLevelsDecoder;
import meridian.protocol.sbe.RefusalReason;
import meridian.protocol.sbe.SnapshotEndDecoder;
import meridian.protocol.sbe.SnapshotEntryDecoder;
import meridian.protocol.sbe.SnapshotStartDecoder;
import meridian.reference.check.FeedDigest;
import meridian.reference.record.Recorder;
import org.agrona.DirectBuffer;

/**
 * One share of the workload's {@code order_subscribers} and {@code level_subscribers}. Each has a connection of its own, and
 * joins from a snapshot once the books are full.
 */
final class Audience implements Load {
    /** Thousands of clients are too many to visit after every read, and their heartbeats are in no hurry. */
    private static final long VISIT_NANOS = 10_000_000;

    /** Above those of the {@link Subscribers}, of which there is at most one for each book. */
    private static final int FIRST_SUBSCRIBER_ID = 10_000;

    private static final int ORDER_FEEDS_IN_FULL_ONE_IN = 50;

    private final Assignment assignment;
    private final Network network;
    private final Recorder recorder;
    private final LagMeter lag;
    private final Measurements measurements = new Measurements();
    private final List<Viewer> viewers = new ArrayList<>();
    private Step step = Step.FINISH;
    private long awaitedSequence;
    private long lastProgressNanos;
    private long visitedNanos;

    Audience(Assignment assignment, Network network, Recorder recorder) {
        this.assignment = assignment;
        this.network = network;
        this.recorder = recorder;
        lag = new LagMeter(
                NodeRole.MARKETDATA, new Timeline(assignment.workload().phases()));
    }

    @Override
    public void begin(Step next, long argument) {
        step = next;
        lastProgressNanos = RunClock.now();
        switch (step) {
            case WATCH -> {
                awaitedSequence = argument;
                subscribe();
            }
            case RUN -> lag.startTimeline(argument);
            case DRAIN -> awaitedSequence = argument;
            default -> {}
        }
    }

    private void subscribe() {
        List<Interest> interests = Interest.all(assignment.workload());
        Share share = assignment.share();
        for (int number = share.index(); number < interests.size(); number += share.count()) {
            viewers.add(new Viewer(number, interests.get(number)));
        }
    }

    @Override
    public long doWork(long nowNanos) {
        if (nowNanos - visitedNanos >= VISIT_NANOS) {
            visitedNanos = nowNanos;
            for (int index = 0; index < viewers.size(); index++) {
                viewers.get(index).client.doWork(nowNanos);
            }
        }
        return VISIT_NANOS;
    }

    @Override
    public boolean hasFinishedStep(long nowNanos) {
        if (step != Step.WATCH && step != Step.DRAIN) {
            return true;
        }
        if (nowNanos - lastProgressNanos > PATIENCE_NANOS) {
            measurements.add(Measurements.PROBLEM + "the audience's market data stalled in " + step, 1);
            return true;
        }
        return viewers.stream().allMatch(viewer -> viewer.ended || viewer.newestSequence > awaitedSequence);
    }

    @Override
    public Measurements measurements(FaultWindows faults) {
        viewers.stream().filter(viewer -> viewer.digest != null).forEach(viewer -> viewer.digest.flush());
        lag.addTo(measurements, Measurements.MARKETDATA_LAG, faults);
        measurements.add(
                Measurements.AUDIENCE_CONNECTED,
                viewers.stream().filter(viewer -> viewer.client.connected()).count());
        return measurements;
    }

    private final class Viewer implements MarketDataListener {
        private final int subscriberId;
        private final MarketDataClient client;

        /** Null if it is recorded in full. */
        private final FeedDigest digest;

        private long newestSequence;
        private long newestStampNanos;
        private boolean ended;

        Viewer(int number, Interest interest) {
            subscriberId = FIRST_SUBSCRIBER_ID + number;
            if (interest.view() == BookView.Orders && number % ORDER_FEEDS_IN_FULL_ONE_IN == 0) {
                digest = null;
                recorder.feedSubscribed(subscriberId, interest.instrumentId());
            } else {
                digest = new FeedDigest(recorder, subscriberId, interest.instrumentId(), interest.view());
            }
            int sessionId = Market.sessionId(number % assignment.workload().sessions());
            client = new MarketDataClient(
                    network,
                    RunClock.CLOCK,
                    assignment.addresses(NodeRole.MARKETDATA, 0),
                    sessionId,
                    assignment.passwords().of(sessionId),
                    this);
            client.subscribe(interest.instrumentId(), interest.view(), MarketDataClient.FROM_SNAPSHOT);
        }

        @Override
        public void onReceived(InetSocketAddress replica, DirectBuffer message, int offset, int length) {
            if (digest == null) {
                recorder.feedReceived(subscriberId, message, offset, length);
            } else {
                digest.onReceived(message, offset, length);
            }
        }

        @Override
        public void onMessage(int instrumentId, DirectBuffer message, int offset, int length) {
            long nowNanos = RunClock.now();
            if (newestSequence <= awaitedSequence) {
                lastProgressNanos = nowNanos;
            }
            switch (Envelope.templateId(message, offset)) {
                case SnapshotStartDecoder.TEMPLATE_ID,
                        SnapshotEntryDecoder.TEMPLATE_ID,
                        SnapshotEndDecoder.TEMPLATE_ID -> {}
                case ConflatedLevelsDecoder.TEMPLATE_ID -> {
                    // A change that was left out is no younger than the levels before, so a long silence shows too.
                    long stampNanos = Envelope.timeNanos(message, offset);
                    lag.noteIfLate(newestSequence == 0 ? stampNanos : newestStampNanos, nowNanos);
                    lag.onConflatedArrival(stampNanos, nowNanos);
                    newestSequence = Envelope.sequence(message, offset);
                    newestStampNanos = stampNanos;
                }
                default -> {
                    newestSequence = Envelope.sequence(message, offset);
                    lag.onArrival(Envelope.timeNanos(message, offset), nowNanos);
                }
            }
        }

        @Override
        public void onRefused(int instrumentId, RefusalReason reason, long oldestNumber) {
            onFailed(reason.toString());
        }

        @Override
        public void onFailed(String reason) {
            ended = true;
            measurements.add(Measurements.PROBLEM + "market data refused a subscription: " + reason, 1);
        }

        @Override
        public void onDisconnected(InetSocketAddress replica, String reason) {
            measurements.add("disconnected.audience: " + reason.replaceAll("[0-9]+", "N"), 1);
        }
    }
}
