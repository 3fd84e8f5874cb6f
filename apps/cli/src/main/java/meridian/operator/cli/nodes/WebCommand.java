package meridian.operator.cli.nodes;

import java.io.IOException;
import java.io.UncheckedIOException;
import java.net.InetSocketAddress;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletionException;
import meridian.frontend.web.Proxies;
import meridian.frontend.web.Web;
import meridian.frontend.web.WebSettings;
import meridian.history.sql.Database;
import meridian.operator.OperatorException;
import meridian.operator.cli.ClusterCommand;
import meridian.operator.cli.ListeningOptions;
import meridian.operator.cluster.Await;
import meridian.operator.cluster.Cluster;
import meridian.operator.venue.MasterKeyFile;
import meridian.operator.venue.Passwords;
import meridian.platform.NodeRole;
import meridian.platform.config.DatabaseFile;
import meridian.platform.net.ClusterTls;
import meridian.platform.net.NettyNetwork;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

@Command(
        name = "web",
        description = "Serve trading and market data over REST and WebSocket, for ccxt. 'up' runs this for you.")
public final class WebCommand extends ClusterCommand {
    static final int USUAL_PORT = 7700;

    @Option(
            names = {"-s", "--session"},
            paramLabel = "ID",
            required = true,
            description = "It logs in as this one, which should be of an empty account.")
    private int sessionId;

    @Mixin
    private ListeningOptions listening = new ListeningOptions(USUAL_PORT);

    @Option(
            names = "--requests-per-second",
            paramLabel = "N",
            description = "For each address. Default: ${DEFAULT-VALUE}.")
    private int requestsPerSecond = 120;

    @Option(
            names = "--orders-per-second",
            paramLabel = "N",
            description = "For each API key. Default: ${DEFAULT-VALUE}.")
    private int ordersPerSecond = 10_000;

    @Option(names = "--connections", paramLabel = "N", description = "For each address. Default: ${DEFAULT-VALUE}.")
    private int connections = 100;

    @Option(
            names = "--proxy",
            paramLabel = "NETWORK",
            split = ",",
            description = "An address or a network whose X-Forwarded-For is believed.")
    private List<String> proxies = List.of();

    @Option(names = "--metrics", paramLabel = "HOST:PORT", description = "Where Prometheus can read /metrics.")
    private String metrics;

    @Option(
            names = "--threads",
            paramLabel = "N",
            description = "That serve connections. Default: one for each processor, from 2 to 8.")
    private int threads = Math.max(2, Math.min(8, Runtime.getRuntime().availableProcessors()));

    // For 'up'. It is written once every book is served.
    @Option(names = "--address-file", hidden = true)
    private Path addressFile;

    @Override
    public Integer call() throws IOException {
        try (Web web = newServer()) {
            if (metrics != null) {
                web.metrics().serve(ListeningOptions.metricsAddress(metrics));
            }
            String address = listening.url(web.start());
            out().println("Serving " + address);
            while (addressFile != null && !web.isReady() && !web.failure().isDone()) {
                Await.pause(Duration.ofMillis(50));
            }
            if (addressFile != null) {
                Files.writeString(addressFile, address);
            }
            web.failure().join();
            return 0;
        } catch (CompletionException | UncheckedIOException e) {
            throw new OperatorException(
                    "the web server on " + listening + " cannot go on: "
                            + e.getCause().getMessage(),
                    e);
        }
    }

    private Web newServer() {
        try {
            return new Web(settings());
        } catch (IllegalArgumentException e) {
            throw new OperatorException(e.getMessage(), e);
        }
    }

    private WebSettings settings() {
        InetSocketAddress address = listening.address();
        if (requestsPerSecond < 1 || ordersPerSecond < 1 || connections < 1 || threads < 1) {
            throw new OperatorException(
                    "--requests-per-second, --orders-per-second, --connections and --threads must be at least 1");
        }
        Cluster cluster = target.cluster();
        var login = new WebSettings.Login(
                () -> new NettyNetwork(ClusterTls.forClient(cluster.config())),
                cluster.addresses(NodeRole.ORDERS),
                cluster.addresses(NodeRole.FEEDS),
                cluster.addresses(NodeRole.QUERIES),
                sessionId,
                Passwords.beside(target.file()).of(sessionId));
        return new WebSettings(
                address,
                listening.identity(),
                login,
                Optional.of(MasterKeyFile.beside(target.file()))
                        .filter(MasterKeyFile::exists)
                        .map(MasterKeyFile::read),
                Database.of(DatabaseFile.read(DatabaseFile.beside(target.file()))),
                cluster.config().id(),
                threads,
                requestsPerSecond,
                ordersPerSecond,
                connections,
                new Proxies(proxies));
    }
}
