package meridian.stream.log;

import static java.nio.file.StandardCopyOption.ATOMIC_MOVE;

import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.Path;
import meridian.platform.disk.SharedDisk;
import meridian.stream.block.Block;

/**
 * A fresh copy of the records that lie before one segment, in the log or in its archive. It is installed only if it ends in the
 * digest that this successor starts from, so it may come from anybody. Every method but the getters blocks on the disk.
 */
public abstract sealed class Rebuild implements AutoCloseable permits SegmentRebuild, ArchiveRebuild {
    final Segment successor;
    private final Path directory;
    private final Path draft;
    private final long mostBytes;
    private final Block block = new Block();
    private FileChannel file;
    private long firstSequence;
    private long nextSequence;
    private long lastDigest;

    Rebuild(Path directory, long firstSequence, Segment successor, long mostBytes) {
        this.directory = directory;
        this.firstSequence = firstSequence;
        this.successor = successor;
        this.mostBytes = mostBytes;
        draft = directory.resolve("rebuild.partial");
        nextSequence = firstSequence;
    }

    /** Whether it lies before all the files, and so may begin with any block. */
    public boolean isOlder() {
        return false;
    }

    /** Calls {@link #moveIntoPlace}, with whatever its kind of files needs before and after that. */
    abstract void replaceOldFile() throws IOException;

    public final long firstSequence() {
        return firstSequence;
    }

    public final long nextSequence() {
        return nextSequence;
    }

    public final long lastSequence() {
        return successor.firstSequence() - 1;
    }

    public final boolean isComplete() {
        return nextSequence == successor.firstSequence();
    }

    /** Adds those of the blocks that come next, and returns whether any did. */
    public final boolean add(byte[] blocks) throws IOException {
        return add(blocks, blocks.length);
    }

    public final boolean add(byte[] blocks, int length) throws IOException {
        int end = 0;
        while (!isComplete() && comesNext(blocks, end, length)) {
            if (file == null) {
                firstSequence = block.firstSequence();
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

    private boolean comesNext(byte[] blocks, int at, int length) {
        return length - at >= Block.HEADER_BYTES
                && block.wrap(blocks, at).isPlausible()
                && length - at >= block.length()
                && (block.firstSequence() == nextSequence || (file == null && isOlder()))
                && (file == null || block.previousDigest() == lastDigest)
                && block.isAuthentic();
    }

    public final void install() throws IOException {
        if (lastDigest != successor.previousDigest()) {
            throw new IOException("the copy belongs to another history");
        }
        replaceOldFile();
    }

    final Path place() {
        return Segment.path(directory, firstSequence);
    }

    final void moveIntoPlace() throws IOException {
        Files.move(draft, place(), ATOMIC_MOVE);
        SharedDisk.forceDirectory(directory);
    }

    @Override
    public final void close() throws IOException {
        if (file != null) {
            file.close();
        }
        SharedDisk.delete(draft);
    }
}
