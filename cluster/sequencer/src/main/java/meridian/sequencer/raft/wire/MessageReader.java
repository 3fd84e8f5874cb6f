package meridian.sequencer.raft.wire;

import static meridian.sequencer.raft.wire.ProtoReader.require;

import java.util.UUID;
import meridian.sequencer.raft.engine.Append;
import meridian.sequencer.raft.engine.Appended;
import meridian.sequencer.raft.engine.Raft;
import meridian.sequencer.raft.engine.Vote;
import meridian.sequencer.raft.engine.VoteWanted;
import meridian.sequencer.rejoin.Position;
import org.agrona.DirectBuffer;
import org.agrona.concurrent.UnsafeBuffer;

/**
 * Reads the bodies of messages, for one thread. It throws {@link IllegalArgumentException} at one that is garbled, or is a request to
 * another group. An append or its answer is valid until the next is read, and lacks the fields of its frame.
 */
public final class MessageReader {
    private final byte[] group;
    private final ProtoReader fields = new ProtoReader();
    private final ProtoReader inner = new ProtoReader();
    private final LogEntry entry = new LogEntry();
    private final EncodedEntries entries = new EncodedEntries();
    private final Append append = new Append();
    private final Appended appended = new Appended();

    // Of the message that was last read.
    private int asker;
    private boolean ofThisGroup;
    private long callId;
    private boolean success;
    private long term;
    private long positionTerm;
    private long positionIndex;

    public MessageReader(UUID group) {
        this.group = Fields.encode(group);
    }

    /** Who sent the request that was last read. */
    public int asker() {
        return asker;
    }

    public Append append(DirectBuffer body, int offset, int length) {
        append.entries = entries.noneYetIn(body);
        append.committedIndex = 0;
        for (begin(body, offset, length); next(); ) {
            switch (fields.field()) {
                case Fields.TERM -> term = fields.number();
                case Fields.PREVIOUS -> {
                    require(entries.count() == 0, "an append names its previous entry too late");
                    readPosition();
                }
                case Fields.ENTRY -> readEntry(body);
                case Fields.COMMITTED_INDEX -> append.committedIndex = fields.number();
                default -> {}
            }
        }
        requireARequest();
        require(term > 0 && term >= newestTerm(), "an append has an entry of a later term than its own");
        append.callId = callId;
        append.term = term;
        append.previousTerm = positionTerm;
        append.previousIndex = positionIndex;
        return append;
    }

    private void readEntry(DirectBuffer body) {
        entry.read(body, fields.bytesOffset(), fields.bytesLength());
        require(
                entry.index() == positionIndex + 1 + entries.count() && entry.term() >= newestTerm(),
                "an entry does not follow the one before it");
        entries.add(entry.term(), fields.bytesOffset(), fields.bytesLength());
    }

    private long newestTerm() {
        return entries.count() == 0 ? positionTerm : entries.term(entries.count() - 1);
    }

    public Appended appended(DirectBuffer body, int offset, int length) {
        long result = 0;
        appended.nextIndex = 0;
        appended.matchedIndex = 0;
        appended.heartbeat = false;
        appended.termBeforeNext = 0;
        for (begin(body, offset, length); next(); ) {
            switch (fields.field()) {
                case Fields.TERM -> term = fields.number();
                case Fields.NEXT_INDEX -> appended.nextIndex = fields.number();
                case Fields.RESULT -> result = fields.number();
                case Fields.MATCHED_INDEX -> appended.matchedIndex = fields.number();
                case Fields.TERM_BEFORE_NEXT -> appended.termBeforeNext = fields.number();
                case Fields.HEARTBEAT -> appended.heartbeat = fields.number() != 0;
                default -> {}
            }
        }
        require(result >= 0 && result < Fields.RESULTS.size(), "an answer has an unknown result");
        appended.result = Fields.RESULTS.get((int) result);
        appended.callId = callId;
        appended.term = term;
        return appended;
    }

    public VoteWanted voteWanted(long call, byte[] body) {
        boolean binding = true;
        for (begin(new UnsafeBuffer(body), 0, body.length); next(); ) {
            switch (fields.field()) {
                case Fields.TERM -> term = fields.number();
                case Fields.CANDIDATE_LAST -> readPosition();
                case Fields.PRE_VOTE -> binding = fields.number() == 0;
                default -> {}
            }
        }
        requireARequest();
        return new VoteWanted(call, binding, term, position());
    }

    public Vote vote(long call, byte[] body) {
        for (begin(new UnsafeBuffer(body), 0, body.length); next(); ) {
            switch (fields.field()) {
                case Fields.TERM -> term = fields.number();
                case Fields.VOTER_LAST -> readPosition();
                default -> {}
            }
        }
        return new Vote(call, success, term, position());
    }

    /** Returns where the leader's log ends. */
    public Position takeOver(byte[] body) {
        for (begin(new UnsafeBuffer(body), 0, body.length); next(); ) {
            if (fields.field() == Fields.LEADER_LAST) {
                readPosition();
            }
        }
        requireARequest();
        return position();
    }

    private void begin(DirectBuffer body, int offset, int length) {
        fields.wrap(body, offset, length);
        asker = Raft.NOBODY;
        ofThisGroup = false;
        callId = 0;
        success = false;
        term = 0;
        positionTerm = Position.NONE.term();
        positionIndex = Position.NONE.index();
    }

    private boolean next() {
        boolean more = fields.next();
        if (more && fields.field() == Fields.ENVELOPE) {
            readEnvelope();
        }
        return more;
    }

    private void readEnvelope() {
        for (inner.enter(fields); inner.next(); ) {
            switch (inner.field()) {
                case Fields.ASKER -> asker = inner.nodeId();
                case Fields.GROUP -> ofThisGroup = inner.hasSameBytesAs(group);
                case Fields.CALL_ID -> callId = inner.number();
                case Fields.SUCCESS -> success = inner.number() != 0;
                default -> {}
            }
        }
    }

    private void requireARequest() {
        require(ofThisGroup && asker != Raft.NOBODY, "a request is not from a sequencer of this cluster");
    }

    /** Terms start at 1, so term 0 stands for no entry. */
    private void readPosition() {
        positionTerm = 0;
        positionIndex = 0;
        for (inner.enter(fields); inner.next(); ) {
            switch (inner.field()) {
                case Fields.POSITION_TERM -> positionTerm = inner.number();
                case Fields.POSITION_INDEX -> positionIndex = inner.number();
                default -> {}
            }
        }
        require(positionTerm == 0 || (positionTerm > 0 && positionIndex >= 0), "a position is in no log");
        positionIndex = positionTerm == 0 ? Position.NONE.index() : positionIndex;
    }

    private Position position() {
        return new Position(positionTerm, positionIndex);
    }
}
