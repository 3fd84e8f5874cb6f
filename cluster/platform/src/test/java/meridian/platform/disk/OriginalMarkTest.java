package meridian.platform.disk;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class OriginalMarkTest {
    @TempDir
    private Path directory;

    @Test
    void aRenewalThatIsCutShortDoesNotMakeTheDirectoryACopy() throws IOException {
        OriginalMark mark = new OriginalMark(directory);
        mark.renew();
        Files.writeString(directory.resolve("original.time"), "of the directory that a renewal deletes");
        Path obstacle = Files.createDirectory(directory.resolve("original.time.new"));

        for (int start = 0; start < 2; start++) {
            assertThatThrownBy(mark::renew).isInstanceOf(IOException.class);
            assertThat(mark.isCopy()).isFalse();
        }

        Files.delete(obstacle);
        mark.renew();
        assertThat(mark.isCopy()).isFalse();
        assertThat(directory.toFile().list()).containsExactlyInAnyOrder("original", "original.time");
    }

    @Test
    void aRestoreMarksACopyWhateverARenewalHasLeft() throws IOException {
        OriginalMark mark = new OriginalMark(directory);
        Path obstacle = Files.createDirectory(directory.resolve("original.time.new"));
        assertThatThrownBy(mark::renew).isInstanceOf(IOException.class);
        Files.delete(obstacle);

        OriginalMark.markAsCopy(directory);

        assertThat(mark.isCopy()).isTrue();
    }
}
