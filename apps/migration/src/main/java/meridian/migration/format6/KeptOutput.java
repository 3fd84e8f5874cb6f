package meridian.migration.format6;

import java.io.IOException;
import meridian.protocol.OutputHandler;

/** Takes all that is left of the old venue's output. Each stream's messages come in order, without those that had been dropped. */
public interface KeptOutput extends OutputHandler {
    /** All output up to this record has come, and none of a later one. None of it is newer than this time. */
    void onCompleteThrough(long sequence, long timeNanos) throws IOException;
}
