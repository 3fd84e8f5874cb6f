package meridian.operator;

import static org.assertj.core.api.Assertions.assertThat;
import static org.junit.jupiter.api.Assumptions.assumeTrue;

import java.io.BufferedReader;
import java.io.IOException;
import java.net.InetSocketAddress;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.Stream;
import meridian.operator.local.Launch;
import meridian.operator.local.LocalCluster;
import meridian.platform.NodeRole;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.MethodOrderer;
import org.junit.jupiter.api.Order;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.TestMethodOrder;
import org.junit.jupiter.api.io.TempDir;

/** Runs the tests in testing/ccxt against the venue that {@code up} makes. */
@TestMethodOrder(MethodOrderer.OrderAnnotation.class)
class WebTest {
    private static final Path SCRIPTS = Path.of("../../testing/ccxt");
    private static final String COMMAND = "meridian ";
    private static final String KILL = "meridian kill ";
    private static final String FIX_LOGIN = "meridian fix-login ";
    private static final Pattern SECRET = Pattern.compile("\"(?:secret|password)\" : \"([^\"]+)\"");
    private static final List<String> SECRETS = new ArrayList<>();

    @TempDir
    private static Path home;

    private static Path directory;
    private static String node;
    private static String url;

    @BeforeAll
    static void up() throws IOException {
        node = Tools.findOrSkip("node", "the web API").getPath();
        assumeTrue(
                Files.exists(SCRIPTS.resolve("node_modules")), "it needs 'npm ci' in testing/ccxt, which .ci/run does");
        directory = home.resolve("venue");
        String up = Shell.succeed(directory, "up --base-port 0 --nodes relay=1,matching=1,risk=1");
        Matcher address = Pattern.compile("web +(http://\\S+)").matcher(up);
        assertThat(address.find()).as(up).isTrue();
        url = address.group(1);
        SECRETS.add(Files.readString(directory.resolve("api-keys.master")).strip());
    }

    @AfterAll
    static void down() {
        if (directory != null) {
            Shell.on(directory, "down --erase");
        }
    }

    @Test
    @Order(1)
    void theReleasedCcxtTradesAndWatchesItsAccountOnSpotAndPerpetuals() throws Exception {
        run("private.test.js");
        assertThat(SECRETS).hasSizeGreaterThan(1);
    }

    @Test
    @Order(2)
    void nothingIsLostOrDoubledThroughAKilledLeaderFrontEndAndWebServer() throws Exception {
        try {
            run("failover.test.js");
        } finally {
            Shell.succeed(directory, "up");
        }
    }

    @Test
    @Order(3)
    void anOrderThatIsReplacedByFixHasItsNewNameInStreamsAndHistory() throws Exception {
        run("fix.test.js");
    }

    @Test
    @Order(4)
    void afterARestoreEachKeyIsToldAndNoIdNamesASecondThing() throws Exception {
        run("restore.test.js");
    }

    @Test
    @Order(5)
    void aNewStreamNamesTheOrderOfEveryFill() throws Exception {
        run("new-streams.test.js");
    }

    /** It leaves no front end running. */
    @Test
    @Order(6)
    void theReleasedCcxtReadsAndWatchesSpotAndPerpetuals() throws Exception {
        run("public.test.js");
    }

    private static void run(String name) throws Exception {
        Process script = new ProcessBuilder(
                        node,
                        SCRIPTS.resolve(name).toString(),
                        url,
                        ProcessHandle.current().info().command().orElseThrow(),
                        "--add-opens=java.base/jdk.internal.misc=ALL-UNNAMED",
                        "-cp",
                        System.getProperty("java.class.path"),
                        Main.class.getName(),
                        "web",
                        "--session=10",
                        "--port=0",
                        "--cluster=" + directory)
                .redirectErrorStream(true)
                .start();
        CompletableFuture.delayedExecutor(4, TimeUnit.MINUTES).execute(() -> end(script));
        try {
            String output = String.join("\n", obey(script));

            String log = Files.readString(directory.resolve("logs/web.log"));
            assertThat(script.waitFor()).as(output + log).isZero();
            assertThat(log).doesNotContain("ERROR", "\tat ");
            assertNoFileHasASecret(directory.resolve("logs"));
            assertNoFileHasASecret(directory.resolve("history-1"));
        } finally {
            end(script);
        }
    }

    private static void end(Process script) {
        if (script.isAlive()) {
            script.descendants().forEach(ProcessHandle::destroyForcibly);
            script.destroyForcibly();
        }
    }

    private static void assertNoFileHasASecret(Path folder) throws IOException {
        try (Stream<Path> files = Files.list(folder)) {
            assertThat(files.filter(Files::isRegularFile))
                    .isNotEmpty()
                    .allSatisfy(file -> assertThat(file)
                            .content(StandardCharsets.ISO_8859_1)
                            .doesNotContain(SECRETS));
        }
    }

    private static List<String> obey(Process script) throws IOException {
        List<String> output = new ArrayList<>();
        try (BufferedReader lines = script.inputReader()) {
            for (String line = lines.readLine(); line != null; line = lines.readLine()) {
                output.add(line);
                if (line.startsWith(KILL)) {
                    kill(line.substring(KILL.length()));
                } else if (line.startsWith(FIX_LOGIN)) {
                    script.outputWriter().append(fixLogin(Integer.parseInt(line.substring(FIX_LOGIN.length()))));
                } else if (line.startsWith(COMMAND)) {
                    String command = line.substring(COMMAND.length())
                            .replace("PLACE", home.resolve("backup").toString());
                    String answer = Shell.succeedInTime(directory, command);
                    SECRET.matcher(answer).results().forEach(secret -> SECRETS.add(secret.group(1)));
                    script.outputWriter().append(answer.replace('\n', ' '));
                } else {
                    continue;
                }
                script.outputWriter().append('\n').flush();
            }
        }
        return output;
    }

    private static String fixLogin(int sessionId) {
        try (LocalCluster cluster = LocalCluster.attach(directory, any -> Launch.supervised())) {
            InetSocketAddress port =
                    cluster.config().serviceAddresses(NodeRole.CLEARING).get(0);
            return port.getHostString() + " " + port.getPort() + " "
                    + cluster.passwords().of(sessionId);
        }
    }

    private static void kill(String victim) {
        try (LocalCluster cluster = LocalCluster.attach(directory, any -> Launch.supervised())) {
            switch (victim) {
                case "every node" ->
                    cluster.config()
                            .nodes()
                            .forEach(node -> cluster.process(node.name()).kill());
                case "every disk" -> cluster.config().nodes().forEach(node -> cluster.wipe(node.name()));
                case "leader" ->
                    cluster.process(cluster.cluster()
                                    .awaitLeader(Duration.ofMinutes(1))
                                    .node()
                                    .name())
                            .kill();
                default -> cluster.process(victim).kill();
            }
        }
    }
}
