package meridian.replica.lineage;

import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import meridian.stream.block.Timelines;

/** The saved states on this node's disk, or its chunks of output. Both methods block. */
public interface StampedFiles {
    boolean isEmpty();

    /** Takes those that are not of this history out of service for good, and returns the last record of each. */
    List<Long> moveForeignOnes(Timelines history, Path aside) throws IOException;
}
