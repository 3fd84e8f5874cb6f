package meridian.replica.archive;

import static java.nio.file.StandardCopyOption.ATOMIC_MOVE;
import static java.nio.file.StandardCopyOption.REPLACE_EXISTING;

import java.io.IOException;
import java.nio.file.DirectoryStream;
import java.nio.file.Files;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Optional;
import java.util.function.BiConsumer;
import java.util.stream.Stream;
import meridian.platform.disk.SharedDisk;
import meridian.platform.disk.SpareFiles;
import meridian.replica.lineage.StampedFiles;
import meridian.stream.Verdict;
import meridian.stream.block.Timelines;

/** The certified chunks of one directory. Any thread may look. The rest blocks on the disk. */
final class ChunkStore implements StampedFiles {
    /** Each new chunk pushes out about one. */
    private static final int MOST_SPARES = 4;

    private final Path directory;
    private final SpareFiles spares;
    private final GivenUp givenUp;
    private final BiConsumer<Chunk, String> onDamage;
    private final Holdings holdings = new Holdings();
    private final StreamIndex index = new StreamIndex();
    private final ChunkReader reader = new ChunkReader();
    private volatile long replayableAfter;

    /** Found on the disk within others, which may yet turn out to be of another history. */
    private final List<Chunk> overlapped = new ArrayList<>();

    /** The chunks that end before this record were found on the disk, and are not in the index yet. */
    private long unindexedBefore;

    ChunkStore(Path directory, BiConsumer<Chunk, String> onDamage) throws IOException {
        this.directory = Files.createDirectories(directory);
        this.onDamage = onDamage;
        spares = new SpareFiles(directory.resolveSibling(directory.getFileName() + "-spare"), MOST_SPARES);
        List<Chunk> found = new ArrayList<>();
        List<Path> others = new ArrayList<>();
        try (DirectoryStream<Path> files = Files.newDirectoryStream(directory)) {
            files.forEach(file -> Chunk.named(file).ifPresentOrElse(found::add, () -> others.add(file)));
        }
        for (Path file : others) {
            if (file.toString().endsWith(Chunk.UNCERTIFIED_SUFFIX)) {
                Files.delete(file);
            }
        }
        found.sort(Comparator.comparingLong(Chunk::throughSequence).thenComparingLong(Chunk::afterSequence));
        for (Chunk chunk : found) {
            overlapped.addAll(holdings.add(chunk));
        }
        givenUp = new GivenUp(directory, others);
        if (givenUp.through() >= holdings.throughSequence()) {
            givenUp.forget();
        }
        // The mark has no checksum, so nothing is deleted on its word.
        Chunk oldest = holdings.after(0);
        holdings.expireThrough(oldest == null ? 0 : Math.min(givenUp.through(), oldest.afterSequence()));
        unindexedBefore = holdings.throughSequence() + 1;
    }

    Path directory() {
        return directory;
    }

    Holdings holdings() {
        return holdings;
    }

    /** The oldest sound chunk that ends after this record and may hold the stream, or null. */
    Chunk nextThatMayHold(long stream, long afterSequence) {
        return nextThatMayHold(stream, afterSequence, Long.MAX_VALUE);
    }

    /** The same among those that end by a later record. */
    Chunk nextThatMayHold(long stream, long afterSequence, long throughSequence) {
        Chunk chunk = holdings.after(afterSequence);
        while (chunk != null && chunk.throughSequence() <= throughSequence) {
            long absentThrough = index.absentThrough(chunk, stream);
            if (absentThrough == 0) {
                return chunk;
            }
            chunk = holdings.after(absentThrough);
        }
        return null;
    }

    /** The last record whose output is here, or 0. */
    long throughSequence() {
        return holdings.throughSequence();
    }

    /** No replay is to make the output of this record or an earlier one. Until it is known, any may be. */
    void replayableAfter(long sequence) {
        replayableAfter = sequence;
    }

    /** The runs of records, up to this one, whose output is missing although a replay can make it. Oldest first. */
    List<Span> replayableGaps(long through) {
        return holdings.gaps(replayableAfter, through);
    }

    /** The output up to this record is here or has expired, as far as any replay could make it. */
    long completeThrough() {
        long through = throughSequence();
        List<Span> gaps = replayableGaps(through);
        return gaps.isEmpty() ? through : gaps.get(0).afterSequence();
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

    /** The rename is forced, since another chunk or the stream's history may go for it. */
    synchronized void publish(Path file, Chunk chunk) throws IOException {
        if (holdings.covers(chunk)) {
            SharedDisk.delete(file);
            return;
        }
        Files.move(file, chunk.path(directory), ATOMIC_MOVE);
        SharedDisk.forceDirectory(directory);
        retire(holdings.add(chunk));
        addToIndex(chunk);
    }

    /** Reads which streams one more of the chunks that were found has, newest first. False if all are known. */
    synchronized boolean indexNext() throws IOException {
        Chunk chunk = holdings.before(unindexedBefore);
        unindexedBefore = chunk == null ? 0 : chunk.throughSequence();
        if (chunk != null) {
            addToIndex(chunk);
        }
        return chunk != null;
    }

    private void addToIndex(Chunk chunk) throws IOException {
        try {
            index.add(chunk, reader.streamsIn(chunk.path(directory)));
        } catch (ChunkReader.DamagedException | NoSuchFileException damage) {
            markDamaged(chunk, damage.getMessage());
        }
    }

    /**
     * Deletes the oldest chunk if it was made before this second and the store is larger than this, and returns whether it has.
     * The newest always stays, since it says where to resume.
     */
    synchronized boolean expireOldest(long keepFromSecond, long keptBytes) throws IOException {
        Chunk oldest = holdings.after(0);
        if (oldest == null
                || oldest.second() >= keepFromSecond
                || holdings.bytes() <= keptBytes
                || holdings.after(oldest.throughSequence()) == null) {
            return false;
        }
        expireThrough(oldest.throughSequence());
        return true;
    }

    /** Gives up the output through this record, and the hope of copying any of it. */
    synchronized void expireThrough(long sequence) throws IOException {
        retire(holdings.expireThrough(sequence));
        givenUp.note(sequence);
    }

    @Override
    public boolean isEmpty() {
        return throughSequence() == 0;
    }

    /** Their records then count as a gap, or as yet to come. */
    @Override
    public synchronized List<Long> moveForeignOnes(Timelines history, Path aside) throws IOException {
        List<Chunk> foreign = Stream.concat(holdings.all().stream(), overlapped.stream())
                .filter(chunk -> history.judge(chunk.timelineId(), chunk.throughSequence()) == Verdict.OTHER_HISTORY)
                .toList();
        if (!foreign.isEmpty()) {
            moveOut(foreign, aside);
            overlapped.removeAll(foreign);
        }
        for (Chunk chunk : overlapped) {
            retire(holdings.add(chunk));
        }
        overlapped.clear();
        return foreign.stream().map(Chunk::throughSequence).toList();
    }

    private void moveOut(List<Chunk> foreign, Path aside) throws IOException {
        givenUp.forget();
        holdings.disown(foreign);
        index.clear();
        unindexedBefore = Long.MAX_VALUE;
        Path to = Files.createDirectories(aside.resolve(directory.getFileName()));
        for (Chunk chunk : foreign) {
            if (Files.exists(chunk.path(directory))) {
                Files.move(chunk.path(directory), chunk.path(to), REPLACE_EXISTING);
            }
        }
    }

    /** Its records then count as a gap, which {@link ArchiveRefill} or {@link ArchiveReplay} fills. Ignored for a chunk that has gone meanwhile. */
    synchronized void markDamaged(Chunk chunk, String damage) {
        if (holdings.markDamaged(chunk)) {
            onDamage.accept(chunk, chunk.path(directory) + ": " + damage);
        }
    }

    /** A file goes only once it is no longer held, so a search that misses one can tell that from damage. */
    private void retire(List<Chunk> unheld) throws IOException {
        for (Chunk chunk : unheld) {
            spares.retire(chunk.path(directory));
        }
    }

    /** Deletes one file that was waiting to be written over, and returns whether there was one. */
    boolean deleteASpare() throws IOException {
        Optional<Path> spare = spares.take();
        if (spare.isPresent()) {
            SharedDisk.delete(spare.get());
        }
        return spare.isPresent();
    }
}
