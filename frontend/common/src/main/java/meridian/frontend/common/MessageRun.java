package meridian.frontend.common;

import java.util.Arrays;
import org.agrona.DirectBuffer;
import org.agrona.ExpandableArrayBuffer;
import org.agrona.MutableDirectBuffer;

/** Consecutive messages of one stream, laid end to end in the form in which clients are sent them. */
public final class MessageRun {
    private final ExpandableArrayBuffer bytes = new ExpandableArrayBuffer(0);

    /** Where each message starts, and then where the last ends. */
    private int[] offsets = new int[2];

    private long first;
    private int count;

    /** Turns a message of the core's output into what is kept of it. */
    @FunctionalInterface
    public interface Encoding {
        /** Returns the number of bytes written. */
        int write(DirectBuffer message, int offset, int length, MutableDirectBuffer to, int at);
    }

    /** The number must follow the last, if there is one. */
    void append(long number, DirectBuffer message, int offset, int length, Encoding encoding) {
        if (count == 0) {
            first = number;
        } else if (number != end()) {
            throw new IllegalStateException("number " + number + " came in place of " + end());
        }
        if (count + 1 == offsets.length) {
            offsets = Arrays.copyOf(offsets, 2 * offsets.length);
        }
        offsets[count + 1] = offsets[count] + encoding.write(message, offset, length, bytes, offsets[count]);
        count++;
    }

    MessageRun in(Encoding other, int prefixBytes) {
        MessageRun copy = new MessageRun();
        for (int index = 0; index < count; index++) {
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
        return this;
    }

    boolean holds(long number) {
        return number >= first && number < end();
    }

    int length() {
        return offsets[count];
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
