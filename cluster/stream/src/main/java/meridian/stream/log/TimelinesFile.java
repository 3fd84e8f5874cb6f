package meridian.stream.log;

import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.BufferUnderflowException;
import java.nio.ByteBuffer;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Arrays;
import java.util.zip.CRC32C;
import meridian.platform.disk.SharedDisk;
import meridian.stream.block.Timelines;

/** The newest table of timelines that a sequencer or a relay knows to be committed. One thread saves, and any may read. */
public final class TimelinesFile {
    private static final String NAME = "timelines";

    private final Path path;
    private Timelines saved;
    private volatile Timelines timelines;

    /** Blocks on the disk. If the file is lost, or the log is from another disk, all that is known is what the last block says. */
    public TimelinesFile(Path nodeDirectory, StreamLog log) {
        path = nodeDirectory.resolve(NAME);
        saved = read(nodeDirectory);
        timelines = log.lastBlock()
                .filter(last -> saved.isEmpty() || !saved.admits(last))
                .map(Timelines.NONE::through)
                .orElse(saved);
    }

    /** A file that is missing or damaged says nothing. */
    public static Timelines read(Path nodeDirectory) {
        try {
            byte[] bytes = Files.readAllBytes(nodeDirectory.resolve(NAME));
            Timelines found = Timelines.decode(ByteBuffer.wrap(bytes));
            return Arrays.equals(bytes, encode(found)) ? found : Timelines.NONE;
        } catch (IOException | BufferUnderflowException unreadable) {
            return Timelines.NONE;
        }
    }

    /** For a node that is not running. */
    public static void write(Path nodeDirectory, Timelines timelines) throws IOException {
        SharedDisk.replace(nodeDirectory.resolve(NAME), encode(timelines));
    }

    public Timelines timelines() {
        return timelines;
    }

    /** Blocks until the table would survive a power cut, unless it says nothing new. */
    public void save(Timelines committed) {
        if (timelines.continues(committed) && saved.continues(committed)) {
            return;
        }
        try {
            SharedDisk.replace(path, encode(committed));
        } catch (IOException e) {
            throw new UncheckedIOException("cannot write " + path, e);
        }
        saved = committed;
        timelines = committed;
    }

    private static byte[] encode(Timelines timelines) {
        ByteBuffer out = timelines.encode(ByteBuffer.allocate(timelines.encodedBytes() + Integer.BYTES));
        CRC32C crc = new CRC32C();
        crc.update(out.array(), 0, out.position());
        return out.putInt((int) crc.getValue()).array();
    }
}
