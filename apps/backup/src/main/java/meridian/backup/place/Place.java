package meridian.backup.place;

import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import meridian.backup.BackupException;

/**
 * Where a backup lies. An object is there whole or not at all, and is durable once it has been written. Reading one that is not there
 * throws {@link java.nio.file.NoSuchFileException}. Every method blocks, and any thread may call.
 */
public interface Place extends AutoCloseable {
    /** @param environment has the keys, the region and the endpoint of an object store */
    static Place named(String name, Map<String, String> environment) {
        if (name.startsWith(S3Place.SCHEME)) {
            return new S3Place(name, environment);
        } else if (name.isBlank() || name.matches("(?s)\\s*\\w+:/.*")) {
            throw new BackupException("'" + name + "' is neither a directory nor s3://BUCKET/PREFIX");
        }
        return new DirectoryPlace(Path.of(name).toAbsolutePath().normalize());
    }

    /** The names of a folder's objects, without the folder's own, sorted. */
    List<String> list(String folder) throws IOException;

    boolean has(String name) throws IOException;

    byte[] read(String name) throws IOException;

    /** Replaces the file. */
    void download(String name, Path file) throws IOException;

    void write(String name, byte[] bytes) throws IOException;

    void upload(String name, Path file) throws IOException;

    @Override
    void close();
}
