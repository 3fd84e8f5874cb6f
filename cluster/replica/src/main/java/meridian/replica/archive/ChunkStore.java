package meridian.replica.archive;

import static java.nio.file.StandardCopyOption.ATOMIC_MOVE;
import static java.nio.file.StandardCopyOption.REPLACE_EXISTING;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import java.util.HashSet;
import java.util.List;
import java.util.Optional;
import java.util.Queue;
import java.util.Set;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.function.BiConsumer;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import meridian.platform.disk.SharedDisk;
import meridian.platform.disk.SpareFiles;
import meridian.replica.peer.ArchivedFiles;

/**
 * The certified chunks of one directory. Whole chunks are kept within a size, by thinning the oldest down to its undelivered
 * messages; {@link UndeliveredOutput} decides how long those stay. Any thread may look. The rest blocks on the disk.
 */
final class ChunkStore implements ArchivedFiles {
    /** Each new chunk pushes out about one. */
    private static final int MOST_SPARES = 4;

    private final Path directory;
    private final SpareFiles spares;
    private final long maxBytes;
    /** For its age, which holds for every archive and for good. */
    private final GivenUp givenUp;
    /** For want of room, which holds only here, and only until there is room again. */
    private final GivenUp crowdedOut;

    private final Engines engines;
    private final Deliveries deliveries;
    private final StreamIndex index = new StreamIndex();
    private final ChunkReader reader = new ChunkReader();
    private final ChunkWriter writer = new ChunkWriter();
    /** Thinned before they were certified, oldest first. */
    private final Queue<Chunk> thinnedEarly = new ConcurrentLinkedQueue<>();

    private volatile BiConsumer<Chunk, String> onDamage = (chunk, damage) -> {};
    private volatile Holdings holdings;
    private volatile long venueSecond;
    private volatile long presentSecond = Chunk.UNDATED;
    private volatile boolean awaitsRoom;
    private volatile boolean shortOfRoom;
    private volatile long replayableAfter;
    private volatile long wholeUncertifiedAfter = Long.MAX_VALUE;

    ChunkStore(Path directory, long maxBytes) throws IOException {
        this.directory = Files.createDirectories(directory);
        this.spares = new SpareFiles(directory.resolveSibling(directory.getFileName() + "-spare"), MOST_SPARES);
        this.maxBytes = maxBytes;
        engines = new Engines(directory.resolveSibling(directory.getFileName() + "-engines"));
        deliveries = new Deliveries(engines);
        givenUp = new GivenUp(directory, ".given-up", files());
        crowdedOut = new GivenUp(directory, ".given-up-for-room", files());
        deleteUncertified();
        List<Chunk> found =
                files().stream().flatMap(file -> Chunk.named(file).stream()).toList();
        for (GivenUp mark : List.of(givenUp, crowdedOut)) {
            if (found.stream().noneMatch(chunk -> chunk.throughSequence() >= mark.through())) {
                mark.forget();
            }
        }
        holdings = new Holdings(found, List.of(), 0);
        retireUnheld(found.stream());
    }

    Path directory() {
        return directory;
    }

    long maxBytes() {
        return maxBytes;
    }

    Holdings holdings() {
        return holdings;
    }

    /** The whole ones. */
    List<Chunk> chunks() {
        return holdings.whole;
    }

    Deliveries deliveries() {
        return deliveries;
    }

    Engines engines() {
        return engines;
    }

    @Override
    public long[] knownEngines(long skipped, int most) {
        return engines.describe(skipped, most);
    }

    StreamIndex index() {
        return index;
    }

    /** The last record whose output is here, or 0. */
    long throughSequence() {
        return holdings.throughSequence;
    }

    /** No replay is to make the output of this record or an earlier one. Until it is known, any may be. */
    void replayableAfter(long sequence) {
        replayableAfter = sequence;
    }

    /** The runs of records, up to this one, whose output is missing although a replay can make it. Oldest first. */
    List<Chunk> replayableGaps(Holdings held, long through) {
        return held.gaps(Math.max(replayableAfter, unwantedThrough()), through);
    }

    @Override
    public long givenUpThrough() {
        return givenUp.through();
    }

    /** No output up to this record is to be made again just now. */
    long unwantedThrough() {
        return Math.max(givenUp.through(), crowdedOut.through());
    }

    boolean hasDroppedForRoom() {
        return crowdedOut.through() > 0;
    }

    /** What was dropped for want of room is a gap from now on, and so is copied back or made again. */
    synchronized void onRoomAgain() throws IOException {
        replayableAfter = 0;
        crowdedOut.forget();
        hold(holdings.sound(), holdings.damaged.stream(), Math.min(holdings.expiredThrough, givenUp.through()));
    }

    @Override
    public long needsHistoryAfter() {
        Holdings held = holdings;
        List<Chunk> gaps = replayableGaps(held, held.throughSequence);
        return gaps.isEmpty() ? held.throughSequence : gaps.get(0).afterSequence();
    }

    /** 0 until it is known. */
    long venueSecond() {
        return venueSecond;
    }

    void venueSecond(long second, boolean current) {
        venueSecond = second;
        presentSecond = current ? second : Chunk.UNDATED;
    }

    void saveEngines() throws IOException {
        long present = presentSecond;
        engines.save(present == Chunk.UNDATED ? venueSecond : present, present != Chunk.UNDATED);
    }

    /** Thins one undated chunk again, which begins its day. False if there is none, or the core is still behind. */
    boolean dateOne() throws IOException {
        Optional<Chunk> undated = holdings.thinned.stream()
                .filter(chunk -> chunk.thinnedAtSecond() == Chunk.UNDATED)
                .findFirst();
        if (undated.isEmpty() || presentSecond == Chunk.UNDATED) {
            return false;
        }
        thin(undated.get());
        return true;
    }

    /** Whether the disk has no room for more uncertified output. */
    boolean awaitsRoom() {
        return awaitsRoom;
    }

    void awaitsRoom(boolean awaits) {
        awaitsRoom = awaits;
    }

    void shortOfRoom(boolean isShort) {
        shortOfRoom = isShort;
    }

    /** Where the oldest whole chunk that is not yet certified begins, or the largest number. */
    void wholeUncertifiedAfter(long sequence) {
        wholeUncertifiedAfter = sequence;
    }

    boolean hasWholeUncertified() {
        return wholeUncertifiedAfter != Long.MAX_VALUE;
    }

    /** Whether a replay has written output that is older than the archive's end. */
    boolean isFillingAGap() {
        return wholeUncertifiedAfter < throughSequence();
    }

    /** The room for whole chunks that are not yet certified. On a full disk those of a gap have none, since newer output would pay for it. */
    long roomForUncertified() {
        return shortOfRoom && isFillingAGap() ? 0 : maxBytes;
    }

    /** Whether a replay is making output that is older than this chunk's. */
    synchronized boolean hasUncertifiedBefore(Chunk held) {
        long after = thinnedEarly.isEmpty()
                ? wholeUncertifiedAfter
                : thinnedEarly.element().afterSequence();
        return after < held.afterSequence();
    }

    void onDamage(BiConsumer<Chunk, String> listener) {
        onDamage = listener;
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

    /** Makes room for it too, though with no more work than a few chunks take, since the next may be waiting. */
    synchronized void publish(Path file, Chunk chunk) throws IOException {
        if ((chunk.isWhole() ? holdings.whole : holdings.thinned).stream().anyMatch(held -> held.covers(chunk))) {
            SharedDisk.delete(file);
            return;
        }
        install(file, chunk, null);
        for (int thinned = 0; thinned < MOST_SPARES && isTooLarge(); thinned++) {
            thinOldest();
        }
    }

    /** For the oldest uncertified chunk, once those are too many. What is left of it waits for {@link #publishThinnedThrough}. */
    synchronized void thinUncertified(Chunk whole) throws IOException {
        Path file = whole.uncertifiedPath(directory);
        Chunk thinned = new Chunk(whole.afterSequence(), whole.throughSequence(), 0, venueSecond);
        long bytes = copyOwed(file, thinned.uncertifiedPath(directory));
        thinnedEarly.add(thinned.withBytes(bytes));
        SharedDisk.delete(file);
    }

    /** Their age counts from now, since nobody could be sent them before. */
    synchronized void publishThinnedThrough(long certified) throws IOException {
        while (!thinnedEarly.isEmpty() && thinnedEarly.element().throughSequence() <= certified) {
            Chunk chunk = thinnedEarly.remove();
            publish(
                    chunk.uncertifiedPath(directory),
                    new Chunk(chunk.afterSequence(), chunk.throughSequence(), chunk.bytes(), presentSecond));
        }
    }

    boolean owesUncertified() {
        return thinnedEarly.stream().anyMatch(chunk -> !chunk.isEmpty());
    }

    /** Gives up the oldest chunk that was thinned before it was certified, and returns it; or null if there is none. */
    synchronized Chunk dropUncertified() throws IOException {
        Chunk oldest = thinnedEarly.poll();
        if (oldest != null) {
            SharedDisk.delete(oldest.uncertifiedPath(directory));
            crowdedOut.note(oldest.throughSequence());
        }
        return oldest;
    }

    boolean isTooLarge() {
        return holdings.wholeBytes > maxBytes && holdings.whole.size() > 1;
    }

    /** False if only the newest is left, which always stays whole. */
    synchronized boolean thinOldest() throws IOException {
        if (holdings.whole.size() < 2) {
            return false;
        }
        thin(holdings.whole.get(0));
        return true;
    }

    /** Puts a chunk with only its undelivered messages in its place, unless it has gone meanwhile. */
    synchronized void thin(Chunk chunk) throws IOException {
        if (holdings.sound().noneMatch(chunk::equals)) {
            return;
        }
        Path draft = directory.resolve("thinned.draft");
        Files.deleteIfExists(draft);
        long bytes;
        try {
            bytes = copyOwed(chunk.path(directory), draft);
        } catch (ChunkReader.DamagedException | NoSuchFileException damage) {
            markDamaged(chunk, damage.getMessage());
            return;
        }
        long second = chunk.thinnedAtSecond() == Chunk.UNDATED ? presentSecond : chunk.thinnedAtSecond();
        Chunk left = new Chunk(chunk.afterSequence(), chunk.throughSequence(), bytes, second);
        install(draft, chunk.isWhole() ? thinnedFrom(left) : left, chunk);
    }

    private long copyOwed(Path from, Path to) throws IOException {
        return writer.write(to, reader.stampOf(from), pages -> reader.copy(from, deliveries::isOwed, pages));
    }

    /** For a chunk of another history. Its records then count as a gap, or as yet to come. */
    synchronized void moveOut(Chunk chunk, Path to) throws IOException {
        Path file = chunk.path(directory);
        givenUp.forget();
        crowdedOut.forget();
        Files.move(file, to.resolve(file.getFileName()), REPLACE_EXISTING);
        index.remove(chunk);
        holdings = new Holdings(
                holdings.sound().filter(held -> !held.equals(chunk)).toList(),
                holdings.damaged,
                holdings.expiredThrough);
    }

    /** It takes over the records of an empty chunk before it, so that those do not pile up. */
    private Chunk thinnedFrom(Chunk whole) {
        List<Chunk> thinned = holdings.thinned;
        Chunk last = thinned.isEmpty() ? null : thinned.get(thinned.size() - 1);
        boolean joins = last != null
                && last.isEmpty()
                && last.afterSequence() <= whole.afterSequence()
                && last.throughSequence() >= whole.afterSequence();
        return new Chunk(
                joins ? last.afterSequence() : whole.afterSequence(),
                whole.throughSequence(),
                whole.bytes(),
                joins && whole.isEmpty() ? last.thinnedAtSecond() : presentSecond);
    }

    /** Gives up this thinned chunk, and the hope of copying anything older. */
    synchronized void expire(Chunk chunk) throws IOException {
        drop(chunk, givenUp);
    }

    /** The same until {@link #onRoomAgain}. */
    synchronized void crowdOut(Chunk chunk) throws IOException {
        drop(chunk, crowdedOut);
    }

    private void drop(Chunk chunk, GivenUp mark) throws IOException {
        hold(
                holdings.sound().filter(held -> !held.equals(chunk)),
                holdings.damaged.stream(),
                Math.max(holdings.expiredThrough, chunk.throughSequence()));
        mark.note(chunk.throughSequence());
    }

    /** Its records then count as a gap, which {@link ArchiveRefill} or {@link ArchiveReplay} fills. Ignored for a chunk that has gone meanwhile. */
    synchronized void markDamaged(Chunk chunk, String damage) throws IOException {
        if (holdings.sound().anyMatch(chunk::equals)) {
            onDamage.accept(chunk, damage);
            hold(
                    holdings.sound().filter(held -> !held.equals(chunk)),
                    Stream.concat(holdings.damaged.stream(), Stream.of(chunk)),
                    holdings.expiredThrough);
        }
    }

    /** The rename is forced, since another chunk or the stream's history may go for it. */
    private void install(Path file, Chunk chunk, Chunk replaced) throws IOException {
        Path path = chunk.path(directory);
        Files.move(file, path, ATOMIC_MOVE);
        SharedDisk.forceDirectory(directory);
        hold(
                Stream.concat(holdings.sound().filter(held -> !held.equals(replaced)), Stream.of(chunk)),
                holdings.damaged.stream().filter(held -> !held.path(directory).equals(path)),
                holdings.expiredThrough);
        try {
            index.add(chunk, reader.streamsIn(path));
        } catch (ChunkReader.DamagedException damage) {
            markDamaged(chunk, damage.getMessage());
        } catch (NoSuchFileException coveredByAnother) {
            // It has been retired already.
        }
    }

    /** A file goes only after the list that names it, so a search that misses one can tell that its list is old. */
    private void hold(Stream<Chunk> sound, Stream<Chunk> damaged, long expiredThrough) throws IOException {
        List<Chunk> offered = sound.toList();
        Holdings before = holdings;
        holdings = new Holdings(offered, damaged.toList(), expiredThrough);
        retireUnheld(Stream.concat(before.all(), offered.stream()));
    }

    private void retireUnheld(Stream<Chunk> candidates) throws IOException {
        Set<Chunk> held = holdings.all().collect(Collectors.toCollection(HashSet::new));
        for (Chunk chunk : candidates.filter(each -> !held.contains(each)).toList()) {
            index.remove(chunk);
            if (holdings.all().anyMatch(other -> other.withBytes(chunk.bytes()).equals(chunk))) {
                continue; // The name is now its successor's.
            }
            if (chunk.isWhole()) {
                spares.retire(chunk.path(directory));
            } else {
                SharedDisk.delete(chunk.path(directory));
            }
        }
    }

    @Override
    public long[] newestChunk(long afterSequence, long throughSequence) {
        return holdings.sound()
                .filter(chunk -> chunk.afterSequence() < throughSequence && chunk.throughSequence() > afterSequence)
                .reduce((older, newer) -> newer.throughSequence() >= older.throughSequence() ? newer : older)
                .map(chunk -> new long[] {
                    chunk.afterSequence(), chunk.throughSequence(), chunk.bytes(), chunk.thinnedAtSecond()
                })
                .orElse(new long[0]);
    }

    @Override
    public Path chunkFile(long id) {
        return holdings.sound()
                .filter(held -> held.id() == id)
                .findFirst()
                .orElseThrow()
                .path(directory);
    }

    synchronized void deleteUncertified() throws IOException {
        thinnedEarly.clear();
        wholeUncertifiedAfter = Long.MAX_VALUE;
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
