package meridian.sequencer.raft;

import java.util.List;
import meridian.sequencer.raft.wire.EncodedEntries;
import org.agrona.ExpandableArrayBuffer;
import org.apache.ratis.proto.RaftProtos.LogEntryProto;
import org.apache.ratis.proto.RaftProtos.StateMachineLogEntryProto;
import org.apache.ratis.thirdparty.com.google.protobuf.ByteString;

/** Entries as release 0.5.0 made them. */
public final class RatisEntries {
    private RatisEntries() {}

    public static LogEntryProto input(long term, long index, byte[] input) {
        return LogEntryProto.newBuilder()
                .setTerm(term)
                .setIndex(index)
                .setStateMachineLogEntry(StateMachineLogEntryProto.newBuilder().setLogData(ByteString.copyFrom(input)))
                .build();
    }

    public static EncodedEntries encode(List<LogEntryProto> entries) {
        ExpandableArrayBuffer bytes = new ExpandableArrayBuffer();
        EncodedEntries encoded = new EncodedEntries().noneYetIn(bytes);
        for (LogEntryProto entry : entries) {
            bytes.putBytes(encoded.bytes(), entry.toByteArray());
            encoded.add(entry.getTerm(), encoded.bytes(), entry.getSerializedSize());
        }
        return encoded;
    }
}
