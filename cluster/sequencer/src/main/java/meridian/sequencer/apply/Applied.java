package meridian.sequencer.apply;

import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.ByteBuffer;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Optional;
import java.util.function.Predicate;
import meridian.platform.Node;
import meridian.platform.disk.SharedDisk;
import meridian.sequencer.numbering.Entry;
import meridian.stream.block.Block;
import meridian.stream.log.SegmentReader;
import meridian.stream.log.StreamLog;
import org.agrona.concurrent.UnsafeBuffer;

/**
 * What the stream on disk says about the Raft log beside it. A block is made only from entries that were committed and
 * on this disk, and its time is the latest of theirs. So a log with no entry that late has lost more than a torn tail.
 * Blocks that were fetched for a peer's checkpoint say nothing, and a restore may have been cut short.
 */
public final class Applied {
    private static final String FETCHED_FILE = "fetched";

    private Applied() {}

    /** Recognises an entry as late as the stream's last block; empty if the checkpoint accounts for that. */
    public static Optional<Predicate<ByteBuffer>> beyond(Node node, Checkpoint checkpoint, StreamLog stream)
            throws IOException {
        Block last = new Block();
        try (SegmentReader files = new SegmentReader(stream.directory())) {
            if (stream.lastSequence() <= Math.max(checkpoint.state().sequence(), fetchedThrough(node))
                    || files.read(stream.lastSequence(), last) != SegmentReader.Result.FOUND
                    || last.timeNanos() <= checkpoint.state().timeNanos()) {
                return Optional.empty();
            }
        }
        long timeNanos = last.timeNanos();
        return Optional.of(
                input -> Entry.timeNanos(new UnsafeBuffer(input, input.position(), input.remaining())) >= timeNanos);
    }

    /** Before the stream is fetched up to this checkpoint. Blocks on the disk. */
    static void noteFetchingFor(Node node, Checkpoint checkpoint) {
        Path path = node.config().directory().resolve(FETCHED_FILE);
        try {
            SharedDisk.replace(path, note(checkpoint.state().sequence()).array());
        } catch (IOException e) {
            throw new UncheckedIOException("cannot write " + path, e);
        }
    }

    /** A damaged note counts as none. */
    private static long fetchedThrough(Node node) throws IOException {
        Path path = node.config().directory().resolve(FETCHED_FILE);
        ByteBuffer saved = ByteBuffer.wrap(Files.exists(path) ? Files.readAllBytes(path) : new byte[0]);
        return saved.remaining() >= Long.BYTES && saved.equals(note(saved.getLong(0))) ? saved.getLong(0) : 0;
    }

    private static ByteBuffer note(long sequence) {
        return ByteBuffer.allocate(2 * Long.BYTES).putLong(0, sequence).putLong(Long.BYTES, ~sequence);
    }
}
