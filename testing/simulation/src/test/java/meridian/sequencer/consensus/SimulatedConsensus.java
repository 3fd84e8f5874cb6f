package meridian.sequencer.consensus;

import java.io.IOException;
import java.util.Set;
import meridian.platform.Duty;
import meridian.platform.Node;
import meridian.platform.net.Link;
import meridian.platform.net.Network;
import meridian.platform.net.Wire;
import meridian.protocol.links.ReportWantedDecoder;
import meridian.sequencer.apply.Applier;
import meridian.sequencer.apply.CheckpointExchange;
import meridian.sequencer.apply.CheckpointFile;
import meridian.sequencer.apply.Fingerprints;
import meridian.sequencer.intake.Intake;
import meridian.sequencer.intake.VenueClock;
import meridian.sequencer.peer.PeerFrame;
import meridian.sequencer.peer.Peers;
import meridian.sequencer.rejoin.Position;
import meridian.sequencer.rejoin.Report;
import meridian.simulation.Seat;
import meridian.simulation.SimulatedLog;
import meridian.simulator.SimulatedNode;
import meridian.stream.log.StreamLog;

/** {@link Consensus} with a {@link Seat} in place of Ratis. It lies in this package to use the real survey and audit. */
public final class SimulatedConsensus implements Duty {
    private static final long SURVEY_NANOS = 50_000_000;

    private final Node node;
    private final Peers peers;
    private final Seat seat;
    private final Fingerprints fingerprints;
    private final Survey survey;
    private final Audit audit;
    private final VenueClock venueClock;
    private final Intake intake;
    private long surveyedNanos;

    /** The counterpart of {@code Sequencer.start}. */
    public static void start(SimulatedNode node, SimulatedLog log) throws IOException {
        Network consensusNetwork = node.newNetwork();
        Network streamNetwork = node.newNetwork();
        StreamLog stream = StreamLog.open(node);
        node.onStop(stream);
        CheckpointFile checkpoints = new CheckpointFile(node, stream);
        Peers peers = new Peers(node, consensusNetwork);
        Seat seat = log.seat(node, peers, checkpoints, () -> {
            consensusNetwork.wakeUp();
            streamNetwork.wakeUp();
        });
        Fingerprints fingerprints = new Fingerprints();
        CheckpointExchange exchange = new CheckpointExchange(peers, checkpoints);
        Applier applier = new Applier(node, streamNetwork, stream, seat, checkpoints, exchange, fingerprints);
        node.admin().gauge("sequence", "", applier::sequence);
        node.admin().fact("digest", stream::lastDigest);
        node.admin().readiness("stream", applier::whyNotReady);
        node.admin().fault("corrupt", parameters -> {
            applier.corrupt();
            return null;
        });
        node.run("stream", streamNetwork, applier);
        node.run(
                "consensus",
                consensusNetwork,
                new SimulatedConsensus(node, consensusNetwork, peers, seat, fingerprints));
    }

    private SimulatedConsensus(Node node, Network network, Peers peers, Seat seat, Fingerprints fingerprints) {
        this.node = node;
        this.peers = peers;
        this.seat = seat;
        this.fingerprints = fingerprints;
        survey = new Survey(peers, node.clock());
        audit = new Audit(node.config().id(), fingerprints);
        venueClock = new VenueClock(ownClockOffsetNanos());
        intake = new Intake(seat, venueClock, node::finalVersion, 0);
        surveyedNanos = node.clock().nanoTime();
        network.listen(node.config().serviceAddress(), Wire.PEER, intake);
        peers.handle(ReportWantedDecoder.TEMPLATE_ID, this::onSurvey);
    }

    @Override
    public int doWork(long nowNanos) {
        peers.maintain(nowNanos);
        int work = peers.runTasks() + intake.propose(nowNanos);
        intake.report(nowNanos);
        if (nowNanos - surveyedNanos >= SURVEY_NANOS) {
            surveyedNanos = nowNanos;
            adjustVenueClock();
            survey.ask(audit.review(survey, seat.membership(), nowNanos), nowNanos);
        }
        return work;
    }

    @Override
    public long idleNanos() {
        return SURVEY_NANOS / 5;
    }

    private void adjustVenueClock() {
        long[] offsetsNanos = survey.since(0).stream()
                .mapToLong(heard -> heard.report().epochNanos() - heard.answeredNanos())
                .toArray();
        venueClock.adjust(
                ownClockOffsetNanos(),
                offsetsNanos,
                seat.membership().voters().size(),
                node.clock().nanoTime());
    }

    private long ownClockOffsetNanos() {
        return node.clock().epochNanos() - node.clock().nanoTime();
    }

    private void onSurvey(Link link, PeerFrame question) {
        long fingerprint =
                fingerprints.at(question.as(new ReportWantedDecoder()).fingerprintIndex());
        long epochNanos = node.clock().epochNanos();
        Report report = new Report(
                node.config().id(),
                0,
                Position.NONE,
                seat.membership(),
                Set.of(),
                epochNanos,
                0,
                0,
                fingerprint,
                peers.roll().lives());
        question.answer(link, report.encode());
    }
}
