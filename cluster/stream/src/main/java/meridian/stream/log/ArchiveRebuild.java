package meridian.stream.log;

import java.io.File;
import java.io.IOException;
import java.io.InputStream;
import java.io.OutputStream;
import java.nio.file.FileSystemException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Optional;
import meridian.platform.disk.SharedDisk;
import meridian.stream.block.Block;

/** A copy of all that lies between the starts of two archived segments. The file that it replaces is kept. */
public final class ArchiveRebuild extends Rebuild {
    /** @param mostBytes a longer hole is history that this node never had, or that its operator took away */
    public ArchiveRebuild(Path directory, long firstSequence, long successorsFirst, long mostBytes) throws IOException {
        super(directory, firstSequence, successor(directory, successorsFirst), mostBytes);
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

    /** The old file is kept aside, since it may go on beyond the start of the next. */
    @Override
    void replaceOldFile() throws IOException {
        Path old = place();
        keepAs(StreamArchive.freeNameAside(old), old);
        SharedDisk.forceDirectory(old.getParent());
        moveIntoPlace();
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
}
