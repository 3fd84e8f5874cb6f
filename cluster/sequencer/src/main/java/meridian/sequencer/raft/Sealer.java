package meridian.sequencer.raft;

import java.io.IOException;
import meridian.platform.Node;
import meridian.sequencer.rejoin.BootMemory;
import meridian.sequencer.rejoin.RejoinGuard;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Renews the seal of the {@link BootMemory} once the disk holds all that the member is trusted for. For the consensus thread. */
final class Sealer {
    private static final Logger LOG = LoggerFactory.getLogger(Sealer.class);
    private static final long PAUSE_NANOS = 100_000_000;

    private final Node node;
    private final RejoinGuard guard;
    private final BootMemory memory;
    private long awaitedIndex = Long.MAX_VALUE;
    private long awaitedAfterBreaks;
    private long triedNanos;
    private volatile boolean sealing;

    Sealer(Node node, RejoinGuard guard) {
        this.node = node;
        this.guard = guard;
        memory = guard.memory();
        triedNanos = node.clock().nanoTime() - PAUSE_NANOS;
    }

    /** @param breaks as read before the caller found that the log is open, and that the lives are on disk */
    void review(RaftServer open, long life, long breaks, long nowNanos) {
        if (sealing || !memory.wantsSeal() || !guard.isTrusted() || nowNanos - triedNanos < PAUSE_NANOS) {
            return;
        }
        // The guard goes by the log in memory.
        awaitedIndex = Math.min(
                breaks == awaitedAfterBreaks ? awaitedIndex : Long.MAX_VALUE,
                open.last().index());
        awaitedAfterBreaks = breaks;
        if (open.flushedIndex() >= awaitedIndex) {
            memory.onTerm(Math.max(open.term(), guard.floorTerm()));
            sealing = true;
            triedNanos = nowNanos;
            node.background().execute(() -> seal(life, breaks));
        }
    }

    private void seal(long life, long breaks) {
        try {
            memory.seal(life, breaks);
        } catch (IOException e) {
            LOG.debug("the seal could not be written, and will be tried again: {}", e.toString());
        } finally {
            sealing = false;
        }
    }
}
