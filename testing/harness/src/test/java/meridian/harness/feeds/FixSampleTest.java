package meridian.harness.feeds;

import static meridian.harness.feeds.Listings.PASSWORD;
import static meridian.harness.feeds.Listings.USD;
import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.net.InetSocketAddress;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import meridian.client.OperatorClient;
import meridian.operator.cluster.Await;
import meridian.operator.local.Launch;
import meridian.operator.local.LocalCluster;
import meridian.platform.NodeConfig;
import meridian.platform.NodeRole;
import meridian.platform.config.ClusterLayout;
import meridian.protocol.Credential;
import meridian.protocol.sbe.SessionKind;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import quickfix.Session;
import quickfix.fix44.NewOrderSingle;
import quickfix.fix44.TestRequest;

/** The command and the settings in docs/drop-copy.md and docs/fix.md, as they stand, against a cluster with keys. */
@Tag("slow")
class FixSampleTest {
    private static final Duration PATIENCE = Duration.ofMinutes(2);
    private static final int FIRM = 30;

    @Test
    void theSampleGetsReportsOverTlsAndAMistypedLogonIsLogged(@TempDir Path directory) throws Exception {
        ClusterLayout layout = new ClusterLayout(directory.resolve("cluster"))
                .nodes(NodeRole.SEQUENCER, 1)
                .nodes(NodeRole.RELAY, 1)
                .nodes(Set.of(NodeRole.MATCHING, NodeRole.GATEWAY, NodeRole.DROPCOPY), 1)
                .nodes(Set.of(NodeRole.ORDERS, NodeRole.CLEARING), 1)
                .withKeys();
        try (LocalCluster cluster = LocalCluster.create(layout, node -> Launch.supervised())) {
            cluster.form(Set.of());
            cluster.awaitReady(PATIENCE);
            try (OperatorClient operator = cluster.venue().operator()) {
                operator.listAsset(USD, "USD", 2).join();
                operator.openClearingSession(FIRM, 0, "CLEARCO", Credential.of(PASSWORD))
                        .join();
                operator.openAccount(10, FIRM, 1, 0).join();
                operator.deposit(10, USD, 125, 1).join();
                operator.openSession(10, SessionKind.Trader, 10, false, 0, 1, Credential.of(PASSWORD))
                        .join();
            }
            NodeConfig frontEnd = cluster.config().nodes(NodeRole.CLEARING).get(0);
            List<InetSocketAddress> address = List.of(frontEnd.serviceAddress(NodeRole.CLEARING));
            Map<String, String> settings = sample(cluster.directory().resolve("keys/authorities"));

            try (StockInitiator firm = new StockInitiator(address, FIRM, 1, settings)) {
                Await.until(
                        "a report",
                        PATIENCE,
                        () -> Await.unless(!firm.balanceChanges().isEmpty(), "none"));
                assertThat(firm.balanceChanges()).containsExactly("Deposit 1.25 USD");
                skipNumbersAndSendAnOrder(firm);
            }

            Map<String, String> trading = new HashMap<>(settings);
            trading.putAll(settingsIn(Files.readAllLines(Path.of("../../docs/fix.md"))));
            trading.put("HeartBtInt", "3600"); // The answer to a Logon must arrive with nothing behind it.
            try (StockTrader trader = new StockTrader(address, 10, PASSWORD, directory, trading).loggedOn()) {
                trader.send("35=q|11=all|530=7");
                trader.expect("35=r|11=all|531=7|533=0");
            }

            settings.put("TargetCompID", "Meridian");
            // MINA 2.1 spins for ever if the engine is stopped during the handshake of another attempt.
            settings.put("ReconnectInterval", "3600");
            try (StockInitiator mistyped = new StockInitiator(address, FIRM, 1, settings)) {
                String line = "TargetCompID (56) must be exactly MERIDIAN";
                Await.until(
                        "a line in the log",
                        PATIENCE,
                        () -> Await.unless(
                                cluster.process(frontEnd.name()).lastWords().contains(line), "none"));
                assertThat(mistyped.logons()).isZero();
            }
            assertThat(cluster.process(frontEnd.name()).log()).content().doesNotContain(PASSWORD);
        }
    }

    private static void skipNumbersAndSendAnOrder(StockInitiator firm) throws IOException {
        Session session = firm.session();
        session.setNextSenderMsgSeqNum(session.getExpectedSenderNum() + 5);
        session.send(new NewOrderSingle());
        session.send(new TestRequest());
        List<String> answers = List.of("drop copy takes only session messages", "ResendRequest", "tag 112 is missing");
        Await.until("the answers", PATIENCE, () -> Await.unless(firm.complaints.size() >= answers.size(), "too few"));

        assertThat(firm.complaints).containsExactlyElementsOf(answers);
        assertThat(firm.rejects).isEmpty();
        assertThat(firm.logons()).isOne();
    }

    /** Makes the trust store beside the authority's certificate, and returns all the settings but the addresses. */
    private static Map<String, String> sample(Path authorities) throws Exception {
        List<String> page = Files.readAllLines(Path.of("../../docs/drop-copy.md"));
        String[] keytool = page.stream()
                .filter(line -> line.startsWith("    keytool "))
                .findFirst()
                .orElseThrow()
                .strip()
                .split(" ", -1);
        keytool[0] = Path.of(System.getProperty("java.home"), "bin", "keytool").toString();
        assertThat(new ProcessBuilder(keytool)
                        .directory(authorities.toFile())
                        .start()
                        .waitFor())
                .isZero();

        Map<String, String> settings = settingsIn(page);
        settings.compute(
                "SocketTrustStore", (key, file) -> authorities.resolve(file).toString());
        return settings;
    }

    private static Map<String, String> settingsIn(List<String> page) {
        Map<String, String> settings = new HashMap<>();
        page.stream()
                .skip(page.indexOf("[SESSION]") + 1L)
                .takeWhile(line -> line.contains("="))
                .filter(line -> !line.startsWith("SocketConnect"))
                .map(line -> line.split("=", 2))
                .forEach(setting -> settings.put(setting[0], setting[1]));
        return settings;
    }
}
