package meridian.harness.load;

import static java.nio.charset.StandardCharsets.US_ASCII;
import static java.util.concurrent.TimeUnit.SECONDS;
import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.lang.reflect.Field;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.stream.Stream;
import meridian.operator.Main;
import meridian.operator.local.Distribution;
import meridian.operator.local.Jvm;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A benchmark and the processes that it starts must agree about the time, or the load looks late (L18). */
@Tag("slow")
class RunClockTest {
    private static final long STEP_NANOS = SECONDS.toNanos(3_600);
    private static final long SLACK_NANOS = SECONDS.toNanos(1);

    @AfterEach
    void setTheClockRight() {
        RunClock.setByWallClock();
    }

    @ParameterizedTest
    @ValueSource(strings = {"bench ../../workloads/spot.toml", "chaos --seed 1"})
    void aStepOfTheWallClockBeforeARunDoesNotMatter(String command, @TempDir Path directory) throws Exception {
        stepTheWallClockForward();

        beginARun(command, directory);

        expectToAgree(Jvm.process(Distribution.current(), List.of(), TellsTheTime.class, List.of()));
    }

    @Test
    void norDoesOneWhileItStartsItsProcesses(@TempDir Path directory) throws Exception {
        beginARun("chaos --seed 1", directory);

        stepTheWallClockForward();

        expectToAgree(LoadGenerator.process(List.of(), TellsTheTime.class, List.of()));
    }

    /** It sets the clock and then cannot make its directory, so no cluster is started. */
    private static void beginARun(String command, Path directory) throws IOException {
        Path inTheWay = Files.createFile(directory.resolve("data"));
        Main.commandLine()
                .execute(Stream.concat(Stream.of(command.split(" ")), Stream.of("--data", inTheWay.toString()))
                        .toArray(String[]::new));
    }

    /** A test may not set the machine's clock. To have read it before a step forward is to be that far behind it. */
    private static void stepTheWallClockForward() throws ReflectiveOperationException {
        Field offset = RunClock.class.getDeclaredField("offsetNanos");
        offset.setAccessible(true);
        offset.setLong(null, offset.getLong(null) - STEP_NANOS);
    }

    private static void expectToAgree(ProcessBuilder newProcess) throws IOException, InterruptedException {
        long beforeNanos = RunClock.now();
        Process other = newProcess.start();
        String told = new String(other.getInputStream().readAllBytes(), US_ASCII).strip();
        other.waitFor();

        assertThat(Long.parseLong(told)).isBetween(beforeNanos - SLACK_NANOS, RunClock.now() + SLACK_NANOS);
    }

    static final class TellsTheTime {
        public static void main(String[] arguments) {
            System.out.println(RunClock.now());
        }
    }
}
