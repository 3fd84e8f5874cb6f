package meridian.replica.peer;

/** The files of an output archive, as other snapshotters may copy them. Any thread may ask, and may be blocked. */
public interface ArchivedFiles {
    /** The bounds, after and through, of the newest file with any of these records' output; empty if there is none. */
    long[] newestChunk(long afterSequence, long throughSequence);

    /** Part of the file that ends at this number; empty at its end. Throws if there is no such file. */
    byte[] chunkPart(long throughSequence, long offset, int maxBytes);
}
