package meridian.platform.disk;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import meridian.platform.config.ClusterId;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class DataFormatTest {
    @ParameterizedTest
    @ValueSource(ints = {0, 2})
    void aMarkerOfZerosIsDamageAndTheFilesBesideItAreKeptButNotRead(int bytes, @TempDir Path directory)
            throws IOException {
        Files.write(directory.resolve("format"), new byte[bytes]);
        Files.writeString(directory.resolve("checkpoint"), "of some release");

        DataFormat.check(directory);
        assertThat(DataFormat.isDamaged(directory)).isTrue();
        Path aside = DataFormat.setAside(directory, 17);

        assertThat(directory.toFile().list()).containsExactlyInAnyOrder("format", "damaged-17");
        assertThat(aside.resolve("checkpoint")).hasContent("of some release");
        assertThat(DataFormat.isDamaged(directory)).isFalse();
        DataFormat.check(directory);
    }

    /** Each is one bit away from the present format. */
    @ParameterizedTest
    @ValueSource(strings = {"3", "5", "6"})
    void anEarlierFormatBesideAClustersIdIsDamage(String format, @TempDir Path directory) throws IOException {
        Files.writeString(directory.resolve("format"), format + "\n");
        assertThat(DataFormat.isDamaged(directory)).isFalse();

        ClusterId.claim(directory, 99);

        DataFormat.check(directory);
        assertThat(DataFormat.isDamaged(directory)).isTrue();
    }
}
