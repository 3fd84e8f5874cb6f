package meridian.operator;

import static java.util.concurrent.CompletableFuture.supplyAsync;
import static meridian.operator.OfficeDesk.money;
import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.io.UncheckedIOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.net.Socket;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.function.IntFunction;
import java.util.stream.IntStream;
import meridian.operator.OfficeDesk.Answer;
import meridian.operator.cluster.Await;
import meridian.operator.local.Launch;
import meridian.operator.local.LocalCluster;
import meridian.operator.office.http.OfficeServer;
import meridian.operator.venue.ExampleVenue;
import meridian.operator.venue.MasterKeyFile;
import meridian.platform.Keys;
import meridian.platform.NodeRole;
import meridian.platform.config.ClusterLayout;
import org.agrona.CloseHelper;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.MethodOrderer;
import org.junit.jupiter.api.Order;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.TestInstance;
import org.junit.jupiter.api.TestMethodOrder;
import org.junit.jupiter.api.io.TempDir;

/** The back office among strangers, idle readers and a history that has stopped. */
@TestInstance(TestInstance.Lifecycle.PER_CLASS)
@TestMethodOrder(MethodOrderer.OrderAnnotation.class)
class BackOfficeGuardsTest {
    private static final Duration PATIENCE = Duration.ofMinutes(2);
    private static final InetAddress LOOPBACK = InetAddress.getLoopbackAddress();
    private static final int CROWD = 300;

    private final ExecutorService threads = Executors.newCachedThreadPool();
    private Path home;
    private LocalCluster cluster;
    private OfficeServer server;
    private int port;
    private OfficeDesk desk;

    @BeforeAll
    void start(@TempDir Path directory) {
        home = directory;
        ClusterLayout layout = new ClusterLayout(directory.resolve("cluster"))
                .nodes(NodeRole.SEQUENCER, 1)
                .nodes(NodeRole.RELAY, 1)
                .nodes(Set.of(NodeRole.MATCHING, NodeRole.GATEWAY, NodeRole.RISK, NodeRole.SNAPSHOTTER), 1)
                .nodes("frontend", Set.of(NodeRole.ORDERS, NodeRole.QUERIES), 1)
                .nodes(NodeRole.HISTORY, 1);
        cluster = LocalCluster.create(layout, node -> Launch.supervised().withFlags("-XX:TieredStopAtLevel=1"));
        cluster.form(Set.of());
        cluster.awaitReady(PATIENCE);
        ExampleVenue.seed(cluster.venue());
        if (!MasterKeyFile.beside(cluster.clusterFile()).exists()) {
            succeed("api-key init");
        }
        server = OfficeDesk.serverOf(cluster, 7);
        port = OfficeDesk.start(server);
        desk = staff(40);
    }

    @AfterAll
    void stop() {
        threads.shutdownNow();
        server.close();
        cluster.close();
    }

    @Test
    void aReaderThatWaitsGetsNothingFromAfterItsSessionIsDisabled() {
        OfficeDesk leaving = staff(41);
        String path = "/events?wait=30&after=" + endOfEvents(leaving);
        CompletableFuture<Answer> waiting = supplyAsync(() -> leaving.get(path), threads);
        desk.get("/events?wait=1&after=" + endOfEvents(desk)); // By then it nearly always waits.

        succeed("disable-session 41");
        desk.post("/deposits", "secret", money(ExampleVenue.ALICE, "1"));

        assertThat(waiting.join().status()).isEqualTo(401);
    }

    @Test
    void strangersWhoGuessPasswordsTakeNoThreadFromStaff() {
        desk.get("/accounts/11");

        assertThat(answersToStaffAmong(number -> new OfficeDesk(port, (900 + number) + ":guess"), "/accounts/11"))
                .noneMatch(BackOfficeGuardsTest::saysItIsFull);
    }

    @Test
    void norDoReadersThatWait() {
        assertThat(answersToStaffAmong(number -> desk, "/events?wait=10&after=" + endOfEvents(desk)))
                .noneMatch(BackOfficeGuardsTest::saysItIsFull);
    }

    private static boolean saysItIsFull(Answer answer) {
        return answer.status() == 429 || answer.text("message").contains("requests under way");
    }

    /** Staff read ten times, once the server has turned one of the crowd away. */
    private List<Answer> answersToStaffAmong(IntFunction<OfficeDesk> caller, String path) {
        AtomicBoolean isOver = new AtomicBoolean();
        AtomicBoolean isFull = new AtomicBoolean();
        List<CompletableFuture<Void>> crowd = IntStream.range(0, CROWD)
                .mapToObj(caller)
                .map(each -> CompletableFuture.runAsync(
                        () -> {
                            while (!isOver.get()) {
                                isFull.compareAndSet(
                                        false, saysItIsFull(OfficeDesk.send(each.request("GET", path, "x", ""))));
                                Await.pause(Duration.ofMillis(200));
                            }
                        },
                        threads))
                .toList();
        try {
            Await.until("the crowd", PATIENCE, () -> Await.unless(isFull.get(), "all are served"));
            return IntStream.range(0, 10)
                    .mapToObj(read -> OfficeDesk.send(desk.request("GET", "/accounts/11", "x", "")))
                    .toList();
        } finally {
            isOver.set(true);
            crowd.forEach(CompletableFuture::join);
        }
    }

    @Test
    void silentConnectionsMakeWayForEachOther() throws IOException {
        List<Socket> silent = new ArrayList<>();
        try (OfficeServer own = OfficeDesk.serverOf(cluster, 7)) {
            int ownPort = OfficeDesk.start(own);
            while (silent.size() < 600) {
                silent.add(new Socket(LOOPBACK, ownPort));
            }
            silent.get(0).setSoTimeout(60_000);

            assertThat(silent.get(0).getInputStream().read()).isNegative();
            assertThat(new OfficeDesk(ownPort, desk.login()).get("/accounts/11").status())
                    .isEqualTo(200);
        } finally {
            CloseHelper.closeAll(silent);
        }
    }

    @Test
    void aRenewedCertificateIsTakenUp() throws Exception {
        Keys.Identity served = makeIdentity("served");
        Keys.Identity renewed = makeIdentity("renewed");
        try (OfficeServer secure = OfficeDesk.serverOf(cluster, 7)) {
            int securePort = secure.start(new InetSocketAddress(LOOPBACK, 0), Optional.of(served));
            assertThat(handshake(securePort)).contains("CN=served");

            Files.copy(renewed.certificate(), served.certificate(), StandardCopyOption.REPLACE_EXISTING);
            Files.copy(renewed.privateKey(), served.privateKey(), StandardCopyOption.REPLACE_EXISTING);

            Await.until(
                    "the renewal",
                    PATIENCE,
                    () -> Await.unless(handshake(securePort).contains("CN=renewed"), "it is the old one"));
        }
    }

    private Keys.Identity makeIdentity(String name) {
        openssl("req -x509 -newkey rsa:2048 -nodes -subj /CN=%1$s -days 2 -out %1$s.pem -keyout %1$s.key"
                .formatted(name));
        return new Keys.Identity(home.resolve(name + ".pem"), home.resolve(name + ".key"));
    }

    private String handshake(int securePort) {
        return openssl("s_client -nameopt RFC2253 -connect 127.0.0.1:" + securePort);
    }

    private String openssl(String arguments) {
        List<String> command = new ArrayList<>(List.of(arguments.split(" ")));
        command.add(0, Tools.findOrSkip("openssl", "certificates").getPath());
        try {
            Process process = new ProcessBuilder(command)
                    .directory(home.toFile())
                    .redirectErrorStream(true)
                    .start();
            process.getOutputStream().close();
            return new String(process.getInputStream().readAllBytes(), StandardCharsets.UTF_8);
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
    }

    @Test
    @Order(Integer.MAX_VALUE)
    void theStreamDoesNotLookQuietWhileTheHistoryIsDead() {
        String cursor = endOfEvents(desk);
        cluster.process("history-1").kill();
        desk.post("/deposits", "unseen", money(ExampleVenue.ALICE, "1"));

        Answer page = OfficeDesk.send(desk.request("GET", "/events?after=" + cursor, "x", ""));

        assertThat(List.of(page.status(), page.text("code"))).containsExactly(503, "HistoryBehind");
    }

    private String endOfEvents(OfficeDesk reader) {
        long end = cluster.venue().presentSequence();
        String cursor = reader.get("/events").text("next");
        while (Long.parseLong(cursor.split("-", -1)[1]) < end) {
            cursor = reader.get("/events?after=" + cursor).text("next");
        }
        return cursor;
    }

    private OfficeDesk staff(int sessionId) {
        succeed("open-session " + sessionId + " --kind operator --roles custody");
        return new OfficeDesk(port, sessionId + ":" + cluster.passwords().of(sessionId));
    }

    private String succeed(String command) {
        return Shell.succeed(cluster.directory(), command);
    }
}
