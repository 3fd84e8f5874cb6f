package meridian.platform.disk;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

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

    @ParameterizedTest
    @CsvSource({"a, b, true", "a b, c d, true", "a, a, false", "a b, b c, false", "a, '', false", "'', b, false"})
    void aWholeDiskIsACopyIfNoneOfItsVolumesIsLeft(String before, String after, boolean isCopy, @TempDir Path sys)
            throws IOException {
        new OriginalMark(directory, arrayOf(before, sys.resolve("before"))).renew();

        OriginalMark mark = new OriginalMark(directory, arrayOf(after, sys.resolve("after")));

        assertThat(mark.isCopy()).isEqualTo(isCopy);
        mark.renew();
        assertThat(mark.isCopy()).isFalse();
    }

    /** As Linux shows an array of one partition of each of those disks. */
    private Volumes arrayOf(String serials, Path sys) throws IOException {
        Path members = Files.createDirectories(
                sys.resolve(Volumes.numbersOf(directory)).resolve("slaves"));
        for (String serial : serials.split(" ", -1)) {
            Path partition =
                    Files.createDirectories(sys.resolve("disk-" + serial).resolve("part"));
            Files.writeString(partition.resolve("partition"), "1");
            Files.writeString(partition.resolveSibling("wwid"), serial + "\n");
            Files.createSymbolicLink(members.resolve("of-" + serial), partition);
        }
        return new Volumes(sys);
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
