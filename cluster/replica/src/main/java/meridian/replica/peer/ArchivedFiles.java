package meridian.replica.peer;

import java.nio.file.Path;

/** The files of an output archive, as other snapshotters may copy them. Any thread may ask, and may be blocked. */
public interface ArchivedFiles {
    /** The bounds, after and through, of the newest file with any of these records' output; empty if there is none. */
    long[] newestChunk(long afterSequence, long throughSequence);

    /** The file that ends at this number. Throws if there is none. */
    Path chunkFile(long throughSequence);
}
