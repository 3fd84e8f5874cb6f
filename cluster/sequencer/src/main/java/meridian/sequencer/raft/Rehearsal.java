package meridian.sequencer.raft;

import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import java.util.concurrent.Semaphore;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicBoolean;
import meridian.platform.Node;
import meridian.sequencer.rejoin.Position;
import org.apache.ratis.protocol.RaftGroup;
import org.apache.ratis.protocol.RaftGroupId;
import org.apache.ratis.util.FileUtils;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * A follower has never run a leader's code, and would spend most of a takeover loading it while orders wait. So at its
 * start every member leads a throwaway group of one for a moment.
 */
final class Rehearsal {
    private static final Logger LOG = LoggerFactory.getLogger(Rehearsal.class);
    private static final int ENTRIES = 20;
    private static final long PATIENCE_SECONDS = 5;

    private Rehearsal() {}

    /** Blocks. A failure costs only the warmth. */
    static void perform(Node node, Transport transport) {
        Path directory = node.config().directory().resolve("rehearsal");
        try {
            FileUtils.deleteFully(directory);
            lead(node, transport, directory);
            FileUtils.deleteFully(directory);
        } catch (IOException | RuntimeException e) {
            LOG.warn("the rehearsal for leading failed: {}", e.toString());
        } catch (InterruptedException e) {
            Thread.currentThread().interrupt();
        }
    }

    private static void lead(Node node, Transport transport, Path directory) throws IOException, InterruptedException {
        int self = node.config().id();
        Semaphore progress = new Semaphore(0);
        try (RatisServer alone = RatisServer.start(
                self,
                RaftGroup.valueOf(RaftGroupId.randomId(), Protos.peers(List.of(self))),
                RatisSettings.of(node, directory),
                transport,
                new Hooks(Position.NONE, progress::release, progress::release, failure -> {}))) {
            for (int i = 0; progress.tryAcquire(PATIENCE_SECONDS, TimeUnit.SECONDS) && i < ENTRIES; i++) {
                alone.propose(alone.term(), new byte[1], new AtomicBoolean());
            }
        }
    }
}
