package meridian.platform.disk;

import java.io.IOException;
import java.nio.file.FileSystemException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.attribute.PosixFilePermissions;
import org.slf4j.LoggerFactory;

/** History holds every account's orders and the hash of every password, which the machine's other users must not read. */
public final class OwnerOnly {
    private OwnerOnly() {}

    /** Creates it, or closes one that is there. */
    public static void directory(Path directory) throws IOException {
        Files.createDirectories(directory);
        try {
            Files.setPosixFilePermissions(directory, PosixFilePermissions.fromString("rwx------"));
        } catch (FileSystemException readOnlyOrAnothers) {
            // Most replicas can serve without a disk.
            LoggerFactory.getLogger(OwnerOnly.class)
                    .warn("cannot keep other users out of {}", readOnlyOrAnothers.getMessage());
        }
    }

    /** Creates it empty, unless it is there. */
    public static void file(Path file) throws IOException {
        if (Files.notExists(file)) {
            Files.createFile(file, PosixFilePermissions.asFileAttribute(PosixFilePermissions.fromString("rw-------")));
        }
    }
}
