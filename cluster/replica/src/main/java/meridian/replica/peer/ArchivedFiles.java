package meridian.replica.peer;

import java.nio.file.Path;
import java.util.Optional;

/** The files of an output archive, as other snapshotters may copy them. Any thread may ask, and may be blocked. */
public interface ArchivedFiles {
    /** The newest file with any of these records' output. */
    Optional<ChunkName> newestChunk(OutputKind kind, long afterSequence, long throughSequence);

    /** By its last record. Throws if there is none. */
    Path chunkFile(OutputKind kind, long throughSequence);

    /**
     * The records up to this one have been kept for the retention period, and their responses and reports are certified and on the
     * disk, as far as any replay could make them.
     */
    long needsHistoryAfter();

    /** The responses and reports up to this record have been deleted for their age. */
    long givenUpThrough();
}
