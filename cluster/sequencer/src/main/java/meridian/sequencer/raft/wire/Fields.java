package meridian.sequencer.raft.wire;

import java.nio.ByteBuffer;
import java.util.List;
import java.util.UUID;
import meridian.sequencer.raft.engine.Appended.Result;

/** The numbers of the messages' fields, for {@link MessageReader} and {@link MessageWriter}. */
final class Fields {
    /** Every message begins with one. */
    static final int ENVELOPE = 1;

    /** Every message has one there, except that a request to take over has {@link #LEADER_LAST}. */
    static final int TERM = 2;

    // RaftRpcRequestProto and RaftRpcReplyProto, which are the envelopes.
    static final int ASKER = 1;
    static final int ANSWERER = 2;
    static final int GROUP = 3;
    static final int CALL_ID = 4;
    static final int SUCCESS = 15;

    // TermIndexProto
    static final int POSITION_TERM = 1;
    static final int POSITION_INDEX = 2;

    // AppendEntriesRequestProto
    static final int PREVIOUS = 3;
    static final int ENTRY = 4;
    static final int COMMITTED_INDEX = 5;

    // AppendEntriesReplyProto.
    static final int NEXT_INDEX = 3;
    static final int RESULT = 4;
    static final int MATCHED_INDEX = 6;
    static final int HEARTBEAT = 7;

    /** Ratis has no such field, and passes over it. */
    static final int TERM_BEFORE_NEXT = 100;

    /** By their numbers. */
    static final List<Result> RESULTS = List.of(Result.SUCCESS, Result.NOT_LEADER, Result.INCONSISTENCY);

    // RequestVoteRequestProto
    static final int CANDIDATE_LAST = 3;
    static final int PRE_VOTE = 4;

    // RequestVoteReplyProto
    static final int VOTER_LAST = 4;

    // StartLeaderElectionRequestProto
    static final int LEADER_LAST = 2;

    private Fields() {}

    /** A {@code RaftGroupIdProto}, whose only field is these sixteen bytes. */
    static byte[] encode(UUID group) {
        return ByteBuffer.allocate(2 + 2 * Long.BYTES)
                .put((byte) (1 << ProtoReader.TYPE_BITS | ProtoReader.BYTES))
                .put((byte) (2 * Long.BYTES))
                .putLong(group.getMostSignificantBits())
                .putLong(group.getLeastSignificantBits())
                .array();
    }
}
