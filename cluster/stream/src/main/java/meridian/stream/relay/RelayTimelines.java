package meridian.stream.relay;

import java.nio.file.Files;
import java.nio.file.Path;
import meridian.platform.Node;
import meridian.stream.block.Timelines;
import meridian.stream.log.StreamLog;
import meridian.stream.log.TimelinesFile;

/**
 * A relay's table of timelines, which only a majority of the sequencers can change. The log holds no block outside it. For the
 * relay's thread, which waits for the disk when the table changes; any thread may read.
 */
final class RelayTimelines {
    private final Node node;
    private final StreamLog log;
    private final TimelinesFile file;
    private final Path abandoned;

    RelayTimelines(Node node, StreamLog log) {
        this.node = node;
        this.log = log;
        file = new TimelinesFile(node.config().directory(), log);
        abandoned = node.config().directory().resolve("abandoned");
        node.admin().fact("timeline", () -> Timelines.nameOf(get().currentId()));
        node.admin()
                .gauge(
                        "stream_abandoned",
                        "1 while abandoned/ holds records that are not in the venue's history",
                        () -> Files.exists(abandoned) ? 1 : 0);
    }

    Timelines get() {
        return file.timelines();
    }

    /** Returns whether the log has been cut back. */
    boolean adopt(Timelines agreed) {
        long last = log.lastSequence();
        long ownId = get().idAt(last);
        Path aside = abandoned.resolve(Timelines.nameOf(ownId));
        if (log.moveAbandonedAside(agreed, aside)) {
            node.admin()
                    .event(
                            "stream_abandoned",
                            log.lastSequence(),
                            "the sequencers are in " + agreed + ", without its records up to " + last
                                    + ". They are kept in " + aside);
        } else if (log.oldestSequence() > last && ownId != Timelines.NO_ID && ownId != agreed.idAt(last)) {
            log.truncateAfter(0); // It has no block, but would go on from the digest of one that was given up.
        }
        file.save(agreed);
        return log.lastSequence() < last;
    }
}
