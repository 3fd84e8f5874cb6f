package meridian.sequencer.peer;

import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Arrays;
import meridian.platform.Node;
import meridian.platform.disk.SharedDisk;
import meridian.stream.block.Block;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Which history a disk belongs to: the digest of its first block, which covers that block's time. Raft compares only terms and
 * indices, so the log of another cluster could win an election. Members whose origins differ do not speak. Any thread may call.
 */
public final class Origin {
    /** As on an empty disk. It differs from no other. */
    public static final long UNKNOWN = 0;

    private static final Logger LOG = LoggerFactory.getLogger(Origin.class);

    private final Node node;
    private final Path file;
    private final Object writing = new Object();
    private volatile long digest;

    Origin(Node node) {
        this.node = node;
        file = node.config().directory().resolve("origin");
        digest = read(file);
    }

    long digest() {
        return digest;
    }

    public boolean differsFrom(long other) {
        long own = digest;
        return own != UNKNOWN && other != UNKNOWN && own != other;
    }

    /** For every block that this member makes. */
    public void onBlock(Block block) {
        if (block.firstSequence() == 1) {
            set(block.digest());
        }
    }

    /** A member that starts from a checkpoint never makes the first block. */
    public void adoptIfUnknown(long other) {
        if (digest == UNKNOWN) {
            set(other);
        }
    }

    private void set(long newDigest) {
        if (newDigest != digest && newDigest != UNKNOWN) {
            digest = newDigest;
            node.background().execute(this::write);
        }
    }

    private void write() {
        synchronized (writing) {
            try {
                SharedDisk.replace(file, encode(digest));
            } catch (IOException e) {
                LOG.warn("cannot write {}, so the next process will learn it from its leader: {}", file, e.toString());
            }
        }
    }

    /** A file that is missing or damaged says nothing. */
    private static long read(Path file) {
        try {
            byte[] bytes = Files.readAllBytes(file);
            long saved =
                    bytes.length < Long.BYTES ? UNKNOWN : ByteBuffer.wrap(bytes).getLong();
            return Arrays.equals(bytes, encode(saved)) ? saved : UNKNOWN;
        } catch (IOException none) {
            return UNKNOWN;
        }
    }

    private static byte[] encode(long digest) {
        return ByteBuffer.allocate(2 * Long.BYTES)
                .putLong(digest)
                .putLong(~digest)
                .array();
    }
}
