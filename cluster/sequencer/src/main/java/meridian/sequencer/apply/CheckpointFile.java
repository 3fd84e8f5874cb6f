package meridian.sequencer.apply;

import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import meridian.platform.Node;
import meridian.platform.disk.SharedDisk;
import meridian.stream.log.StreamLog;

/**
 * The newest checkpoint, on disk and in memory. Only one that a majority agrees with gets here, so a member can always
 * go back to its own and trust a peer's. One thread at a time saves; any may read.
 */
public final class CheckpointFile {
    static final String NAME = "checkpoint";

    private final Node node;
    private final Path path;
    private final StreamLog stream;
    private volatile Saved saved = new Saved(Checkpoint.NONE, new byte[0]);

    record Saved(Checkpoint checkpoint, byte[] bytes) {}

    /** A damaged file counts as none, which has the member rebuilt from its peers. */
    public CheckpointFile(Node node, StreamLog stream) throws IOException {
        this.node = node;
        this.stream = stream;
        path = node.config().directory().resolve(NAME);
        if (Files.exists(path)) {
            byte[] bytes = Files.readAllBytes(path);
            try {
                saved = new Saved(Checkpoint.decode(bytes), bytes);
            } catch (IOException damage) {
                node.admin().event("damage", 0, damage.getMessage());
            }
        }
    }

    public Checkpoint newest() {
        return saved.checkpoint();
    }

    Saved saved() {
        return saved;
    }

    /** Makes the stream durable first, since the checkpoint is about to stand in for the log that it came from. */
    void save(Checkpoint checkpoint) {
        stream.force();
        byte[] bytes = checkpoint.encode(node.finalVersion());
        try {
            SharedDisk.replace(path, bytes);
        } catch (IOException e) {
            throw new UncheckedIOException("cannot write " + path, e);
        }
        saved = new Saved(checkpoint, bytes);
    }
}
