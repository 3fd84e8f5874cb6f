package meridian.harness.protocols;

import java.io.IOException;
import java.net.InetSocketAddress;
import java.net.URI;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HexFormat;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.stream.IntStream;
import meridian.client.OperatorRequests;
import meridian.client.keys.ApiKey;
import meridian.client.keys.MasterKey;
import meridian.harness.load.RunClock;
import meridian.harness.traffic.Market;
import meridian.harness.traffic.Passwords;
import meridian.harness.traffic.Timeline;
import meridian.operator.Main;
import meridian.operator.OperatorException;
import meridian.operator.cluster.Await;
import meridian.operator.local.Distribution;
import meridian.operator.local.Jvm;
import meridian.operator.local.LocalCluster;
import meridian.operator.venue.MasterKeyFile;
import meridian.platform.config.DatabaseFile;
import meridian.protocol.Credential;
import meridian.protocol.sbe.SessionKind;

/** Opens the accounts of a {@link Split}'s other traders, and runs web servers for them beside a local cluster. */
public final class WebServers implements AutoCloseable {
    private static final Duration PATIENCE = Duration.ofMinutes(5);

    /** All the load has one address. */
    private static final int NO_LIMIT = 2_000_000;

    /** The binary traders have four fifths of what can exist. */
    private static final long MONEY = 100_000_000_000_000_000L;

    private static final long FIRST_REFERENCE = 1L << 40;

    private final Split split;
    private final LocalCluster cluster;
    private final List<Process> processes = new ArrayList<>();
    private CompletableFuture<Double> cores = CompletableFuture.completedFuture(0.0);

    /** @param cluster may be null if all traders are binary */
    public WebServers(Split split, LocalCluster cluster) {
        this.split = split;
        this.cluster = cluster;
    }

    static ApiKey keyOf(int sessionId) {
        return new ApiKey(sessionId, 1);
    }

    static MasterKey masterKey(Passwords passwords) {
        return new MasterKey(masterBytes(passwords));
    }

    private static byte[] masterBytes(Passwords passwords) {
        return passwords.secret().replace("-", "").getBytes(StandardCharsets.US_ASCII);
    }

    /** For a market that is open. Returns the servers' addresses, once they are ready. */
    public List<InetSocketAddress> start(Passwords passwords, OperatorRequests operator) throws IOException {
        if (split.traders() == 0) {
            return List.of();
        }
        openAccounts(passwords, operator);
        Path file = cluster.clusterFile();
        cluster.passwords().put(split.serversSessionId(), passwords.of(split.serversSessionId()));
        Files.writeString(MasterKeyFile.beside(file).file(), HexFormat.of().formatHex(masterBytes(passwords)));
        Files.writeString(DatabaseFile.beside(file), "file = \"no-history.db\"\n");
        for (int server = 0; server < split.webServers(); server++) {
            processes.add(launch(server));
        }
        List<InetSocketAddress> addresses = new ArrayList<>();
        for (int server = 0; server < processes.size(); server++) {
            addresses.add(awaitAddress(server));
        }
        return addresses;
    }

    private void openAccounts(Passwords passwords, OperatorRequests operator) {
        List<CompletableFuture<?>> outcomes = new ArrayList<>();
        int assets = new Market(split.binary).assets();
        for (int trader = 0; trader <= split.traders(); trader++) {
            int accountId = split.accountId(trader);
            int sessionId = split.sessionId(trader);
            outcomes.add(operator.openAccount(accountId, Market.clearingSessionId(accountId), 1_000, 0));
            outcomes.add(
                    trader < split.webTraders
                            ? operator.openApiKey(
                                    keyOf(sessionId),
                                    masterKey(passwords).secretOf(keyOf(sessionId)),
                                    accountId,
                                    false,
                                    NO_LIMIT,
                                    NO_LIMIT)
                            : operator.openSession(
                                    sessionId,
                                    SessionKind.Trader,
                                    accountId,
                                    false,
                                    NO_LIMIT,
                                    NO_LIMIT,
                                    Credential.of(passwords.of(sessionId))));
            for (int assetId = 1; assetId <= assets && trader < split.traders(); assetId++) {
                outcomes.add(operator.deposit(
                        accountId, assetId, MONEY / split.traders(), FIRST_REFERENCE + outcomes.size()));
            }
        }
        operator.awaitOutcomes(PATIENCE);
        outcomes.forEach(CompletableFuture::join);
    }

    private Process launch(int server) throws IOException {
        List<String> arguments = new ArrayList<>(List.of(
                "web",
                "--cluster=" + cluster.clusterFile(),
                "--session=" + split.serversSessionId(),
                "--port=0",
                "--threads=" + split.webThreads(),
                "--address-file=" + addressFile(server),
                "--connections=" + NO_LIMIT,
                "--requests-per-second=" + NO_LIMIT,
                "--orders-per-second=" + NO_LIMIT));
        // The load trusts the nodes' authority, so a front end's key will do.
        cluster.config()
                .keys()
                .map(keys -> keys.node(cluster.config().frontEnds().get(0).name()))
                .ifPresent(own ->
                        arguments.addAll(List.of("--certificate=" + own.certificate(), "--key=" + own.privateKey())));
        List<String> flags = new ArrayList<>(Jvm.options("sockets"));
        flags.addAll(Jvm.options("web"));
        return Jvm.process(Distribution.current(), flags, Main.class, arguments)
                .redirectErrorStream(true)
                .redirectOutput(log(server).toFile())
                .start();
    }

    private Path log(int server) {
        return cluster.directory().resolve("logs").resolve("web-" + (server + 1) + ".log");
    }

    private Path addressFile(int server) {
        return cluster.directory().resolve("web-" + (server + 1) + ".address");
    }

    private InetSocketAddress awaitAddress(int server) throws IOException {
        Path file = addressFile(server);
        Await.until(
                "a web server",
                PATIENCE,
                () -> Await.unless(
                        file.toFile().length() > 0 || !processes.get(server).isAlive(), "it is not ready"));
        if (!Files.exists(file)) {
            throw new OperatorException("a web server has not started: " + Files.readString(log(server)));
        }
        URI url = URI.create(Files.readString(file));
        return new InetSocketAddress(url.getHost(), url.getPort());
    }

    /** From the start of the first measured phase to the end of the last phase. */
    public void measure(Timeline timeline, long startNanos) {
        IntStream.range(0, timeline.phaseCount())
                .filter(phase -> !processes.isEmpty() && timeline.phase(phase).measured())
                .mapToLong(timeline::startNanos)
                .findFirst()
                .ifPresent(fromNanos -> cores = usedAt(startNanos + fromNanos)
                        .thenCombine(
                                usedAt(startNanos + timeline.endNanos()),
                                (before, after) -> (double) (after - before) / (timeline.endNanos() - fromNanos)));
    }

    private CompletableFuture<Long> usedAt(long nanos) {
        return CompletableFuture.supplyAsync(
                () -> processes.stream()
                        .mapToLong(process -> process.info()
                                .totalCpuDuration()
                                .orElse(Duration.ZERO)
                                .toNanos())
                        .sum(),
                CompletableFuture.delayedExecutor(nanos - RunClock.now(), TimeUnit.NANOSECONDS));
    }

    /** The processors that they used together. */
    public double cores() {
        return cores.join();
    }

    @Override
    public void close() {
        processes.forEach(Process::destroyForcibly);
        processes.forEach(process -> process.onExit().join());
    }
}
