package meridian.operator.warmup;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.junit.jupiter.api.Assumptions.assumeTrue;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.concurrent.CancellationException;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

@Tag("slow")
class SequencerWarmUpTest {
    private static final SequencerWarmUp.Plan PLAN =
            new SequencerWarmUp.Plan(2, Duration.ofSeconds(1), Duration.ofMillis(5));

    @TempDir
    Path owner;

    @BeforeEach
    void needsFilesInMemory() {
        assumeTrue(ScratchGroup.hasRoom());
    }

    @Test
    void aSuccessorSequencesRequestsAndNothingIsLeftBehind() throws IOException {
        long records = new SequencerWarmUp(false, () -> false).run(owner, PLAN);

        assertThat(records).as("more than ticks and logins").isGreaterThan(100);
        assertThat(owner).isEmptyDirectory();
        assertNothingRemains();
    }

    @Test
    void itStopsWhenToldAndClearsUpAfterAKilledProcessToo() throws IOException {
        Files.createDirectories(ScratchGroup.directoryOf(owner).resolve("left-behind"));

        assertThatThrownBy(() -> new SequencerWarmUp(false, () -> true).run(owner, PLAN))
                .isInstanceOf(CancellationException.class);

        assertNothingRemains();
    }

    private void assertNothingRemains() {
        assertThat(ScratchGroup.directoryOf(owner)).doesNotExist();
        assertThat(Thread.getAllStackTraces().keySet())
                .noneMatch(thread -> thread.getName().matches("scratch-.*/(consensus|stream|submitters)"));
    }
}
