package meridian.replica.snapshot;

import java.io.BufferedInputStream;
import java.io.DataInputStream;
import java.io.DataOutputStream;
import java.io.IOException;
import java.io.InputStream;
import java.io.OutputStream;
import java.io.UncheckedIOException;
import java.nio.ByteBuffer;
import java.nio.channels.Channels;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.nio.file.StandardOpenOption;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.OptionalLong;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.LongStream;
import java.util.stream.Stream;
import java.util.zip.CRC32C;
import java.util.zip.CheckedOutputStream;
import meridian.core.Core;
import meridian.core.snapshot.FrozenState;
import meridian.platform.Miniature;
import meridian.platform.disk.SharedDisk;
import meridian.platform.disk.SpareFiles;
import meridian.protocol.OutputHandler;
import meridian.replica.lineage.Stamp;
import meridian.replica.lineage.StampedFiles;
import meridian.stream.block.Timelines;

/**
 * A directory of snapshots. A file is the core's own snapshot, a {@link SnapshotTrailer} and a CRC-32C of both. It is a draft until it is
 * known to be whole and certified, and only then takes its real name. Every method blocks.
 */
public final class SnapshotStore implements StampedFiles {
    private static final Pattern NAME = Pattern.compile("(\\d{19})\\.snapshot");
    private static final Pattern UNCERTIFIED = Pattern.compile("(\\d{19})\\.uncertified");
    private static final Pattern SUSPECT = Pattern.compile("(\\d{19})\\.suspect");
    private static final int BUFFER_BYTES = Miniature.size(1 << 20, 1 << 10);
    /** A file is checked every few seconds. A larger buffer would be born old, and stay as garbage. */
    private static final int CHECK_BUFFER_BYTES = Miniature.size(8 << 10, 1 << 10);

    private static final int MOST_SPARES = 2;

    private final Path directory;
    private final AtomicInteger deciding = new AtomicInteger();
    /** Null until a snapshot is written here. A node that only holds copies has no use for spares. */
    private volatile SpareFiles spares;

    public SnapshotStore(Path directory) {
        this.directory = directory;
    }

    /** The numbers of the snapshots held, ascending. */
    public long[] list() {
        return list(NAME);
    }

    /** That of the newest snapshot whose stamp can be read. */
    public Stamp newestStamp() {
        long[] held = list();
        for (int i = held.length - 1; i >= 0; i--) {
            try {
                return SnapshotTrailer.stampOf(file(held[i]));
            } catch (IOException damagedOrRetired) {
                // It is reported and replaced for its checksum.
            }
        }
        return Stamp.EMPTY;
    }

    /** What other replicas are told. Throws while a {@link LastState} may be about to join them. */
    public long[] offered() {
        if (deciding.get() > 0) {
            throw new IllegalStateException("an operator is accepting a state");
        }
        return list();
    }

    void beginDeciding() {
        deciding.incrementAndGet();
    }

    void endDeciding() {
        deciding.decrementAndGet();
    }

    /** The oldest {@link LastState}, which has had the least time to go wrong. */
    OptionalLong uncertified() {
        return LongStream.of(allUncertified()).findFirst();
    }

    /** Ascending. */
    long[] allUncertified() {
        return list(UNCERTIFIED);
    }

    private long[] list(Pattern names) {
        return files().stream()
                .map(file -> names.matcher(file.getFileName().toString()))
                .filter(Matcher::matches)
                .mapToLong(name -> Long.parseLong(name.group(1)))
                .sorted()
                .toArray();
    }

    public Path file(long sequence) {
        return directory.resolve("%019d.snapshot".formatted(sequence));
    }

    /** Restores a core, which recomputes its state hash from the records. */
    public static Core read(Path file, OutputHandler outputs) {
        return load(file, outputs).core();
    }

    public static SavedState load(Path file, OutputHandler outputs) {
        verify(file);
        return unchecked(() -> {
            try (InputStream in = new BufferedInputStream(Files.newInputStream(file), BUFFER_BYTES)) {
                SavedState state = SnapshotTrailer.readAfter(Core.readSnapshot(in, outputs), in);
                if (Files.notExists(file)) {
                    throw new NoSuchFileException(file + " was retired, and may have been written over");
                }
                return state;
            }
        });
    }

    static SavedState load(SnapshotInMemory file, OutputHandler outputs) {
        return unchecked(() -> {
            verify(file.newReader(), file.size(), "the copy");
            InputStream in = new BufferedInputStream(file.newReader(), CHECK_BUFFER_BYTES);
            return SnapshotTrailer.readAfter(Core.readSnapshot(in, outputs), in);
        });
    }

    /** Reads the whole file, and throws if it fails its checksum. */
    public static Stamp checkedStampOf(Path file) {
        verify(file);
        return stampOf(file);
    }

    static Stamp stampOf(Path file) {
        return unchecked(() -> SnapshotTrailer.stampOf(file));
    }

    @Override
    public boolean isEmpty() {
        return states().isEmpty();
    }

    @Override
    public List<Long> moveForeignOnes(Timelines history, Path aside) throws IOException {
        List<Long> moved = new ArrayList<>();
        for (Path file : states()) {
            Stamp stamp;
            try {
                stamp = SnapshotTrailer.stampOf(file);
            } catch (IOException damagedOrRetired) {
                continue; // It fails its checksum too, and is reported and replaced for that.
            }
            if (stamp.isForeignTo(history) && Files.exists(file)) {
                Files.move(
                        file,
                        Files.createDirectories(aside).resolve(file.getFileName()),
                        StandardCopyOption.REPLACE_EXISTING);
                moved.add(stamp.sequence());
            }
        }
        return moved;
    }

    /** Every state that is or may yet be on offer. */
    private List<Path> states() {
        return files().stream()
                .filter(file -> Stream.of(NAME, UNCERTIFIED, SUSPECT)
                        .anyMatch(names ->
                                names.matcher(file.getFileName().toString()).matches()))
                .toList();
    }

    static void verify(Path file) {
        unchecked(() -> {
            try (InputStream in = Files.newInputStream(file)) {
                verify(in, Files.size(file), file.toString());
                return null;
            }
        });
    }

    private static void verify(InputStream in, long bytes, String name) throws IOException {
        CRC32C crc = new CRC32C();
        byte[] buffer = new byte[CHECK_BUFFER_BYTES];
        for (long left = bytes - Integer.BYTES; left > 0; left -= buffer.length) {
            crc.update(buffer, 0, in.readNBytes(buffer, 0, (int) Math.min(left, buffer.length)));
        }
        if (new DataInputStream(in).readInt() != (int) crc.getValue()) {
            throw new IOException(name + " fails its checksum");
        }
    }

    Path newDraft() {
        return unchecked(() -> Files.createTempFile(Files.createDirectories(directory), null, ".draft"));
    }

    Path writeDraft(FrozenState state, Stamp stamp) {
        Path draft = newDraft();
        try (FileChannel channel = openOverSpare(draft)) {
            OutputStream file = SharedDisk.inBursts(Channels.newOutputStream(channel));
            CheckedOutputStream checked = new CheckedOutputStream(file, new CRC32C());
            state.writeSnapshot(checked);
            SnapshotTrailer.write(stamp, checked);
            checked.flush();
            new DataOutputStream(file).writeInt((int) checked.getChecksum().getValue());
            file.flush();
            SharedDisk.shrink(channel, channel.position());
            return draft;
        } catch (IOException | RuntimeException e) {
            delete(draft);
            throw e instanceof IOException io ? new UncheckedIOException(io) : (RuntimeException) e;
        }
    }

    private synchronized FileChannel openOverSpare(Path draft) throws IOException {
        if (spares == null) {
            spares = new SpareFiles(directory.resolveSibling(directory.getFileName() + "-spare"), MOST_SPARES);
        }
        Optional<Path> spare = spares.take();
        if (spare.isPresent()) {
            spares.place(spare.get(), draft);
        }
        return FileChannel.open(draft, StandardOpenOption.WRITE, StandardOpenOption.DSYNC);
    }

    static void append(Path draft, ByteBuffer part) {
        unchecked(() -> {
            SharedDisk.appendInBursts(draft, part);
            return null;
        });
    }

    /** For a file that has been verified. */
    void keep(SnapshotInMemory file, long sequence) {
        Path draft = newDraft();
        try {
            unchecked(() -> {
                try (OutputStream out = SharedDisk.appendInBursts(draft)) {
                    file.writeTo(out);
                    return null;
                }
            });
            publish(draft, sequence);
        } finally {
            delete(draft);
        }
    }

    void publish(Path draft, long sequence) {
        rename(draft, file(sequence));
    }

    /** Gives a draft a name under which it outlives this process, and is offered to nobody. */
    Path keepUncertified(Path draft, long sequence) {
        rename(draft, uncertifiedFile(sequence));
        return uncertifiedFile(sequence);
    }

    void verifyUncertified(long sequence) {
        verify(uncertifiedFile(sequence));
    }

    void publishUncertified(long sequence) {
        publish(uncertifiedFile(sequence), sequence);
    }

    void dropUncertified(long sequence) {
        delete(uncertifiedFile(sequence));
    }

    private Path uncertifiedFile(long sequence) {
        return directory.resolve("%019d.uncertified".formatted(sequence));
    }

    private void rename(Path from, Path to) {
        unchecked(() -> {
            Files.move(from, to, StandardCopyOption.ATOMIC_MOVE);
            try (FileChannel names = FileChannel.open(directory)) {
                names.force(true);
                return null;
            }
        });
    }

    /** Lets go of a snapshot. The next one may be written over it. */
    void retire(long sequence) {
        unchecked(() -> {
            if (spares == null) {
                SharedDisk.delete(file(sequence));
            } else {
                spares.retire(file(sequence));
            }
            return null;
        });
    }

    /** Takes a snapshot that could not be read out of service. */
    void suspect(long sequence) {
        unchecked(() -> Files.move(file(sequence), suspectFile(sequence), StandardCopyOption.ATOMIC_MOVE));
    }

    /** Ascending. */
    long[] suspects() {
        return list(SUSPECT);
    }

    boolean reinstateIfSound(long suspect) {
        try {
            verify(suspectFile(suspect));
        } catch (UncheckedIOException stillUnreadable) {
            return false;
        }
        publish(suspectFile(suspect), suspect);
        return true;
    }

    private Path suspectFile(long sequence) {
        return directory.resolve("%019d.suspect".formatted(sequence));
    }

    void setAsideSuspect(long sequence) {
        setAside(suspectFile(sequence));
    }

    void setAsideUncertified(long sequence) {
        setAside(uncertifiedFile(sequence));
    }

    /** Gives a damaged file up. The latest such is kept for whoever wants to know what the disk did. */
    private void setAside(Path file) {
        unchecked(() -> Files.move(file, directory.resolve("damaged"), StandardCopyOption.REPLACE_EXISTING));
    }

    public void deleteDrafts() {
        files().stream().filter(file -> file.toString().endsWith(".draft")).forEach(SnapshotStore::delete);
    }

    /** For a task of its own, whose failure would halt the node. A draft that stays is deleted at the next start. */
    static void discard(Path draft) {
        try {
            SharedDisk.delete(draft);
        } catch (IOException diskInTrouble) {
            return;
        }
    }

    static void delete(Path file) {
        unchecked(() -> {
            SharedDisk.delete(file);
            return null;
        });
    }

    private List<Path> files() {
        return !Files.isDirectory(directory)
                ? List.of()
                : unchecked(() -> {
                    try (Stream<Path> files = Files.list(directory)) {
                        return files.toList();
                    }
                });
    }

    private static <T> T unchecked(FileWork<T> work) {
        try {
            return work.run();
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
    }

    private interface FileWork<T> {
        T run() throws IOException;
    }
}
