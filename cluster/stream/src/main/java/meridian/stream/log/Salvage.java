package meridian.stream.log;

import static java.nio.file.StandardCopyOption.ATOMIC_MOVE;
import static java.nio.file.StandardOpenOption.CREATE;
import static java.nio.file.StandardOpenOption.WRITE;

import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Arrays;
import java.util.OptionalLong;
import meridian.platform.Node;
import meridian.platform.disk.SharedDisk;
import meridian.stream.block.Block;
import meridian.stream.block.Timelines;

/**
 * Saves the sound blocks that lie behind damage in a relay's newest segment, since they may be the only copy of confirmed records.
 *
 * <p>A trader's payload can look like a block. So a run of blocks stays in the stream only if it has the digest that was noted at the
 * last write. Any other is kept aside for an operator. Every method blocks on the disk.
 */
public final class Salvage {
    private static final String ASIDE = "stream-damaged";
    private static final int PAGE_BYTES = 4096;

    private final Node node;
    private final Path note;
    private final Path aside;

    Salvage(Node node) {
        this.node = node;
        note = node.config().directory().resolve("stream-end");
        aside = node.config().directory().resolve(ASIDE);
    }

    /** The last record that is kept aside in a relay's directory and lies within its timelines, or 0. */
    public static long lastUnprovedIn(Path home) throws IOException {
        Path aside = home.resolve(ASIDE);
        if (!Files.isDirectory(aside)) {
            return 0;
        }
        Timelines timelines = TimelinesFile.read(home);
        long last = 0;
        Block block = new Block();
        try (SegmentReader reader = new SegmentReader(aside)) {
            for (long first : Segment.list(aside)) {
                for (long next = Math.max(first, last + 1);
                        reader.read(next, block) == SegmentReader.Result.FOUND && timelines.admits(block);
                        next = last + 1) {
                    last = block.lastSequence();
                }
            }
        }
        return last;
    }

    /** The note is never forced, since an earlier digest proves a run as well. */
    void onWritten(long digest) throws IOException {
        Files.write(note, bytesOf(digest), CREATE, WRITE);
    }

    /**
     * Returns the first number of the run that has become the newest segment, if one has. The damage is then in an older segment,
     * which is fetched again like any other.
     *
     * @param soundBytes how much of the file is known to be sound
     * @param soundSequence the last number in that part
     */
    OptionalLong behind(Path segment, long soundBytes, long soundSequence) throws IOException {
        byte[] noted = Files.exists(note) ? Files.readAllBytes(note) : new byte[0];
        OptionalLong newest = OptionalLong.empty();
        Path partial = segment.resolveSibling("salvage.partial");
        try (FileChannel file = FileChannel.open(segment)) {
            Search search = new Search(file, soundBytes);
            for (Block block = search.nextAfter(soundSequence); block != null; ) {
                long first = block.firstSequence();
                long last;
                long digest;
                boolean proved = false;
                try (FileChannel run = new Segment(first, block.previousDigest()).create(partial)) {
                    do {
                        Segment.writeFully(
                                run, ByteBuffer.wrap(block.buffer().byteArray(), block.offset(), block.length()));
                        last = block.lastSequence();
                        digest = block.digest();
                        proved |= Arrays.equals(noted, bytesOf(digest));
                        block = search.nextAfter(soundSequence);
                    } while (block != null && block.firstSequence() == last + 1 && block.previousDigest() == digest);
                    run.force(false);
                }
                Path home = proved ? segment.getParent() : Files.createDirectories(aside);
                Path kept = Segment.path(home, first);
                Files.move(
                        partial,
                        proved || Files.notExists(kept) ? kept : StreamArchive.freeNameAside(kept),
                        ATOMIC_MOVE);
                SharedDisk.forceDirectory(home);
                SharedDisk.forceDirectory(home.getParent());
                node.admin()
                        .event(
                                "stream_salvaged",
                                first,
                                "records up to " + last + " lay behind damage, and are kept in " + home);
                if (proved) {
                    newest = OptionalLong.of(first);
                }
            }
        }
        return newest;
    }

    private static byte[] bytesOf(long digest) {
        return ByteBuffer.allocate(Long.BYTES).putLong(digest).array();
    }

    /** Looks for a block at every byte, since damage hides where the next one begins. */
    private static final class Search {
        private final FileChannel file;
        private final long fileBytes;
        private final byte[] window = new byte[2 * Block.MAX_BYTES];
        private final Block block = new Block();
        private long windowPosition = -window.length;
        private long position;

        Search(FileChannel file, long position) throws IOException {
            this.file = file;
            this.position = position;
            fileBytes = file.size();
        }

        /** Valid until the next call. Null at the end of the file. */
        Block nextAfter(long sequence) {
            for (; position < fileBytes; position++) {
                if (position - windowPosition > Block.MAX_BYTES) {
                    moveWindow();
                }
                block.wrap(window, (int) (position - windowPosition));
                if (block.firstSequence() > sequence
                        && block.firstSequence() - sequence <= fileBytes
                        && block.isAuthentic()) {
                    position += block.length();
                    return block;
                }
            }
            return null;
        }

        private void moveWindow() {
            windowPosition = position - position % PAGE_BYTES;
            Arrays.fill(window, (byte) 0);
            for (int page = 0; page < window.length && windowPosition + page < fileBytes; page += PAGE_BYTES) {
                try {
                    file.read(ByteBuffer.wrap(window, page, PAGE_BYTES), windowPosition + page);
                } catch (IOException badSector) {
                    // It reads as zeros, in which no block is found.
                }
            }
        }
    }
}
