package meridian.operator;

import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.ObjectMapper;
import java.io.File;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.net.InetAddress;
import java.net.ServerSocket;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.regex.MatchResult;
import java.util.regex.Pattern;
import java.util.stream.Collectors;
import meridian.operator.cluster.Await;
import meridian.operator.local.Launch;
import meridian.operator.local.LocalCluster;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** Follows docs/new-venue.md line by line, with stand-ins for the outside exchanges. */
class NewVenueTest {
    private static final Duration PATIENCE = Duration.ofMinutes(3);
    private static final Pattern BLOCK = Pattern.compile("```(sh|js)\n(.*?)```", Pattern.DOTALL);

    private final List<Process> servers = new ArrayList<>();
    private final Map<String, String> variables = new HashMap<>();
    private final List<String> outputs = new ArrayList<>();

    @TempDir
    Path home;

    @Test
    void aCustomerSignsUpDepositsTradesWithLeverageAndWithdraws() throws IOException {
        Ccxt.node();
        Tools.findOrSkip("curl", "the guide");
        try (StandInExchanges sources = new StandInExchanges(59_990, 60_000, 60_020)) {
            String guide = Files.readString(Path.of("../../docs/new-venue.md"))
                    .replace("up --empty", "up --empty --base-port 0 --nodes relay=1,matching=1,risk=1")
                    .replace(
                            "clients/index-feed/prices.mjs",
                            "../../clients/index-feed/prices.mjs --via " + sources.url())
                    .replace(":7700", ":WEB")
                    .replace("port 7700", "port WEB")
                    .replace(":7710", ":OFFICE")
                    .replace("port 7710", "port OFFICE");
            for (MatchResult block : BLOCK.matcher(guide).results().toList()) {
                if (block.group(1).equals("js")) {
                    repeatUntilItSucceeds(Ccxt.node(), "--input-type=module", "-e", withPorts(block.group(2)));
                } else {
                    for (String line : block.group(2).lines().toList()) {
                        follow(line);
                    }
                    if (block.group(2).contains("price-feed")) {
                        awaitPrices();
                    }
                }
            }
        }

        assertThat(String.join("\n", outputs))
                .containsPattern("long 0\\.[1-9] at 5x")
                .contains("\"state\":\"approved\"", "no difference");
        assertThat(Shell.succeed(venue(), "up")).doesNotContain("funded traders");
        try (LocalCluster cluster = LocalCluster.attach(venue(), any -> Launch.supervised())) {
            assertThat(cluster.indexFeed().launch()).as("the simulated prices").isEmpty();
        }
    }

    private void follow(String line) throws IOException {
        if (line.endsWith(" &")) {
            String meridian = Ccxt.command(venue(), "WORDS").stream()
                    .map(word -> word.equals("WORDS") ? "\"$@\"" : "'" + word + "'")
                    .collect(Collectors.joining(" "));
            Path script = Files.writeString(
                    home.resolve("server-" + servers.size()),
                    "meridian() { " + meridian + "; }\n" + withPorts(line) + "\nwait\n");
            servers.add(launch("bash", script.toString())
                    .redirectOutput(home.resolve(script.getFileName() + ".log").toFile())
                    .start());
        } else if (line.startsWith("curl")) {
            try (LocalCluster cluster = LocalCluster.attach(venue(), any -> Launch.supervised())) {
                variables.put("PASSWORD", cluster.passwords().of(40));
            }
            JsonNode answer = new ObjectMapper()
                    .readTree(repeatUntilItSucceeds("bash", "-c", withPorts(line) + " -sS --fail-with-body"));
            variables.putIfAbsent("KEY", answer.path("key").asText());
            variables.putIfAbsent("SECRET", answer.path("secret").asText());
        } else {
            outputs.add(Shell.succeedInTime(venue(), line.substring("meridian ".length())));
        }
    }

    private void awaitPrices() {
        for (int feed = 0; feed < servers.size(); feed++) {
            Path log = home.resolve("server-" + feed + ".log");
            repeatUntilItSucceeds(
                    "bash", "-c", "cat '%s' && grep -q 'BTC-PERP: the venue takes' '%s'".formatted(log, log));
        }
    }

    /** A server may still be starting, and a busy machine may have an order rejected. */
    private String repeatUntilItSucceeds(String... command) {
        Await.until(command[command.length - 1], PATIENCE, () -> {
            try {
                Process process = launch(command).start();
                String output = new String(process.getInputStream().readAllBytes(), StandardCharsets.UTF_8);
                outputs.add(output);
                return Await.unless(process.onExit().join().exitValue() == 0, output);
            } catch (IOException e) {
                throw new UncheckedIOException(e);
            }
        });
        return outputs.get(outputs.size() - 1);
    }

    private ProcessBuilder launch(String... command) {
        ProcessBuilder builder = new ProcessBuilder(command)
                .directory(new File("../../testing/ccxt"))
                .redirectErrorStream(true);
        builder.environment().putAll(variables);
        return builder;
    }

    /** Each is chosen just before its server starts. */
    private String withPorts(String text) {
        return Pattern.compile("WEB|OFFICE")
                .matcher(text)
                .replaceAll(name -> variables.computeIfAbsent(name.group(), absent -> freePort()));
    }

    private static String freePort() {
        try (ServerSocket socket = new ServerSocket(0, 1, InetAddress.getLoopbackAddress())) {
            return Integer.toString(socket.getLocalPort());
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
    }

    private Path venue() {
        return home.resolve("venue");
    }

    @AfterEach
    void stop() {
        for (Process server : servers) {
            server.descendants().forEach(ProcessHandle::destroyForcibly);
            server.destroyForcibly();
        }
        Shell.on(venue(), "down --erase");
    }
}
