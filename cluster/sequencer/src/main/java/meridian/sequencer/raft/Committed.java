package meridian.sequencer.raft;

import java.nio.ByteBuffer;
import meridian.sequencer.rejoin.Membership;
import meridian.sequencer.rejoin.Position;
import org.apache.ratis.proto.RaftProtos.LogEntryProto;
import org.apache.ratis.proto.RaftProtos.RaftConfigurationProto;
import org.apache.ratis.util.ProtoUtils;

/**
 * One committed entry of the Raft log.
 *
 * @param input what a leader's intake logged, or null for one of Raft's own entries
 * @param membership null unless the entry states it, as the first of every term does
 */
public record Committed(Position position, ByteBuffer input, Membership membership) {
    static Committed of(LogEntryProto entry) {
        ByteBuffer input = entry.hasStateMachineLogEntry()
                ? entry.getStateMachineLogEntry().getLogData().asReadOnlyByteBuffer()
                : null;
        return new Committed(new Position(entry.getTerm(), entry.getIndex()), input, membership(entry));
    }

    private static Membership membership(LogEntryProto entry) {
        if (!entry.hasConfigurationEntry()) {
            return null;
        }
        RaftConfigurationProto configuration = entry.getConfigurationEntry();
        return new Membership(
                Protos.nodeIds(ProtoUtils.toRaftPeers(configuration.getPeersList())),
                Protos.nodeIds(ProtoUtils.toRaftPeers(configuration.getOldPeersList())));
    }
}
