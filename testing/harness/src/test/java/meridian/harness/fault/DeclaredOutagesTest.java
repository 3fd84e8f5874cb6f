package meridian.harness.fault;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.io.IOException;
import java.nio.charset.Charset;
import java.nio.file.Files;
import java.nio.file.Path;
import meridian.reference.check.Evidence.Outage;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class DeclaredOutagesTest {
    private static final long MILLISECOND = 1_000_000;

    @TempDir
    Path directory;

    @Test
    void theTimesAreTheSameHoweverTheFileWasSaved() throws IOException {
        DeclaredOutages outages = saved("\uFEFF# Zürich\r\n 1\t2.500 #power\r\n\r\n3\u00A04 risk-1 \r\n");

        assertThat(outages.read()).containsExactly(new Outage(1_000 * MILLISECOND, 2_500 * MILLISECOND));
        assertThat(outages.absences())
                .containsExactly(new Absence("risk-1", new Outage(3_000 * MILLISECOND, 4_000 * MILLISECOND)));
    }

    @ParameterizedTest
    @CsvSource(delimiter = '|', textBlock = """
            1800000000000 1800000002000 | is not a time in seconds
            1800000000,5 1800000002     | is not a time in seconds
            1800000000 5                | it ends before it begins
            1800000000                  | it needs two times
            """)
    void aLineThatMakesNoSenseIsNamed(String line, String cause) throws IOException {
        DeclaredOutages outages = saved(line);

        assertThatThrownBy(() -> {
                    outages.read();
                    outages.absences();
                })
                .hasMessageContainingAll(line, cause);
    }

    @Test
    void anotherEncodingIsNamed() throws IOException {
        Path file = Files.writeString(directory.resolve("outages"), "1 2 # Zürich", Charset.forName("windows-1252"));

        assertThatThrownBy(new DeclaredOutages(file)::read).hasMessageContaining("is not in UTF-8");
    }

    private DeclaredOutages saved(String text) throws IOException {
        return new DeclaredOutages(Files.writeString(directory.resolve("outages"), text));
    }
}
