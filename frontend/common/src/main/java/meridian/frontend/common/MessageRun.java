package meridian.frontend.common;

import java.util.Arrays;
import java.util.concurrent.TimeUnit;
import meridian.platform.memory.WordSum;
import meridian.protocol.Envelope;
import org.agrona.DirectBuffer;
import org.agrona.ExpandableArrayBuffer;
import org.agrona.MutableDirectBuffer;

/**
 * Consecutive messages of one stream, laid end to end in the form in which clients are sent them. Those of a quiet stream may lie
 * here for days, so each has a checksum.
 */
public final class MessageRun {
    /** How many messages a {@link Cursor} vouches for, from its next one on. */
    public static final int CHECKED_AT_ONCE = 512;

    /** All the clients that are sent a message in one cycle share one check of it. */
    private static final long CHECK_HOLDS_NANOS = TimeUnit.MILLISECONDS.toNanos(1);

    /** A message is summed here. In its run, reading it back would wait for memory that writing it need not wait for. */
    private static final ThreadLocal<ExpandableArrayBuffer> DRAFT = ThreadLocal.withInitial(ExpandableArrayBuffer::new);

    private final ExpandableArrayBuffer bytes = new ExpandableArrayBuffer(0);

    /** Where each message starts, and then where the last ends. */
    private int[] offsets = new int[2];

    private int[] checksums = new int[2];
    private long first;
    private int count;
    private int length;
    private int checkedFrom;
    private int checkedEnd;
    private long checkedAtNanos;

    /** Turns a message of the core's output into what is kept of it. */
    @FunctionalInterface
    public interface Encoding {
        /** Returns the number of bytes written. */
        int write(DirectBuffer message, int offset, int length, MutableDirectBuffer to, int at);
    }

    /** The number must follow the last, if there is one. */
    void append(long number, DirectBuffer message, int offset, int messageLength, Encoding encoding) {
        if (count == 0) {
            first = number;
        } else if (number != end()) {
            throw new IllegalStateException("number " + number + " came in place of " + end());
        }
        if (count + 1 == offsets.length) {
            offsets = Arrays.copyOf(offsets, 2 * offsets.length);
            checksums = Arrays.copyOf(checksums, offsets.length);
        }
        ExpandableArrayBuffer draft = DRAFT.get();
        int draftLength = encoding.write(message, offset, messageLength, draft, 0);
        checksums[count] = checksum(number, draft, 0, draftLength);
        bytes.putBytes(length, draft, 0, draftLength);
        length += draftLength;
        offsets[++count] = length;
    }

    /** Checks this message, which it must hold, and those after it. If one is damaged, the run is emptied. */
    boolean check(long number, long nowNanos) {
        int from = (int) (number - first);
        if (nowNanos - checkedAtNanos > CHECK_HOLDS_NANOS || from < checkedFrom || from > checkedEnd) {
            checkedAtNanos = nowNanos;
            checkedFrom = checkedEnd = from;
        }
        for (int end = Math.min(count, from + CHECKED_AT_ONCE); checkedEnd < end; checkedEnd++) {
            if (!isSound(checkedEnd)) {
                clear();
                return false;
            }
        }
        return true;
    }

    /** For a message that it holds. */
    long timeNanos(long number, int prefixBytes) {
        return isSound((int) (number - first))
                ? Envelope.timeNanos(bytes, offset(number) + prefixBytes)
                : Cursor.UNKNOWN_AGE;
    }

    private boolean isSound(int index) {
        int start = offsets[index];
        int end = offsets[index + 1];
        return start >= 0
                && end - (long) start >= Long.BYTES
                && end <= bytes.capacity()
                && checksums[index] == checksum(first + index, bytes, start, end - start);
    }

    private static int checksum(long number, DirectBuffer message, int offset, int length) {
        return Long.hashCode(WordSum.of(WordSum.mix(length, number), message, offset, length));
    }

    MessageRun in(Encoding other, int prefixBytes) {
        MessageRun copy = new MessageRun();
        for (int index = 0; index < count; index++) {
            if (!isSound(index)) {
                return new MessageRun();
            }
            int start = offsets[index] + prefixBytes;
            copy.append(first + index, bytes, start, offsets[index + 1] - start, other);
        }
        return copy;
    }

    /** Returns an empty run: this one, unless it is left with far more memory than it last needed. */
    MessageRun recycle() {
        return bytes.capacity() > 4 * length() + 1024 ? new MessageRun() : clear();
    }

    MessageRun clear() {
        count = 0;
        length = 0;
        checkedFrom = checkedEnd = 0;
        return this;
    }

    boolean holds(long number) {
        return number >= first && number < end();
    }

    int length() {
        return length;
    }

    /** The number after its last. */
    public long end() {
        return first + count;
    }

    public DirectBuffer bytes() {
        return bytes;
    }

    /** For any number that it holds, and for {@link #end}. */
    public int offset(long number) {
        return offsets[(int) (number - first)];
    }
}
