package meridian.sequencer.raft;

import java.io.IOException;
import java.io.UncheckedIOException;
import java.util.Collection;
import java.util.List;
import meridian.sequencer.peer.PeerFrame;
import meridian.sequencer.rejoin.Position;
import org.agrona.sbe.MessageEncoderFlyweight;
import org.apache.ratis.proto.RaftProtos.RaftRpcRequestProto;
import org.apache.ratis.proto.RaftProtos.TermIndexProto;
import org.apache.ratis.protocol.RaftGroupMemberId;
import org.apache.ratis.protocol.RaftPeer;
import org.apache.ratis.protocol.RaftPeerId;
import org.apache.ratis.server.protocol.TermIndex;
import org.apache.ratis.thirdparty.com.google.protobuf.CodedInputStream;
import org.apache.ratis.thirdparty.com.google.protobuf.CodedOutputStream;
import org.apache.ratis.thirdparty.com.google.protobuf.MessageLite;
import org.apache.ratis.thirdparty.com.google.protobuf.Parser;
import org.apache.ratis.thirdparty.com.google.protobuf.UnsafeByteOperations;
import org.apache.ratis.util.ProtoUtils;

/** Between Ratis's types and ours. A member's Ratis ID is its node ID in decimal. */
final class Protos {
    private Protos() {}

    static RaftPeerId peerId(int nodeId) {
        return RaftPeerId.valueOf(Integer.toString(nodeId));
    }

    static int nodeId(RaftPeerId id) {
        return Integer.parseInt(id.toByteString().toStringUtf8());
    }

    static int addressee(RaftRpcRequestProto request) {
        return nodeId(RaftPeerId.valueOf(request.getReplyId()));
    }

    static List<RaftPeer> peers(Collection<Integer> nodeIds) {
        return nodeIds.stream()
                .map(id -> RaftPeer.newBuilder().setId(peerId(id)).build())
                .toList();
    }

    static List<Integer> nodeIds(Collection<RaftPeer> peers) {
        return peers.stream().map(peer -> nodeId(peer.getId())).toList();
    }

    static RaftRpcRequestProto envelope(RaftGroupMemberId from, RaftPeerId to) {
        return RaftRpcRequestProto.newBuilder()
                .setRequestorId(from.getPeerId().toByteString())
                .setReplyId(to.toByteString())
                .setRaftGroupId(ProtoUtils.toRaftGroupIdProtoBuilder(from.getGroupId()))
                .build();
    }

    static Position position(TermIndex entry) {
        return entry == null ? Position.NONE : new Position(entry.getTerm(), entry.getIndex());
    }

    /** Terms start at 1, so term 0 is how a missing entry arrives. */
    static Position position(TermIndexProto entry) {
        return entry.getTerm() == 0 ? Position.NONE : new Position(entry.getTerm(), entry.getIndex());
    }

    static TermIndex termIndex(Position position) {
        return termIndex(position.term(), position.index());
    }

    static TermIndex termIndex(long term, long index) {
        return new Place(term, index);
    }

    /** Ratis's own are interned, at the cost of two maps and a weak reference each. */
    private record Place(long getTerm, long getIndex) implements TermIndex {
        @Override
        public boolean equals(Object other) {
            return other instanceof TermIndex that && getTerm == that.getTerm() && getIndex == that.getIndex();
        }

        @Override
        public int hashCode() {
            return Long.hashCode(getTerm) ^ Long.hashCode(getIndex);
        }
    }

    static PeerFrame frame(MessageEncoderFlyweight kind, MessageLite message) {
        return fill(PeerFrame.in(new byte[PeerFrame.lengthOf(kind, message.getSerializedSize())], kind), message);
    }

    /** Writes the message at the start of the frame's body. */
    static PeerFrame fill(PeerFrame frame, MessageLite message) {
        try {
            message.writeTo(CodedOutputStream.newInstance(frame.bytes(), frame.bodyOffset(), frame.bodyBytes()));
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
        return frame;
    }

    /** The entries in the result share the frame's bytes. */
    static <T> T parse(Parser<T> parser, PeerFrame frame) throws IOException {
        CodedInputStream in = UnsafeByteOperations.unsafeWrap(frame.bytes(), frame.bodyOffset(), frame.bodyBytes())
                .newCodedInput();
        in.enableAliasing(true);
        return parser.parseFrom(in);
    }
}
