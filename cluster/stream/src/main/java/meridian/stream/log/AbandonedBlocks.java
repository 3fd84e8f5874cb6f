package meridian.stream.log;

import java.io.IOException;
import java.io.OutputStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.util.List;
import meridian.platform.disk.SharedDisk;
import meridian.stream.block.Block;
import meridian.stream.block.Timelines;

/** Takes the blocks of another history out of a directory of segments. They may be the only record of what clients were told. */
final class AbandonedBlocks {
    private AbandonedBlocks() {}

    /** Newest first, so that a crash leaves no hole, and a last block that shows the work to be unfinished. Blocks on the disk. */
    static void moveAside(Path directory, Timelines history, Path aside) throws IOException {
        for (long first : Segment.list(directory).descendingSet()) {
            Path segment = Segment.path(directory, first);
            long keptBytes = admittedBytes(directory, first, history);
            if (keptBytes < Files.size(segment)) {
                keepCopy(segment, aside);
            }
            if (keptBytes > Segment.HEADER_BYTES) {
                OpenSegment.resume(segment, keptBytes).close();
                return;
            }
            Files.delete(segment);
            SharedDisk.forceDirectory(directory);
        }
    }

    /** Of the directory's newest segment. */
    private static long admittedBytes(Path directory, long first, Timelines history) {
        long bytes = Segment.HEADER_BYTES;
        Block block = new Block();
        try (SegmentReader reader = new SegmentReader(directory)) {
            for (long next = first;
                    reader.read(next, block) == SegmentReader.Result.FOUND && history.admits(block);
                    next = block.lastSequence() + 1) {
                bytes = reader.endPosition();
            }
        }
        return bytes;
    }

    private static void keepCopy(Path segment, Path aside) throws IOException {
        Path copy = Files.createDirectories(aside).resolve(segment.getFileName());
        Path partial = aside.resolve("copy.partial");
        Files.deleteIfExists(partial);
        try (OutputStream out = SharedDisk.appendInBursts(partial)) {
            Files.copy(segment, out);
        }
        Files.move(
                partial, Files.exists(copy) ? StreamArchive.freeNameAside(copy) : copy, StandardCopyOption.ATOMIC_MOVE);
        for (Path directory :
                List.of(aside, aside.getParent(), aside.getParent().getParent())) {
            SharedDisk.forceDirectory(directory);
        }
    }
}
