package meridian.sequencer.raft.wire;

import static meridian.sequencer.raft.wire.ProtoReader.require;

import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import meridian.sequencer.rejoin.Membership;
import org.agrona.DirectBuffer;
import org.agrona.ExpandableArrayBuffer;
import org.agrona.MutableDirectBuffer;
import org.agrona.concurrent.UnsafeBuffer;

/** Reads and writes a {@code LogEntryProto}, which is the same in a message and on the disk. It has a term, an index and one body. */
public final class LogEntry {
    /** The most bytes that an entry has besides its input. */
    public static final int MOST_OVERHEAD_BYTES = 2 * (1 + 10) + 2 * (1 + 5);

    private static final int TERM = 1;
    private static final int INDEX = 2;
    private static final int INPUT_BODY = 3;
    private static final int MEMBERS_BODY = 4;

    private static final int INPUT = 1;
    private static final int VOTER = 1;
    private static final int OUTGOING_VOTER = 2;
    private static final int MEMBER_ID = 1;
    private static final int MEMBER_ROLE = 7;
    private static final int FOLLOWER = 2;

    private final ProtoReader fields = new ProtoReader();
    private final ProtoReader body = new ProtoReader();
    private final ProtoWriter out = new ProtoWriter();

    private long term;
    private long index;
    private boolean hasInput;
    private int inputOffset;
    private int inputLength;
    private Membership members;

    public static LogEntry of(byte[] bytes) {
        return new LogEntry().read(new UnsafeBuffer(bytes), 0, bytes.length);
    }

    /** @throws IllegalArgumentException if the bytes are no entry */
    public LogEntry read(DirectBuffer buffer, int offset, int length) {
        term = 0;
        index = 0;
        hasInput = false;
        inputOffset = offset;
        inputLength = 0;
        members = null;
        for (fields.wrap(buffer, offset, length); fields.next(); ) {
            switch (fields.field()) {
                case TERM -> term = fields.number();
                case INDEX -> index = fields.number();
                case INPUT_BODY -> readInput();
                case MEMBERS_BODY -> readMembers();
                default -> {}
            }
        }
        require(term > 0 && index >= 0, "an entry has no place in a log");
        return this;
    }

    private void readInput() {
        hasInput = true;
        for (body.enter(fields); body.next(); ) {
            if (body.field() == INPUT) {
                inputOffset = body.bytesOffset();
                inputLength = body.bytesLength();
            }
        }
    }

    private void readMembers() {
        List<Integer> voters = new ArrayList<>();
        List<Integer> outgoing = new ArrayList<>();
        for (body.enter(fields); body.next(); ) {
            for (ProtoReader member = new ProtoReader().enter(body); member.next(); ) {
                if (member.field() == MEMBER_ID) {
                    (body.field() == VOTER ? voters : outgoing).add(member.nodeId());
                }
            }
        }
        members = new Membership(voters, outgoing);
    }

    public long term() {
        return term;
    }

    public long index() {
        return index;
    }

    public boolean hasInput() {
        return hasInput;
    }

    /** In the buffer that was read. */
    public int inputOffset() {
        return inputOffset;
    }

    /** 0 if there is none. */
    public int inputLength() {
        return inputLength;
    }

    /** Null unless the entry names them. */
    public Membership members() {
        return members;
    }

    /** Returns the entry's length. The input's position stays as it is. */
    public int writeInput(MutableDirectBuffer into, int offset, long inTerm, long atIndex, ByteBuffer input) {
        int length = input.remaining();
        out.wrap(into, offset)
                .number(TERM, inTerm)
                .number(INDEX, atIndex)
                .announce(INPUT_BODY, 1 + ProtoWriter.lengthOfVarint(length) + length)
                .announce(INPUT, length);
        into.putBytes(out.position(), input, input.position(), length);
        return out.position() + length - offset;
    }

    public static byte[] naming(Membership members, long term, long index) {
        MutableDirectBuffer list = new ExpandableArrayBuffer();
        ProtoWriter out = new ProtoWriter().wrap(list, 0);
        members.voters().forEach(id -> writeMember(out, VOTER, id));
        members.outgoing().forEach(id -> writeMember(out, OUTGOING_VOTER, id));
        int listBytes = out.position();

        MutableDirectBuffer entry = new ExpandableArrayBuffer();
        out.wrap(entry, 0).number(TERM, term).number(INDEX, index).bytes(MEMBERS_BODY, list, 0, listBytes);
        return Arrays.copyOf(entry.byteArray(), out.position());
    }

    private static void writeMember(ProtoWriter out, int field, int id) {
        int member = out.begin(field);
        out.nodeId(MEMBER_ID, id).number(MEMBER_ROLE, FOLLOWER).end(member);
    }
}
