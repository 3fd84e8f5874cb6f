package meridian.stream.relay;

import static java.nio.file.StandardCopyOption.ATOMIC_MOVE;
import static java.nio.file.StandardOpenOption.CREATE_NEW;
import static java.nio.file.StandardOpenOption.READ;
import static java.nio.file.StandardOpenOption.WRITE;

import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.MappedByteBuffer;
import java.nio.channels.FileChannel;
import java.nio.channels.FileChannel.MapMode;
import java.nio.file.DirectoryStream;
import java.nio.file.Files;
import java.nio.file.InvalidPathException;
import java.nio.file.Path;
import java.nio.file.attribute.PosixFilePermissions;
import java.util.Optional;
import java.util.Set;
import meridian.platform.Miniature;
import meridian.protocol.links.Confirmation;
import meridian.stream.log.BlockRing;
import org.agrona.BufferUtil;
import org.agrona.concurrent.UnsafeBuffer;
import org.agrona.concurrent.broadcast.BroadcastBufferDescriptor;

/**
 * The memory that a relay shares with its machine's replicas: the ring of newest blocks, attestations and a heartbeat.
 * It lies on tmpfs where there is one, and {@code live.path} in the relay's directory names it. Each start of the relay
 * makes a new file, fully allocated and never truncated, so that no reader's mapping can fault.
 */
final class LiveFile {
    private static final Path SHARED_MEMORY = Path.of("/dev/shm");
    private static final String PREFIX = "meridian-live-";
    private static final String OWN_PREFIX = PREFIX + ProcessHandle.current().pid() + "-";
    private static final String POINTER = "live.path";
    private static final long FORMAT = 0x3256_494C_524DL; // "MRLIV2"

    private static final int CONFIRMATION = 8;
    private static final int TIMELINE = 16;
    private static final int HEARTBEAT = 64;
    private static final int UPSTREAM_HEAD = 72;
    private static final int ATTESTATIONS = 128;
    private static final int ATTESTATIONS_BYTES =
            Miniature.size(256 << 10, 4 << 10) + BroadcastBufferDescriptor.TRAILER_LENGTH;
    private static final int RING = ATTESTATIONS + ATTESTATIONS_BYTES;

    private final Path path;
    private final MappedByteBuffer memory;
    private final UnsafeBuffer header;
    private final BlockRing ring;

    private LiveFile(Path path, MappedByteBuffer memory) {
        this.path = path;
        this.memory = memory;
        this.header = new UnsafeBuffer(memory, 0, ATTESTATIONS);
        this.ring = new BlockRing(memory.slice(RING, memory.capacity() - RING));
    }

    /** Readers find it only after {@link #publish}. */
    static LiveFile create(Path relayDirectory, int ringBytes) throws IOException {
        Files.createDirectories(relayDirectory);
        Optional<Path> predecessor = leftBehindIn(relayDirectory);
        if (predecessor.isPresent()) {
            LiveFileLock.deleteWith(predecessor.get());
        }
        Files.deleteIfExists(relayDirectory.resolve(POINTER));
        deleteOrphans(relayDirectory);
        try {
            deleteOrphans(SHARED_MEMORY);
        } catch (IOException absent) {
            // Then the file will not go there either.
        }
        return createAnywhere(relayDirectory, RING + ringBytes);
    }

    /** The file of a relay that was killed in this directory. A copy of a directory names the original's, which is not its own. */
    static Optional<Path> leftBehindIn(Path relayDirectory) {
        try {
            return Optional.of(publishedBy(relayDirectory))
                    .filter(file -> String.valueOf(file.getFileName())
                            .matches(PREFIX + "\\d+-" + ownerOf(relayDirectory) + "-\\d+"))
                    .filter(Files::exists)
                    .filter(file -> Files.notExists(LiveFileLock.of(file))
                            || LiveFileLock.deadOwnerOf(file).isPresent());
        } catch (IOException | InvalidPathException none) {
            return Optional.empty();
        }
    }

    /** Whether a relay has ended in this directory without writing out its memory, and that is gone. */
    static boolean wasLostIn(Path relayDirectory) {
        return Files.exists(relayDirectory.resolve(POINTER))
                && leftBehindIn(relayDirectory).isEmpty();
    }

    /** An empty file to take this one's place. */
    LiveFile successor(Path relayDirectory) throws IOException {
        LiveFileLock.deleteWith(path);
        return createAnywhere(relayDirectory, memory.capacity());
    }

    /** Whether a replica that starts now would find it. */
    boolean isPublished(Path relayDirectory) {
        return isPublished(path, relayDirectory);
    }

    private static boolean isPublished(Path path, Path relayDirectory) {
        try {
            return Files.exists(path) && publishedBy(relayDirectory).equals(path.toAbsolutePath());
        } catch (IOException | InvalidPathException lost) {
            return false;
        }
    }

    private static String ownerOf(Path relayDirectory) {
        return Integer.toHexString(relayDirectory.toAbsolutePath().hashCode());
    }

    private static LiveFile createAnywhere(Path relayDirectory, int bytes) throws IOException {
        try {
            return createIn(SHARED_MEMORY, relayDirectory, bytes);
        } catch (IOException absentOrFull) {
            return createIn(relayDirectory, relayDirectory, bytes);
        }
    }

    private static LiveFile createIn(Path directory, Path relayDirectory, int bytes) throws IOException {
        Path path = LiveFileLock.claimName(directory, OWN_PREFIX + ownerOf(relayDirectory) + "-", relayDirectory);
        try (FileChannel file = FileChannel.open(
                path,
                Set.of(CREATE_NEW, READ, WRITE),
                PosixFilePermissions.asFileAttribute(PosixFilePermissions.fromString("rw-------")))) {
            ByteBuffer zeros = ByteBuffer.allocate(64 << 10);
            while (file.position() < bytes) {
                file.write(zeros.clear().limit((int) Math.min(zeros.capacity(), bytes - file.position())));
            }
            LiveFile live =
                    new LiveFile(path, file.map(MapMode.READ_WRITE, 0, bytes).load());
            live.header.putLong(0, FORMAT);
            return live;
        } catch (IOException e) {
            LiveFileLock.deleteWith(path);
            throw e;
        }
    }

    /** A killed relay's file is left for its successor to read. Once its directory no longer names it, any relay tidies it away. */
    private static void deleteOrphans(Path directory) throws IOException {
        try (DirectoryStream<Path> locks =
                Files.newDirectoryStream(directory.toAbsolutePath(), PREFIX + "*" + LiveFileLock.SUFFIX)) {
            for (Path lock : locks) {
                Path file = LiveFileLock.liveFileOf(lock);
                // Another class loader of this process may hold the lock, and a look would release it.
                if (!file.getFileName().toString().startsWith(OWN_PREFIX)
                        && LiveFileLock.deadOwnerOf(file)
                                .filter(owner -> owner.isMounted() && !isPublished(file, owner.directory()))
                                .isPresent()) {
                    LiveFileLock.deleteWith(file);
                }
            }
        }
    }

    void publish(Path relayDirectory) throws IOException {
        Path draft = Files.writeString(
                relayDirectory.resolve(POINTER + ".partial"),
                path.toAbsolutePath().toString());
        Files.move(draft, relayDirectory.resolve(POINTER), ATOMIC_MOVE);
    }

    void withdraw(Path relayDirectory) throws IOException {
        LiveFileLock.deleteWith(path);
        Files.deleteIfExists(relayDirectory.resolve(POINTER));
    }

    /** The file that a relay last published. */
    static Path publishedBy(Path relayDirectory) throws IOException {
        return Path.of(Files.readString(relayDirectory.resolve(POINTER)));
    }

    static LiveFile openForReading(Path path) throws IOException {
        try (FileChannel file = FileChannel.open(path, READ)) {
            MappedByteBuffer memory = file.map(MapMode.READ_ONLY, 0, file.size());
            if (memory.capacity() <= RING || new UnsafeBuffer(memory).getLong(0) != FORMAT) {
                BufferUtil.free(memory);
                throw new IOException(path + " is not a relay's live file in a format that this binary knows");
            }
            return new LiveFile(path, memory);
        }
    }

    Path path() {
        return path;
    }

    BlockRing ring() {
        return ring;
    }

    UnsafeBuffer attestations() {
        return new UnsafeBuffer(memory, ATTESTATIONS, ATTESTATIONS_BYTES);
    }

    void beat(long upstreamHead) {
        header.putLongRelease(UPSTREAM_HEAD, upstreamHead);
        header.putLongRelease(HEARTBEAT, header.getLong(HEARTBEAT) + 1);
    }

    /** Writes only what has changed, since every reader keeps this cache line. */
    void confirm(Confirmation confirmation, long timelineId) {
        if (confirmation != confirmation() || timelineId != timelineId()) {
            header.putLongRelease(TIMELINE, timelineId);
            header.putIntRelease(CONFIRMATION, confirmation.value());
        }
    }

    Confirmation confirmation() {
        return Confirmation.get((short) header.getIntVolatile(CONFIRMATION));
    }

    /** The newest in the relay's file of timelines. */
    long timelineId() {
        return header.getLongVolatile(TIMELINE);
    }

    long heartbeat() {
        return header.getLongVolatile(HEARTBEAT);
    }

    long upstreamHead() {
        return header.getLongVolatile(UPSTREAM_HEAD);
    }

    /** Nothing obtained from this file may be touched afterwards. */
    void unmap() {
        BufferUtil.free(memory);
    }
}
