package meridian.harness.fault;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import meridian.harness.watch.Findings;
import meridian.harness.workload.Fault;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class OutsideFaultsTest {
    private static final long SECOND = 1_000_000_000;
    private static final List<Fault> FAULTS = List.of(
            new Fault(50, Fault.Action.ISOLATE, Fault.Target.ZONE, 5.0),
            new Fault(10, Fault.Action.KILL, Fault.Target.RISK, null));

    private final Findings findings = new Findings();

    @TempDir
    Path directory;

    @Test
    void eachFaultGetsItsTimeHoweverTheFileWasSaved() throws IOException {
        assertThat(outcomes("\uFEFF 1010.5 # risk\r\n\r\n1051\r\n"))
                .allMatch(FaultOutcome::landed)
                .extracting(FaultOutcome::beganNanos)
                .containsExactly(1_051 * SECOND, 1_010 * SECOND + SECOND / 2);
        assertThat(findings.counts()).isEmpty();
    }

    @ParameterizedTest
    @CsvSource(delimiter = '|', textBlock = """
            1010           | it has 1 times, and the workload has 2 faults
            1010 1020 1030 | it has 3 times, and the workload has 2 faults
            10 50          | 10 is outside the phases, which ran from 1000.000 to 1100.000
            1010 1050,5    | is not a time in seconds
            """)
    void noFaultLandsUnlessAllAreAccountedFor(String times, String complaint) throws IOException {
        assertThat(outcomes(times.replace(' ', '\n'))).hasSize(2).noneMatch(FaultOutcome::landed);
        assertThat(findings.inWords()).singleElement().asString().contains(complaint);
    }

    private List<FaultOutcome> outcomes(String text) throws IOException {
        Path file = Files.writeString(directory.resolve("faults"), text);
        return new OutsideFaults(file, 1_000 * SECOND, 1_100 * SECOND).outcomes(FAULTS, findings);
    }
}
