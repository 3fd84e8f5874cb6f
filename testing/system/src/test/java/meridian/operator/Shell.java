package meridian.operator;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.io.PrintWriter;
import java.io.StringWriter;
import java.nio.charset.StandardCharsets;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Optional;
import java.util.stream.Stream;
import meridian.operator.cluster.Await;
import meridian.operator.local.Distribution;
import meridian.operator.local.Jvm;

/** Runs {@code meridian} commands inside the test's JVM. */
final class Shell {
    private Shell() {}

    static Result run(String... arguments) {
        StringWriter output = new StringWriter();
        PrintWriter writer = new PrintWriter(output, true);
        int status = Main.commandLine(arguments).setOut(writer).setErr(writer).execute(arguments);
        return new Result(status, output.toString());
    }

    /** @param command its words, separated by spaces */
    static Result on(Path cluster, String command) {
        return run(Stream.concat(Stream.of(command.split(" ")), Stream.of("--cluster", cluster.toString()))
                .toArray(String[]::new));
    }

    static String succeed(Path cluster, String command) {
        Result result = on(cluster, command);
        assertThat(result.status()).as(result.output()).isZero();
        return result.output();
    }

    /** For a command whose files must outlast its process. */
    static void succeedInOwnProcess(Path cluster, String command) throws IOException, InterruptedException {
        Process process = Jvm.process(
                        Distribution.current(),
                        List.of("-XX:TieredStopAtLevel=1"),
                        Main.class,
                        List.of((command + " --cluster " + cluster).split(" ")))
                .redirectErrorStream(true)
                .start();
        String output = new String(process.getInputStream().readAllBytes(), StandardCharsets.UTF_8);
        assertThat(process.waitFor()).as(output).isZero();
    }

    /** For a test that is not about orders: one that a busy machine has had rejected never executes, and is sent again. */
    static String succeedInTime(Path cluster, String command) {
        Result result = Await.found(
                command,
                Duration.ofMinutes(1),
                "it is always rejected",
                () -> Optional.of(on(cluster, command))
                        .filter(attempt -> !attempt.output()
                                .matches(
                                        "(?s).*(DeadlinePassed|Overloaded|StaleIndex|NoPriceQuorum|NoRiskReplica).*")));
        assertThat(result.status()).as(result.output()).isZero();
        return result.output();
    }

    record Result(int status, String output) {}
}
