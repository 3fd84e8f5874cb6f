package meridian.platform.disk;

import static java.nio.charset.StandardCharsets.US_ASCII;

import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Arrays;

/**
 * Tells a node's directory from a copy of it, such as a backup. A file notes the change time of an empty directory beside it. No
 * copy can keep that time, a directory takes no hard links, and moving its parent leaves it alone. A snapshot of a whole disk keeps it.
 */
public final class OriginalMark {
    private final Path directory;
    private final Path note;

    public OriginalMark(Path parent) {
        directory = parent.resolve("original");
        note = parent.resolve("original.time");
    }

    /** For a directory that a restore has made. */
    public static void markAsCopy(Path parent) throws IOException {
        SharedDisk.replace(new OriginalMark(parent).note, new byte[0]);
    }

    public boolean exists() {
        return Files.exists(note);
    }

    public boolean isCopy() {
        try {
            return Files.exists(note)
                    && !(Files.exists(directory) && Arrays.equals(Files.readAllBytes(note), changeTime()));
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
    }

    /** The time is new with each life, so that the files of an earlier one do not match if they are copied back over these. */
    public void renew() throws IOException {
        Files.deleteIfExists(directory);
        Files.createDirectory(directory);
        SharedDisk.replace(note, changeTime());
    }

    private byte[] changeTime() throws IOException {
        return Files.getAttribute(directory, "unix:ctime").toString().getBytes(US_ASCII);
    }
}
