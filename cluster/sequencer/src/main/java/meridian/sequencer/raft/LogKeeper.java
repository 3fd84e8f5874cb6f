package meridian.sequencer.raft;

import java.io.IOException;
import java.nio.file.Path;
import java.util.Optional;
import meridian.sequencer.rejoin.Position;

/** What a member does around its log's writes. All of it runs on the log's thread, and if it fails, so does the log. */
interface LogKeeper {
    LogKeeper NONE = new LogKeeper() {};

    /** How long the log's thread looks for more entries before it sleeps. */
    default long spinNanos() {
        return 0;
    }

    default void beforeWriting() {}

    /**
     * The disk holds the log up to this entry, and nobody has been told yet. Before entries are taken back, it is called with the
     * last that stays.
     */
    default void onSynced(Position last) throws IOException {}

    /** The open segment is half full. */
    default void prepareBlank() {}

    /** Durably gives that name to a blank segment, if one is ready. */
    default Optional<SegmentFile> placeBlank(Path path) throws IOException {
        return Optional.empty();
    }
}
