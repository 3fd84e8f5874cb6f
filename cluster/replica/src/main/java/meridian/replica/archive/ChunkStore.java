package meridian.replica.archive;

import static java.nio.file.StandardCopyOption.ATOMIC_MOVE;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.Deque;
import java.util.List;
import java.util.Optional;
import java.util.stream.Stream;
import meridian.platform.disk.SharedDisk;
import meridian.platform.disk.SpareFiles;
import meridian.replica.peer.ArchivedFiles;

/** The certified chunks of one directory, oldest first, within a size. Any thread may look. */
final class ChunkStore implements ArchivedFiles {
    private static final Comparator<Chunk> OLDEST_THEN_LONGEST =
            Comparator.comparingLong(Chunk::afterSequence).thenComparingLong(chunk -> -chunk.throughSequence());
    /** Each new chunk pushes out about one. */
    private static final int MOST_SPARES = 4;

    private final Path directory;
    private final SpareFiles spares;
    private final long maxBytes;
    private volatile List<Chunk> chunks;
    private volatile long expiredThroughSequence;

    ChunkStore(Path directory, long maxBytes) throws IOException {
        this.directory = Files.createDirectories(directory);
        this.spares = new SpareFiles(directory.resolveSibling(directory.getFileName() + "-spare"), MOST_SPARES);
        this.maxBytes = maxBytes;
        deleteUncertified();
        keep(files().stream().flatMap(file -> Chunk.named(file).stream()).toList());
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

    /** The output of every record after this one, through {@link #throughSequence}, is here. */
    long wholeAfterSequence() {
        Chunk gap = newestGap(throughSequence());
        return gap == null ? expiredThroughSequence : gap.throughSequence();
    }

    /** The newest run of records, up to this one, whose output is missing and has not been dropped for age; or null. */
    Chunk newestGap(long throughSequence) {
        List<Chunk> now = chunks;
        long gapEnd = throughSequence;
        long gapStart = expiredThroughSequence;
        for (int index = now.size() - 1; index >= 0; index--) {
            Chunk chunk = now.get(index);
            if (chunk.throughSequence() < gapEnd) {
                gapStart = Math.max(gapStart, chunk.throughSequence());
                break;
            }
            gapEnd = Math.min(gapEnd, chunk.afterSequence());
        }
        return gapStart < gapEnd ? new Chunk(gapStart, gapEnd, 0) : null;
    }

    /** Where to write a chunk. If there was a spare, a file of stale bytes is there already. */
    Path placeFor(Chunk chunk) throws IOException {
        Path file = chunk.uncertifiedPath(directory);
        Optional<Path> spare = spares.take();
        if (spare.isPresent()) {
            spares.place(spare.get(), file);
        }
        return file;
    }

    /** The rename is not forced. If a power cut undoes it, the output is made again by replay, or copied again. */
    synchronized void publish(Path file, Chunk chunk) throws IOException {
        if (chunks.stream().anyMatch(held -> held.covers(chunk))) {
            SharedDisk.delete(file);
            return;
        }
        Files.move(file, chunk.path(directory), ATOMIC_MOVE);
        keep(Stream.concat(chunks.stream(), Stream.of(chunk)).toList());
    }

    /** Snapshotters cut chunks in different places, so copies overlap. A search needs only that none lies within another. */
    private void keep(List<Chunk> candidates) throws IOException {
        Deque<Chunk> kept = new ArrayDeque<>();
        List<Chunk> dropped = new ArrayList<>();
        for (Chunk chunk : candidates.stream().sorted(OLDEST_THEN_LONGEST).toList()) {
            (!kept.isEmpty() && kept.getLast().covers(chunk) ? dropped : kept).add(chunk);
        }
        long bytes = kept.stream().mapToLong(Chunk::bytes).sum();
        while (bytes > maxBytes && kept.size() > 1) {
            Chunk expired = kept.removeFirst();
            bytes -= expired.bytes();
            expiredThroughSequence = Math.max(expiredThroughSequence, expired.throughSequence());
            dropped.add(expired);
        }
        chunks = List.copyOf(kept);
        for (Chunk chunk : dropped) {
            spares.retire(chunk.path(directory));
        }
    }

    @Override
    public long[] newestChunk(long afterSequence, long throughSequence) {
        return chunks.stream()
                .filter(chunk -> chunk.afterSequence() < throughSequence && chunk.throughSequence() > afterSequence)
                .reduce((older, newer) -> newer)
                .map(chunk -> new long[] {chunk.afterSequence(), chunk.throughSequence()})
                .orElse(new long[0]);
    }

    @Override
    public Path chunkFile(long throughSequence) {
        return chunks.stream()
                .filter(held -> held.throughSequence() == throughSequence)
                .findFirst()
                .orElseThrow()
                .path(directory);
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
