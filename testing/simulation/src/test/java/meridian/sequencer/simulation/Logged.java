package meridian.sequencer.simulation;

import java.nio.ByteBuffer;
import java.util.Arrays;
import meridian.sequencer.numbering.Entry;
import meridian.sequencer.raft.Committed;
import meridian.sequencer.raft.wire.LogEntry;
import meridian.sequencer.rejoin.Membership;
import org.agrona.concurrent.UnsafeBuffer;

/**
 * An entry of the log.
 *
 * @param stamp when an input was proposed, which no other shares and from which all its bytes follow; 0 if the entry names members
 * @param members null for an input
 */
record Logged(long term, long stamp, Membership members) {
    /** No input has it, so damaged bytes count as another entry. */
    private static final long GARBLED = -1;

    static ByteBuffer input(long stamp) {
        int mixed = (int) ((stamp * 0x9E37_79B9_7F4A_7C15L) >>> 40);
        byte[] bytes = new byte[Entry.HEADER_BYTES + mixed % 200];
        Arrays.fill(bytes, (byte) (mixed >> 8));
        Entry.putHeader(new UnsafeBuffer(bytes), 0, false, stamp, 0);
        return ByteBuffer.wrap(bytes);
    }

    /** Null for null. */
    static Logged of(Committed entry) {
        return entry == null ? null : of(entry.position().term(), entry.input(), entry.membership());
    }

    static Logged of(byte[] bytes, int offset, int length) {
        LogEntry entry = new LogEntry().read(new UnsafeBuffer(bytes), offset, length);
        return of(entry.term(), ByteBuffer.wrap(bytes, entry.inputOffset(), entry.inputLength()), entry.members());
    }

    private static Logged of(long term, ByteBuffer input, Membership members) {
        if (members != null) {
            return new Logged(term, 0, members);
        }
        long stamp = Entry.timeNanos(new UnsafeBuffer(input, input.position(), input.remaining()));
        return new Logged(term, input(stamp).equals(input) ? stamp : GARBLED, null);
    }

    byte[] bytesAt(long index) {
        if (members != null) {
            return LogEntry.naming(members, term, index);
        }
        ByteBuffer input = input(stamp);
        byte[] bytes = new byte[input.remaining() + LogEntry.MOST_OVERHEAD_BYTES];
        return Arrays.copyOf(bytes, new LogEntry().writeInput(new UnsafeBuffer(bytes), 0, term, index, input));
    }
}
