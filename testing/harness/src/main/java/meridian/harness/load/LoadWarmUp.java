package meridian.harness.load;

import java.io.IOException;
import java.net.InetSocketAddress;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.Set;
import meridian.client.OperatorClient;
import meridian.client.SessionConfig;
import meridian.harness.traffic.Market;
import meridian.harness.traffic.Opening;
import meridian.harness.traffic.Passwords;
import meridian.harness.traffic.Share;
import meridian.harness.workload.Marks;
import meridian.harness.workload.Mix;
import meridian.harness.workload.Phase;
import meridian.harness.workload.Protocols;
import meridian.harness.workload.Workload;
import meridian.operator.Roles;
import meridian.operator.warmup.ScratchCluster;
import meridian.platform.NodeRole;
import meridian.platform.net.ClusterTls;
import meridian.platform.net.NettyNetwork;
import meridian.platform.net.Network;
import meridian.reference.record.Recorder;

/**
 * Has a load process's own code compiled, on a scratch venue inside it. Its slowness at the first second would be charged
 * to the real venue; and a rehearsal on that one would hide the real venue's own.
 */
final class LoadWarmUp {
    private static final Duration PATIENCE = Duration.ofSeconds(20);
    private static final Mix MIX = new Mix(0.44, 0.36, 0.14, 0.035, 0.01, 0.01, 0.005, 0.01, 0, 0);
    private static final Phase PHASE = new Phase(
            2.5,
            20_000,
            true,
            Phase.Arrivals.POISSON,
            0,
            0,
            1.1,
            0.8,
            MIX,
            2,
            0,
            0.005,
            0.005,
            1_000,
            0,
            0.3,
            1.0,
            null,
            0,
            0);
    private static final Workload WORKLOAD = new Workload(
            "rehearsal",
            1,
            500,
            200,
            20,
            0.5,
            10_000,
            200,
            0,
            0,
            0,
            0,
            4,
            0,
            0,
            0,
            0,
            Protocols.NONE,
            Marks.NONE,
            List.of(PHASE),
            List.of());
    private static final List<Step> STEPS =
            List.of(Step.CONNECT, Step.OPEN_POSITIONS, Step.FILL_BOOKS, Step.WATCH, Step.RUN, Step.AWAIT_OUTCOMES);

    private LoadWarmUp() {}

    static Measurements perform(boolean tls) throws IOException {
        Passwords passwords = Passwords.random();
        Path recording = Files.createTempFile("meridian-", ".recording");
        try (ScratchCluster venue =
                        new ScratchCluster(Set.of(NodeRole.GATEWAY), Roles.factories(Set.of(NodeRole.GATEWAY)), tls);
                Network network = networkTo(venue);
                Recorder recorder = new Recorder(recording)) {
            InetSocketAddress gateway = venue.serviceAddress();
            var config = new SessionConfig(List.of(gateway), Market.OPERATOR_SESSION, venue.operatorPassword())
                    .over(() -> networkTo(venue));
            try (OperatorClient operator = OperatorClient.connect(config, PATIENCE)) {
                new Opening(WORKLOAD, passwords, operator).open();
            }
            var address = new Assignment.Address(gateway.getHostString(), gateway.getPort());
            var assignment = new Assignment(
                    WORKLOAD,
                    passwords,
                    Map.of(NodeRole.GATEWAY, List.of(address)),
                    List.of(),
                    Assignment.Part.TRADERS,
                    new Share(0, 1),
                    1,
                    null,
                    null);
            int feedId = Market.PRICE_FEED_SESSION;
            var feed = new SessionConfig(List.of(gateway), feedId, passwords.of(feedId)).over(() -> networkTo(venue));
            IndexFeed index = new IndexFeed(WORKLOAD, id -> OperatorClient.connect(feed, PATIENCE));
            try (index) {
                return trade(new Traders(assignment, network, recorder), network);
            }
        } finally {
            Files.delete(recording);
        }
    }

    private static Network networkTo(ScratchCluster venue) {
        return new NettyNetwork(ClusterTls.forClient(venue.config()));
    }

    private static Measurements trade(Load load, Network network) {
        for (Step step : STEPS) {
            long endNanos = RunClock.now() + PATIENCE.toNanos();
            load.begin(step, RunClock.now());
            do {
                network.poll(load.doWork(RunClock.now()));
            } while (!load.hasFinishedStep(RunClock.now()) && RunClock.now() < endNanos);
        }
        return load.measurements(FaultWindows.NONE);
    }
}
