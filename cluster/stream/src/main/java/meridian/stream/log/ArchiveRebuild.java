package meridian.stream.log;

import static java.nio.file.StandardCopyOption.ATOMIC_MOVE;

import java.io.File;
import java.io.IOException;
import java.io.InputStream;
import java.io.OutputStream;
import java.nio.ByteBuffer;
import java.nio.channels.FileChannel;
import java.nio.file.FileSystemException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Optional;
import meridian.platform.disk.SharedDisk;
import meridian.stream.block.Block;

/**
 * A fresh copy of all that lies between the starts of two archived segments. It takes the first one's place only if it ends in
 * the digest that the second starts from, so it may come from anybody. Every method but the getters blocks on the disk.
 */
public final class ArchiveRebuild implements AutoCloseable {
    private final Path directory;
    private final long firstSequence;
    private final Segment successor;
    private final long mostBytes;
    private final Path draft;
    private final Block block = new Block();
    private FileChannel file;
    private long nextSequence;
    private long lastDigest;

    /** @param mostBytes a longer hole is history that this node never had, or that its operator took away */
    public ArchiveRebuild(Path directory, long firstSequence, long successorsFirst, long mostBytes) throws IOException {
        this.directory = directory;
        this.firstSequence = firstSequence;
        this.mostBytes = mostBytes;
        successor = successor(directory, successorsFirst);
        draft = directory.resolve("rebuild.partial");
        nextSequence = firstSequence;
        // The log may be on the same disk, and halts its node when that is full.
        File disk = directory.toFile();
        if (disk.getTotalSpace() > 0 && disk.getUsableSpace() < 3 * mostBytes) {
            throw new IOException("its disk is short of room");
        }
    }

    /** No reader needs a header, so damage to one is never mended. The first block has the same digest. */
    private static Segment successor(Path directory, long firstSequence) throws IOException {
        Optional<Segment> header = Segment.read(directory, firstSequence);
        if (header.isPresent()) {
            return header.get();
        }
        try (SegmentReader reader = new SegmentReader(directory)) {
            Block first = new Block();
            if (reader.read(firstSequence, first) != SegmentReader.Result.FOUND) {
                throw new IOException("the start of the next file is damaged too");
            }
            return new Segment(firstSequence, first.previousDigest());
        }
    }

    public long nextSequence() {
        return nextSequence;
    }

    public boolean isComplete() {
        return nextSequence == successor.firstSequence();
    }

    /** Adds those of the blocks that come next, and returns whether any did. */
    public boolean add(byte[] blocks) throws IOException {
        int end = 0;
        while (!isComplete() && comesNext(blocks, end)) {
            if (file == null) {
                file = new Segment(firstSequence, block.previousDigest()).create(draft);
            }
            nextSequence = block.lastSequence() + 1;
            lastDigest = block.digest();
            end += block.length();
        }
        if (end == 0) {
            return false;
        }
        Segment.writeFully(file, ByteBuffer.wrap(blocks, 0, end));
        file.force(false);
        if (file.size() > mostBytes) {
            throw new IOException("too much is missing");
        }
        return true;
    }

    private boolean comesNext(byte[] blocks, int at) {
        return blocks.length - at >= Block.HEADER_BYTES
                && block.wrap(blocks, at).isPlausible()
                && blocks.length - at >= block.length()
                && block.firstSequence() == nextSequence
                && (file == null || block.previousDigest() == lastDigest)
                && block.isAuthentic();
    }

    /** The old file is kept aside, since it may go on beyond the start of the next. */
    public void install() throws IOException {
        if (lastDigest != successor.previousDigest()) {
            throw new IOException("the copy belongs to another history");
        }
        Path old = Segment.path(directory, firstSequence);
        keepAs(StreamArchive.freeNameAside(old), old);
        SharedDisk.forceDirectory(directory);
        Files.move(draft, old, ATOMIC_MOVE);
        SharedDisk.forceDirectory(directory);
    }

    /** By a second name where the file system has them, since a file with a bad sector cannot be copied. */
    private static void keepAs(Path aside, Path old) throws IOException {
        try {
            Files.createLink(aside, old);
        } catch (FileSystemException | UnsupportedOperationException noHardLinks) {
            try (InputStream bytes = Files.newInputStream(old);
                    OutputStream copy = SharedDisk.appendInBursts(aside)) {
                bytes.transferTo(copy);
            }
        }
    }

    @Override
    public void close() throws IOException {
        if (file != null) {
            file.close();
        }
        SharedDisk.delete(draft);
    }
}
