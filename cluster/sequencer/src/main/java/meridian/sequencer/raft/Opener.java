package meridian.sequencer.raft;

import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import java.util.function.Function;
import meridian.platform.Node;
import meridian.platform.NodeConfig;
import meridian.sequencer.rejoin.Position;
import org.apache.ratis.protocol.RaftGroup;
import org.apache.ratis.server.raftlog.RaftLog;

/** Opens a Ratis server on a log that continues the checkpoint, whatever the disk holds. Blocks on the disk. */
record Opener(Node node, RaftFiles files, Transport transport, Function<Position, Hooks> hooks) {
    /** @param damaged entries are gone that the member may have acknowledged, and perhaps its term and vote too */
    record Opened(RatisServer server, boolean damaged) {}

    Opened open(RaftMember.Base base, long syncedIndex) throws IOException {
        files.prepareForOpening();
        boolean damaged = new LogRepair(node, files, base.position().index()).perform(syncedIndex);
        try {
            return new Opened(openContinuing(base), damaged);
        } catch (IOException | RuntimeException e) {
            return new Opened(openAfresh(base, e), true);
        }
    }

    private RatisServer openContinuing(RaftMember.Base base) throws IOException {
        RatisServer candidate = start(base);
        RaftLog log = candidate.log();
        long baseIndex = base.position().index();
        long startIndex = log.getStartIndex();
        boolean empty = startIndex == RaftLog.INVALID_LOG_INDEX;
        if (empty || startIndex == baseIndex + 1 || log.contains(Protos.termIndex(base.position()))) {
            return candidate;
        }
        candidate.close();
        if (startIndex > baseIndex) {
            throw new IOException("it starts at entry " + startIndex + ", and no checkpoint leads up to that");
        }
        // The log ends before the checkpoint or disagrees with it, so the checkpoint has all of it that counts.
        files.discardLog();
        return start(base);
    }

    /** If an empty log will not open either, the old one was not to blame: the disk may just be full. */
    private RatisServer openAfresh(RaftMember.Base base, Exception cause) throws IOException {
        boolean wasMarked = files.isMarkedLost();
        files.markLost();
        Path evidence = files.setAside(node.clock().epochNanos());
        try {
            RatisServer fresh = start(base);
            node.admin().event("damage", 0, "the Raft log is unusable, and kept in " + evidence + ": " + cause);
            return fresh;
        } catch (IOException | RuntimeException e) {
            files.putBack(evidence);
            if (!wasMarked) {
                files.unmarkLost();
            }
            throw e;
        }
    }

    private RatisServer start(RaftMember.Base base) throws IOException {
        List<Integer> voters = base.position().equals(Position.NONE)
                ? node.cluster().firstVoters().stream().map(NodeConfig::id).toList()
                : base.membership().voters();
        int self = node.config().id();
        return RatisServer.start(
                self,
                RaftGroup.valueOf(files.groupId(), Protos.peers(voters.contains(self) ? voters : List.of())),
                RatisSettings.of(node, files.root()),
                transport,
                hooks.apply(base.position()));
    }
}
