package meridian.operator;

import static org.assertj.core.api.Assertions.assertThat;
import static org.junit.jupiter.api.Assumptions.assumeTrue;

import java.io.BufferedReader;
import java.io.File;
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
import java.util.function.Consumer;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.Stream;
import meridian.operator.cluster.Cluster;
import meridian.operator.local.Launch;
import meridian.operator.local.LocalCluster;
import meridian.operator.local.LocalProcess;
import meridian.operator.venue.Passwords;
import meridian.operator.venue.Venue;
import meridian.platform.NodeRole;
import meridian.platform.config.ClusterFile;

/** Runs the tests in testing/ccxt against a local venue, and does to the venue what they ask. */
final class Ccxt {
    private static final Path SCRIPTS = Path.of("../../testing/ccxt");
    private static final String UP = "up --base-port 0 --nodes relay=1,matching=1,risk=1";
    private static final String COMMAND = "meridian ";
    private static final String KILL = "meridian kill ";
    private static final String PAUSE = "meridian pause ";
    private static final String WAKE = "meridian wake ";
    private static final String GAUGE = "meridian gauge ";
    private static final String MARK = "meridian mark ";
    private static final List<Integer> OWN_FEEDS = List.of(901, 902, 903);
    private static final String FIX_LOGIN = "meridian fix-login ";
    private static final Pattern SECRET = Pattern.compile("\"(?:secret|password)\" : \"([^\"]+)\"");

    private final List<String> secrets = new ArrayList<>();
    private final Path directory;
    private final String url;
    private final List<String> webCommand;

    /** Null until the script in hand sets a mark. */
    private SteadyFeeds feeds;

    /** @param webCommand starts another web server */
    Ccxt(Path directory, String url, List<String> webCommand) throws IOException {
        this.directory = directory;
        this.url = url;
        this.webCommand = webCommand;
        secrets.add(Files.readString(directory.resolve("api-keys.master")).strip());
    }

    /** Starts the example venue. */
    static Ccxt up(Path directory) throws IOException {
        return of(directory, Shell.succeed(directory, UP));
    }

    /** The same with other nodes than this build's. */
    static Ccxt up(Path directory, List<String> classPath) throws IOException {
        List<String> command = command(String.join(File.pathSeparator, classPath), directory, Stream.of(UP.split(" ")));
        Path output = directory.resolveSibling("up.log");
        new ProcessBuilder(command)
                .redirectErrorStream(true)
                .redirectOutput(output.toFile())
                .start()
                .onExit()
                .join();
        return of(directory, Files.readString(output));
    }

    private static Ccxt of(Path directory, String up) throws IOException {
        Matcher address = Pattern.compile("web +(http://\\S+)").matcher(up);
        assertThat(address.find()).as(up).isTrue();
        return new Ccxt(directory, address.group(1), webCommand(directory));
    }

    /** Skips the test if Node or ccxt is missing. */
    static String node() {
        String node = Tools.findOrSkip("node", "the web API").getPath();
        assumeTrue(
                Files.exists(SCRIPTS.resolve("node_modules")), "it needs 'npm ci' in testing/ccxt, which .ci/run does");
        return node;
    }

    static List<String> webCommand(Path cluster, String... options) {
        return command(
                System.getProperty("java.class.path"),
                cluster,
                Stream.concat(Stream.of("web", "--session=10", "--port=0"), Stream.of(options)));
    }

    static List<String> command(Path cluster, String... words) {
        return command(System.getProperty("java.class.path"), cluster, Stream.of(words));
    }

    private static List<String> command(String classPath, Path cluster, Stream<String> words) {
        List<String> command = new ArrayList<>(List.of(
                ProcessHandle.current().info().command().orElseThrow(),
                "--add-opens=java.base/jdk.internal.misc=ALL-UNNAMED",
                "-cp",
                classPath,
                Main.class.getName()));
        words.forEach(command::add);
        command.add("--cluster=" + cluster);
        return command;
    }

    /** Those that no file may have. */
    List<String> secrets() {
        return secrets;
    }

    void run(String name) throws Exception {
        List<String> command =
                new ArrayList<>(List.of(node(), SCRIPTS.resolve(name).toString(), url));
        command.addAll(webCommand);
        ProcessBuilder launch = new ProcessBuilder(command).redirectErrorStream(true);
        if (url.startsWith("https")) {
            launch.environment()
                    .put(
                            "NODE_EXTRA_CA_CERTS",
                            directory.resolve("keys/authorities/nodes.pem").toString());
        }
        Process script = launch.start();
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
            if (feeds != null) {
                feeds.close();
                feeds = null;
            }
        }
    }

    private static void end(Process script) {
        if (script.isAlive()) {
            script.descendants().forEach(ProcessHandle::destroyForcibly);
            script.destroyForcibly();
        }
    }

    private void assertNoFileHasASecret(Path folder) throws IOException {
        try (Stream<Path> files = Files.list(folder)) {
            assertThat(files.filter(Files::isRegularFile))
                    .isNotEmpty()
                    .allSatisfy(file -> assertThat(file)
                            .content(StandardCharsets.ISO_8859_1)
                            .doesNotContain(secrets));
        }
    }

    private List<String> obey(Process script) throws IOException {
        List<String> output = new ArrayList<>();
        try (BufferedReader lines = script.inputReader()) {
            for (String line = lines.readLine(); line != null; line = lines.readLine()) {
                output.add(line);
                if (line.startsWith(KILL)) {
                    kill(line.substring(KILL.length()));
                } else if (line.startsWith(PAUSE)) {
                    signal(line.substring(PAUSE.length()), LocalProcess::pause);
                } else if (line.startsWith(WAKE)) {
                    signal(line.substring(WAKE.length()), LocalProcess::resume);
                } else if (line.startsWith(GAUGE)) {
                    script.outputWriter().append(Long.toString(sumOverNodes(line.substring(GAUGE.length()))));
                } else if (line.startsWith(MARK)) {
                    String[] words = line.substring(MARK.length()).split(" ", 2);
                    feeds().set(words[0], words[1]);
                } else if (line.startsWith(FIX_LOGIN)) {
                    script.outputWriter().append(fixLogin(Integer.parseInt(line.substring(FIX_LOGIN.length()))));
                } else if (line.startsWith(COMMAND)) {
                    String command = line.substring(COMMAND.length())
                            .replace("PLACE", directory.resolveSibling("backup").toString());
                    String answer = Shell.succeedInTime(directory, command);
                    SECRET.matcher(answer).results().forEach(secret -> secrets.add(secret.group(1)));
                    script.outputWriter().append(answer.replace('\n', ' '));
                } else {
                    continue;
                }
                script.outputWriter().append('\n').flush();
            }
        }
        return output;
    }

    private SteadyFeeds feeds() {
        if (feeds == null) {
            OWN_FEEDS.forEach(id -> Shell.on(directory, "open-session " + id + " --kind pricefeed"));
            Path file = directory.resolve("cluster.toml");
            Venue venue =
                    new Venue(new Cluster(ClusterFile.read(file)), Passwords.beside(file), Passwords.FIRST_OPERATOR);
            feeds = new SteadyFeeds(venue, OWN_FEEDS);
        }
        return feeds;
    }

    private String fixLogin(int sessionId) {
        try (LocalCluster cluster = LocalCluster.attach(directory, any -> Launch.supervised())) {
            InetSocketAddress port =
                    cluster.config().serviceAddresses(NodeRole.CLEARING).get(0);
            return port.getHostString() + " " + port.getPort() + " "
                    + cluster.passwords().of(sessionId);
        }
    }

    private long sumOverNodes(String gauge) {
        try (LocalCluster cluster = LocalCluster.attach(directory, any -> Launch.supervised())) {
            return cluster.cluster().statuses(cluster.config().nodes()).stream()
                    .mapToLong(status -> status.number(gauge))
                    .sum();
        }
    }

    private void signal(String node, Consumer<LocalProcess> signal) {
        try (LocalCluster cluster = LocalCluster.attach(directory, any -> Launch.supervised())) {
            signal.accept(cluster.process(node));
        }
    }

    private void kill(String victim) {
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
