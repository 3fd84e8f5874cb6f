package meridian.replica.peer;

import java.nio.file.Path;

/** The files of an output archive, as other snapshotters may copy them. Any thread may ask, and may be blocked. */
public interface ArchivedFiles {
    /** Its session's stream, its ID, and the venue time from which it may have been silent. */
    int NUMBERS_OF_AN_ENGINE = 3;

    /** The newest file with any of these records' output, as the archive describes one; empty if there is none. */
    long[] newestChunk(long afterSequence, long throughSequence);

    /** By the ID that follows from its description. Throws if there is none. */
    Path chunkFile(long id);

    /** The output up to this record is certified and on the disk, as far as any replay could make it. */
    long needsHistoryAfter();

    /** The output up to this record has been dropped for its age. */
    long givenUpThrough();

    /** Some of the engines for which reports are kept, each as {@link #NUMBERS_OF_AN_ENGINE} numbers; empty after the last. */
    long[] knownEngines(long skipped, int most);
}
