package meridian.sequencer.raft.wire;

import java.util.Arrays;
import java.util.UUID;
import meridian.sequencer.raft.engine.Append;
import meridian.sequencer.raft.engine.Appended;
import meridian.sequencer.raft.engine.Vote;
import meridian.sequencer.raft.engine.VoteWanted;
import meridian.sequencer.rejoin.Position;
import org.agrona.ExpandableArrayBuffer;
import org.agrona.MutableDirectBuffer;

/** Writes the bodies of one member's messages. For one thread. */
public final class MessageWriter {
    private final int self;
    private final byte[] group;
    private final ProtoWriter out = new ProtoWriter();
    private final MutableDirectBuffer scratch = new ExpandableArrayBuffer();

    public MessageWriter(int self, UUID group) {
        this.self = self;
        this.group = Fields.encode(group);
    }

    /** Returns where the body ends. */
    public int append(MutableDirectBuffer into, int offset, int follower, Append append) {
        out.wrap(into, offset);
        request(follower, append.callId).number(Fields.TERM, append.term);
        if (append.previousIndex >= 0) {
            position(Fields.PREVIOUS, append.previousTerm, append.previousIndex);
        }
        for (int i = 0; i < append.entries.count(); i++) {
            EncodedEntries entries = (EncodedEntries) append.entries;
            out.bytes(Fields.ENTRY, entries.buffer(), entries.offset(i), entries.length(i));
        }
        return out.number(Fields.COMMITTED_INDEX, append.committedIndex).position();
    }

    /** Returns where the body ends. */
    public int appended(MutableDirectBuffer into, int offset, Appended answer) {
        out.wrap(into, offset);
        return reply(answer.callId, answer.result == Appended.Result.SUCCESS)
                .number(Fields.TERM, answer.term)
                .number(Fields.NEXT_INDEX, answer.nextIndex)
                .number(Fields.RESULT, Fields.RESULTS.indexOf(answer.result))
                .number(Fields.MATCHED_INDEX, answer.matchedIndex)
                .flag(Fields.HEARTBEAT, answer.heartbeat)
                .number(Fields.TERM_BEFORE_NEXT, answer.termBeforeNext)
                .position();
    }

    public byte[] voteWanted(int voter, VoteWanted wanted) {
        out.wrap(scratch, 0);
        request(voter, 0).number(Fields.TERM, wanted.term());
        if (!wanted.last().equals(Position.NONE)) {
            position(Fields.CANDIDATE_LAST, wanted.last().term(), wanted.last().index());
        }
        out.flag(Fields.PRE_VOTE, !wanted.binding());
        return written();
    }

    public byte[] vote(Vote vote) {
        out.wrap(scratch, 0);
        reply(0, vote.granted()).number(Fields.TERM, vote.term());
        position(Fields.VOTER_LAST, vote.last().term(), vote.last().index());
        return written();
    }

    public byte[] takeOver(int successor, Position last) {
        out.wrap(scratch, 0);
        request(successor, 0);
        position(Fields.LEADER_LAST, last.term(), last.index());
        return written();
    }

    private ProtoWriter request(int answerer, long callId) {
        int envelope = out.begin(Fields.ENVELOPE);
        return out.nodeId(Fields.ASKER, self)
                .nodeId(Fields.ANSWERER, answerer)
                .bytes(Fields.GROUP, group)
                .number(Fields.CALL_ID, callId)
                .end(envelope);
    }

    private ProtoWriter reply(long callId, boolean success) {
        int envelope = out.begin(Fields.ENVELOPE);
        return out.nodeId(Fields.ANSWERER, self)
                .number(Fields.CALL_ID, callId)
                .flag(Fields.SUCCESS, success)
                .end(envelope);
    }

    private void position(int field, long term, long index) {
        int position = out.begin(field);
        out.number(Fields.POSITION_TERM, term)
                .number(Fields.POSITION_INDEX, index)
                .end(position);
    }

    private byte[] written() {
        return Arrays.copyOf(scratch.byteArray(), out.position());
    }
}
