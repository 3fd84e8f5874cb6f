package meridian.replica.lineage;

import java.io.IOException;
import java.nio.file.Path;

/** A snapshot, a last state or a chunk of output on this node's disk. Reading and moving block. */
public interface StampedFile {
    /** The last record that it covers, by its name. */
    long sequence();

    Stamp readStamp() throws IOException;

    /** Takes it out of service for good. */
    void moveInto(Path directory) throws IOException;
}
