package meridian.operator;

import static org.assertj.core.api.Assertions.assertThat;
import static org.junit.jupiter.api.Assumptions.assumeTrue;

import java.io.BufferedReader;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import meridian.operator.local.Launch;
import meridian.operator.local.LocalCluster;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** Runs testing/ccxt/public.test.js against the venue that {@code up} makes. */
class WebTest {
    private static final Path SCRIPTS = Path.of("../../testing/ccxt");
    private static final String COMMAND = "meridian ";
    private static final String KILL = "meridian kill ";

    @Test
    void theReleasedCcxtReadsAndWatchesSpotAndPerpetuals(@TempDir Path home) throws Exception {
        String node = Tools.findOrSkip("node", "the web API").getPath();
        assumeTrue(
                Files.exists(SCRIPTS.resolve("node_modules")), "it needs 'npm ci' in testing/ccxt, which .ci/run does");
        Path directory = home.resolve("venue");
        Process script = null;
        try {
            String up = Shell.succeed(directory, "up --base-port 0 --nodes sequencer=1,relay=1,matching=1,risk=1");
            Matcher address = Pattern.compile("web +(http://\\S+)").matcher(up);
            assertThat(address.find()).as(up).isTrue();
            script = new ProcessBuilder(node, SCRIPTS.resolve("public.test.js").toString(), address.group(1))
                    .redirectErrorStream(true)
                    .start();
            CompletableFuture.delayedExecutor(4, TimeUnit.MINUTES).execute(script::destroyForcibly);

            List<String> output = obey(script, directory);

            assertThat(script.waitFor()).as(String.join("\n", output)).isZero();
            assertThat(directory.resolve("logs/web.log")).content().doesNotContain("ERROR", "\tat ");
        } finally {
            Optional.ofNullable(script).ifPresent(Process::destroyForcibly);
            Shell.on(directory, "down --erase");
        }
    }

    private static List<String> obey(Process script, Path directory) throws IOException {
        List<String> output = new ArrayList<>();
        try (BufferedReader lines = script.inputReader();
                LocalCluster cluster = LocalCluster.attach(directory, any -> Launch.supervised())) {
            for (String line = lines.readLine(); line != null; line = lines.readLine()) {
                output.add(line);
                if (line.startsWith(KILL)) {
                    cluster.process(line.substring(KILL.length())).kill();
                } else if (line.startsWith(COMMAND)) {
                    Shell.succeedInTime(directory, line.substring(COMMAND.length()));
                } else {
                    continue;
                }
                script.outputWriter().append('\n').flush();
            }
        }
        return output;
    }
}
