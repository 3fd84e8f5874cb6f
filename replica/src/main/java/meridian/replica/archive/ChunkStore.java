package meridian.replica.archive;

import static java.nio.file.StandardCopyOption.ATOMIC_MOVE;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.Stream;
import meridian.platform.disk.SharedDisk;

/** The certified chunks of one directory, oldest first, within a size. One thread changes it; any may look. */
final class ChunkStore {
    private final Path directory;
    private final long maxBytes;
    private volatile List<Chunk> chunks;

    ChunkStore(Path directory, long maxBytes) throws IOException {
        this.directory = Files.createDirectories(directory);
        this.maxBytes = maxBytes;
        deleteUncertified();
        chunks = files().stream().flatMap(file -> Chunk.named(file).stream()).toList();
    }

    Path directory() {
        return directory;
    }

    long maxBytes() {
        return maxBytes;
    }

    List<Chunk> chunks() {
        return chunks;
    }

    /** The last record whose output is here, or 0. */
    long throughSequence() {
        List<Chunk> now = chunks;
        return now.isEmpty() ? 0 : now.get(now.size() - 1).throughSequence();
    }

    long bytes() {
        return chunks.stream().mapToLong(Chunk::bytes).sum();
    }

    /** The rename is not forced. If a power cut undoes it, the output is made again by replay. */
    void publish(Chunk chunk) throws IOException {
        Files.move(chunk.uncertifiedPath(directory), chunk.path(directory), ATOMIC_MOVE);
        long bytes = bytes() + chunk.bytes();
        List<Chunk> all = new ArrayList<>(chunks);
        all.add(chunk);
        int expired = 0;
        while (bytes > maxBytes && expired < all.size() - 1) {
            bytes -= all.get(expired++).bytes();
        }
        chunks = List.copyOf(all.subList(expired, all.size()));
        for (Chunk old : all.subList(0, expired)) {
            SharedDisk.delete(old.path(directory));
        }
    }

    void deleteUncertified() throws IOException {
        for (Path file : files()) {
            if (file.toString().endsWith(Chunk.UNCERTIFIED_SUFFIX)) {
                Files.delete(file);
            }
        }
    }

    private List<Path> files() throws IOException {
        try (Stream<Path> files = Files.list(directory)) {
            return files.sorted().toList();
        }
    }
}
