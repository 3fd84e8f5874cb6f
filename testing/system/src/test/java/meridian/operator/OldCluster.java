package meridian.operator;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.BufferedReader;
import java.io.IOException;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import meridian.migration.FileTrees;
import meridian.operator.cluster.Await;
import meridian.operator.local.StartRecords;
import meridian.platform.disk.DirectoryInUse;

/** A local cluster of the release that wrote data format 6, run by that release's own command, and its clients. */
final class OldCluster implements AutoCloseable {
    private final Path directory;
    private Process clients;
    private BufferedReader clientsOutput;

    OldCluster(Path directory) {
        this.directory = directory;
    }

    /** Builds it from the repository's history, unless that has been done. */
    static Path release() throws IOException {
        return builtBy("../../.ci/old-release");
    }

    static Path builtBy(String... script) throws IOException {
        return Path.of(output(new ProcessBuilder(script))
                .lines()
                .reduce((first, last) -> last)
                .orElseThrow());
    }

    /** @param command its words, separated by spaces */
    String run(String command) throws IOException {
        return run(release(), command);
    }

    String run(Path release, String command) throws IOException {
        return output(process(release, command));
    }

    /** The old release's {@code up} does not wait for its price feed, and until that speaks an account with a position can buy nothing. */
    String runOncePriced(String order) throws IOException {
        String output;
        do {
            Process process =
                    process(release(), order).redirectErrorStream(true).start();
            output = new String(process.getInputStream().readAllBytes(), StandardCharsets.UTF_8);
        } while (output.contains("rejected: StaleIndex")
                && !Thread.currentThread().isInterrupted());
        return output;
    }

    private ProcessBuilder process(Path release, String command) {
        List<String> words = new ArrayList<>(List.of(release.resolve("meridian").toString()));
        words.addAll(List.of(command.split(" ")));
        words.addAll(List.of("--cluster", directory.toString()));
        return new ProcessBuilder(words);
    }

    private static String output(ProcessBuilder command) throws IOException {
        Process process = command.redirectErrorStream(true).start();
        String output = new String(process.getInputStream().readAllBytes(), StandardCharsets.UTF_8);
        assertThat(process.onExit().join().exitValue()).as(output).isZero();
        return output;
    }

    /** Starts the resource {@code OldClients.java}, and returns while it is trading. */
    void startClients(int requests) throws IOException {
        start("OldClients", requests);
    }

    /** Likewise for {@code SteadyClients.java}. The cluster may be of any release. */
    void startSteadyClients(int ordersPerSecond) throws IOException {
        start("SteadyClients", ordersPerSecond);
    }

    /** Has them stop and check. Their summary begins with the longest wait, in milliseconds. */
    String finishSteadyClients() throws IOException {
        if (clients.isAlive()) {
            tellClients();
        }
        return awaitLine("all is well: ");
    }

    private void start(String program, int argument) throws IOException {
        clients = new ProcessBuilder(
                        Path.of(System.getProperty("java.home"), "bin", "java").toString(),
                        "@" + release().resolve("jvm/common.options"),
                        "-cp",
                        release() + "/lib/*",
                        "src/test/resources/old-release/" + program + ".java",
                        directory.resolve("cluster.toml").toString(),
                        Integer.toString(argument))
                .redirectErrorStream(true)
                .start();
        clientsOutput = clients.inputReader();
        awaitLine("trading");
    }

    /** SIGKILL for every process that {@code up} started. Returns the last record of which a trader has heard. */
    long killUnderLoad() throws IOException {
        kill();
        tellClients();
        return Long.parseLong(awaitLine("heard through "));
    }

    /** They trade on, and hold all that they can now ask for against what they were told at the time. */
    void letClientsCheck() throws IOException {
        tellClients();
        awaitLine("all is well");
    }

    private void tellClients() throws IOException {
        clients.getOutputStream().write('\n');
        clients.getOutputStream().flush();
    }

    private String awaitLine(String start) throws IOException {
        StringBuilder skipped = new StringBuilder();
        for (String line = clientsOutput.readLine(); line != null; line = clientsOutput.readLine()) {
            if (line.startsWith(start)) {
                return line.substring(start.length());
            }
            skipped.append(line).append('\n');
        }
        throw new AssertionError("the old release's clients ended before '" + start + "':\n" + skipped);
    }

    private void kill() throws IOException {
        List<ProcessHandle> processes =
                Files.exists(directory) ? new StartRecords(directory.resolve("cluster.toml")).running() : List.of();
        processes.forEach(ProcessHandle::destroyForcibly);
        for (Path entry : FileTrees.list(directory)) {
            Await.until(
                    entry + " to be free",
                    Duration.ofSeconds(30),
                    () -> Await.unless(
                            !Files.isDirectory(entry) || !DirectoryInUse.isMarked(entry), "a node runs there"));
        }
    }

    /** Ends the processes of either release. */
    @Override
    public void close() throws IOException {
        if (clients != null) {
            clients.destroyForcibly();
        }
        kill();
    }
}
