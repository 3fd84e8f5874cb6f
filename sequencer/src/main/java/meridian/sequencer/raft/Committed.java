package meridian.sequencer.raft;

import java.nio.ByteBuffer;
import meridian.sequencer.rejoin.Membership;
import meridian.sequencer.rejoin.Position;
import org.apache.ratis.proto.RaftProtos.LogEntryProto;
import org.apache.ratis.proto.RaftProtos.RaftConfigurationProto;
import org.apache.ratis.util.ProtoUtils;

/** One committed entry of the Raft log. */
public final class Committed {
    private final LogEntryProto entry;

    Committed(LogEntryProto entry) {
        this.entry = entry;
    }

    public Position position() {
        return new Position(entry.getTerm(), entry.getIndex());
    }

    /** What a leader's intake logged, or null for one of Raft's own entries. */
    public ByteBuffer input() {
        return entry.hasStateMachineLogEntry()
                ? entry.getStateMachineLogEntry().getLogData().asReadOnlyByteBuffer()
                : null;
    }

    /** Null unless the entry states the membership, as the first of every term does. */
    public Membership membership() {
        if (!entry.hasConfigurationEntry()) {
            return null;
        }
        RaftConfigurationProto configuration = entry.getConfigurationEntry();
        return new Membership(
                Protos.nodeIds(ProtoUtils.toRaftPeers(configuration.getPeersList())),
                Protos.nodeIds(ProtoUtils.toRaftPeers(configuration.getOldPeersList())));
    }
}
