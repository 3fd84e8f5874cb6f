package meridian.harness.workload;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.MethodSource;

class WorkloadFileTest {
    private static final Path WORKLOADS = Path.of("../..", "workloads");

    static Stream<Path> shipped() throws IOException {
        return Files.list(WORKLOADS);
    }

    @ParameterizedTest
    @MethodSource("shipped")
    void everyShippedWorkloadSurvivesBeingWrittenOutAgain(Path file) throws IOException {
        Workload workload = WorkloadFile.parse(Files.readString(file));

        assertThat(WorkloadFile.parse(WorkloadFile.format(workload))).isEqualTo(workload);
    }

    @Test
    void readsPhasesAndFaults() throws IOException {
        Workload spot = WorkloadFile.parse(spot());

        assertThat(spot.phases()).extracting(Phase::measured).containsExactly(false, true);
        assertThat(spot.phases().get(1).mix().massCancel()).isEqualTo(0.001);
        assertThat(spot.phases().get(1).reconnectsPerS()).isEqualTo(10);
        assertThat(spot.faults()).containsExactly(new Fault(20, Fault.Action.KILL, Fault.Target.LEADER, 3.0));
    }

    @ParameterizedTest
    @CsvSource(delimiter = '|', textBlock = """
            # written           | changed to          | complaint
            book_levels = 200   | book_levels = 200\\nlevels = 1 | levels: unknown key
            mass_cancel         | mass_cancels        | phase, number 1, mix, mass_cancels: unknown key
            for_s               | for_seconds         | fault, number 1, for_seconds: unknown key
            sessions = 2000     | sessions = 0        | sessions must be from 1
            sessions = 2000     | sessions = 2.500    | sessions = 2.500 is ambiguous; if the point groups thousands, write 2_500
            sessions = 2000     | sessions = 2.000    | write 2_000
            sessions = 2000     | sessions = 2.5      | sessions = 2.5 is not a whole number
            sweep_levels = 2    | rate = 300.000      | rate = 300.000 is ambiguous
            "kill"              | "explode"           | fault, number 1, action
            "kill"              | "roll"              | roll cannot have the target leader
            "poisson"           | "bursts"            | bursts need burst_period_ms
            """)
    void saysWhatIsWrongAndWhere(String written, String changed, String complaint) throws IOException {
        String toml = spot().replace(written, changed.replace("\\n", "\n"));

        assertThatThrownBy(() -> WorkloadFile.parse(toml))
                .isInstanceOf(WorkloadException.class)
                .hasMessageContaining(complaint);
    }

    @ParameterizedTest
    @CsvSource(delimiter = '|', textBlock = """
            # written                  | changed to                    | complaint
            close = 0.01               | stop = -0.01                  | mix: mix needs a share above 0, and none below
            close = 0.01               | quote = -0.01                 | mix needs a share above 0, and none below
            makers = 200               | makers = 0                    | maker_share needs makers
            makers = 200               | makers = 120000               | makers must be from 0 to one less than sessions
            accounts = 990000          | accounts = 120000             | offline_positions must be from 0 to 0
            perpetual_share = 0.6      | perpetual_share = 0           | they need perpetuals
            leveraged_share = 0.4      | leveraged_share = 40          | leveraged_share must be from 0 to 1
            resting_share = 0.6        | resting_share = nan           | resting_share must be from 0 to 1
            max_shed_between_faults = 0 | max_shed = 0.01              | pass: max_shed must be a whole number of requests
            max_p99_ms = 25            | max_p99_ms = -1               | max_p99_ms must be a number of milliseconds
            max_p99_ms                 | max_p99                       | pass, max_p99: unknown key
            "isolate"                  | "corrupt_state"               | corrupt_state cannot have the target zone
            """)
    void saysWhatIsWrongWithMakersPositionsAndMarks(String written, String changed, String complaint)
            throws IOException {
        String toml = Files.readString(WORKLOADS.resolve("target.toml")).replace(written, changed);

        assertThatThrownBy(() -> WorkloadFile.parse(toml))
                .isInstanceOf(WorkloadException.class)
                .hasMessageContaining(complaint);
    }

    @ParameterizedTest
    @CsvSource({"2_000", "2000.0", "2e3", "2.000e3", "2000 # 2.000 sessions = 2.000"})
    void aCountIsReadByItsValue(String typed) throws IOException {
        assertThat(WorkloadFile.parse(spot().replace("sessions = 2000", "sessions = " + typed)))
                .isEqualTo(WorkloadFile.parse(spot()));
    }

    private static String spot() throws IOException {
        return Files.readString(WORKLOADS.resolve("spot.toml"));
    }
}
