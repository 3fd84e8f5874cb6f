package meridian.platform.disk;

import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static java.nio.charset.StandardCharsets.US_ASCII;

import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.FileSystemException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Arrays;
import java.util.Collections;
import java.util.List;
import java.util.Set;

/**
 * Tells a node's directory from a copy of it, such as a backup. A file notes the change time of an empty directory beside it. No
 * copy can keep that time, a directory takes no hard links, and moving its parent leaves it alone. A snapshot of a whole disk keeps it, so that
 * directory also names the {@link Volumes} under it. Only a snapshot that is put back in place is not noticed.
 */
public final class OriginalMark {
    private final Mark lasting;

    /** Vouches for the directory while the lasting mark is being made anew. */
    private final Mark interim;

    public OriginalMark(Path parent) {
        this(parent, Volumes.OF_THIS_MACHINE);
    }

    OriginalMark(Path parent, Volumes volumes) {
        lasting = new Mark(parent.resolve("original"), parent.resolve("original.time"), volumes);
        interim = new Mark(parent.resolve("original-interim"), parent.resolve("original-interim.time"), volumes);
    }

    /** For a directory that a restore has made. */
    public static void markAsCopy(Path parent) throws IOException {
        OriginalMark marks = new OriginalMark(parent);
        marks.interim.delete();
        SharedDisk.replace(marks.lasting.note, new byte[0]);
    }

    public boolean exists() {
        return Files.exists(lasting.note);
    }

    public boolean isCopy() {
        try {
            return exists() && !lasting.holds() && !interim.holds();
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
    }

    /**
     * The time is new with each life, so that the files of an earlier one do not match if they are copied back over these. One of the two
     * marks holds at every moment, so neither a power cut nor a full disk makes the directory look like a copy.
     */
    public void renew() throws IOException {
        if (!interim.holds()) {
            interim.make();
        }
        lasting.make();
        interim.delete();
    }

    private record Mark(Path directory, Path note, Volumes volumes) {
        /** An attribute goes with its directory, so a release that does not know it leaves none that is out of date. */
        private static final String VOLUMES = "user:meridian.volumes";

        boolean holds() throws IOException {
            return Files.exists(note)
                    && Files.exists(directory)
                    && Arrays.equals(Files.readAllBytes(note), changeTime())
                    && !isOnOtherVolumes();
        }

        void make() throws IOException {
            Files.deleteIfExists(directory);
            Files.createDirectory(directory);
            noteVolumes();
            SharedDisk.forceDirectory(directory);
            SharedDisk.replace(note, changeTime());
        }

        void delete() throws IOException {
            Files.deleteIfExists(note);
            if (Files.deleteIfExists(directory)) {
                SharedDisk.forceDirectory(directory.getParent());
            }
        }

        private void noteVolumes() throws IOException {
            byte[] serials = String.join("\n", volumes.under(directory)).getBytes(ISO_8859_1);
            try {
                Files.setAttribute(directory, VOLUMES, serials);
            } catch (FileSystemException noAttributes) {
                // The change time must do on such a file system.
            }
        }

        /** An array may have had some of its disks replaced. */
        private boolean isOnOtherVolumes() throws IOException {
            Set<String> present = volumes.under(directory);
            try {
                List<String> noted = new String((byte[]) Files.getAttribute(directory, VOLUMES), ISO_8859_1)
                        .lines()
                        .toList();
                return !noted.isEmpty() && !present.isEmpty() && Collections.disjoint(noted, present);
            } catch (FileSystemException notNoted) {
                return false;
            }
        }

        private byte[] changeTime() throws IOException {
            return Files.getAttribute(directory, "unix:ctime").toString().getBytes(US_ASCII);
        }
    }
}
