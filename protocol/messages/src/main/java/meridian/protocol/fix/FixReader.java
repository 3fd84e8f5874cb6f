package meridian.protocol.fix;

import java.util.function.Consumer;
import org.agrona.DirectBuffer;

/** Cuts one connection's bytes into FIX messages and checks their length and checksum. */
public final class FixReader {
    /** Some engines pad the body length with zeros. */
    private static final int MAX_LENGTH_DIGITS = 9;

    static final String FIELDS = "MsgType must be the third field, and each field of the form tag=value";
    static final String LENGTHS = "BodyLength must be from 1 to " + Fix.MAX_BODY_BYTES;
    private static final int ANY_VERSION_BYTES = "8=FIX".length();
    private static final int BEGIN_STRING_BYTES = "8=FIX.4.4".length();

    private static final int CAPACITY = 4 * Fix.MAX_BODY_BYTES;

    private static final byte[] NOTHING = {};

    /**
     * The 32 kB in which messages are taken apart. A thread's readers may share one, if none is called from another's handler. With
     * thousands of connections it then stays in the cache.
     */
    public static final class Workspace {
        /** Fields are read in whole words. */
        private final byte[] bytes = new byte[CAPACITY + Long.BYTES];

        private final FixMessage message = new FixMessage(bytes);
    }

    private final byte[] bytes;
    private final FixMessage message;
    private final Consumer<FixMessage> handler;
    private final Consumer<String> onGarbled;
    private int filled;

    /** Between calls, the beginning of a message. */
    private byte[] unfinished = NOTHING;

    /** What is still to come of a message that is too long. */
    private int unwanted;

    /** One that throws at a garbled message. */
    public FixReader(Consumer<FixMessage> handler) {
        this(((Consumer<FixMessage>) FixMessage::checkWhole).andThen(handler), reason -> {
            throw new FixFormatException(reason);
        });
    }

    /**
     * @param handler also gets messages that would be no better if they were sent again, and must {@link FixMessage#checkWhole check} for those
     * @param onGarbled is told why some bytes are passed over. Another version of FIX still throws
     */
    public FixReader(Consumer<FixMessage> handler, Consumer<String> onGarbled) {
        this(new Workspace(), handler, onGarbled);
    }

    public FixReader(Workspace workspace, Consumer<FixMessage> handler, Consumer<String> onGarbled) {
        bytes = workspace.bytes;
        message = workspace.message;
        this.handler = handler;
        this.onGarbled = onGarbled;
    }

    /** Hands over every message that these bytes complete. After a {@link FixFormatException} it must not be used. */
    public void read(DirectBuffer source, int offset, int length) {
        System.arraycopy(unfinished, 0, bytes, 0, filled);
        int taken = 0;
        while (taken < length) {
            int chunk = Math.min(length - taken, CAPACITY - filled);
            source.getBytes(offset + taken, bytes, filled, chunk);
            taken += chunk;
            filled += chunk;

            int start = 0;
            for (int end = takeMessageAt(0); end > 0; end = takeMessageAt(start)) {
                start = end;
            }
            filled -= start;
            System.arraycopy(bytes, start, bytes, 0, filled);
        }
        if (filled > unfinished.length) {
            unfinished = new byte[2 * filled];
        }
        System.arraycopy(bytes, 0, unfinished, 0, filled);
    }

    /** Hands over the message that starts here and returns where the next may start, or 0 if it is not all there yet. */
    private int takeMessageAt(int start) {
        if (unwanted > 0) {
            int dropped = Math.min(unwanted, filled - start);
            unwanted -= dropped;
            return dropped == 0 ? 0 : start + dropped;
        }
        int at = start;
        for (byte expected : Fix.PREFIX) {
            if (at == filled) {
                return 0;
            }
            if (bytes[at++] != expected) {
                String reason = "a message must start with 8=FIX.4.4 and its BodyLength";
                if (at - start > ANY_VERSION_BYTES && at - start <= BEGIN_STRING_BYTES) {
                    throw new FixFormatException(reason);
                }
                return passOver(start, reason);
            }
        }
        int lastDigit = at + MAX_LENGTH_DIGITS;
        int bodyLength = 0;
        while (at < filled && at < lastDigit && FixMessage.isDigit(bytes[at])) {
            bodyLength = bodyLength * 10 + bytes[at++] - '0';
        }
        if (at == filled) {
            return 0;
        }
        if (bytes[at] != Fix.SEPARATOR || bodyLength == 0) {
            return passOver(start, LENGTHS);
        }
        int bodyStart = at + 1;
        if (bodyLength > Fix.MAX_BODY_BYTES) {
            return takeBeginning(bodyStart, bodyLength);
        }
        int bodyEnd = bodyStart + bodyLength;
        if (bodyEnd + Fix.TRAILER_BYTES > filled) {
            return 0;
        }
        if (!isTrailerAt(bodyEnd)) {
            return passOver(start, "BodyLength does not end at the CheckSum");
        }
        if (!isChecksumAt(bodyEnd, Fix.checksum(bytes, start, bodyEnd))) {
            onGarbled.accept("the CheckSum is wrong");
        } else if (message.index(bodyStart, bodyEnd) && (!message.hasStrayBytes() || message.flag(Tag.POSS_DUP_FLAG))) {
            handler.accept(message);
        } else {
            onGarbled.accept(FIELDS);
        }
        return bodyEnd + Fix.TRAILER_BYTES;
    }

    /** For a message that is too long. Its header is enough to reject it. */
    private int takeBeginning(int bodyStart, int bodyLength) {
        int end = bodyStart + Fix.MAX_BODY_BYTES;
        if (end > filled) {
            return 0;
        }
        while (bytes[end - 1] != Fix.SEPARATOR) {
            end--;
        }
        if (!message.index(bodyStart, end, bodyLength)) {
            throw new FixFormatException(LENGTHS);
        }
        unwanted = bodyLength + Fix.TRAILER_BYTES;
        handler.accept(message);
        return bodyStart;
    }

    private int passOver(int start, String reason) {
        onGarbled.accept(reason);
        int next = start + 1;
        while (next < filled && bytes[next] != Fix.PREFIX[0]) {
            next++;
        }
        return next;
    }

    private boolean isTrailerAt(int at) {
        return bytes[at - 1] == Fix.SEPARATOR && bytes[at] == '1' && bytes[at + 1] == '0' && bytes[at + 2] == '=';
    }

    private boolean isChecksumAt(int at, int checksum) {
        return bytes[at + 3] == '0' + checksum / 100
                && bytes[at + 4] == '0' + checksum / 10 % 10
                && bytes[at + 5] == '0' + checksum % 10
                && bytes[at + 6] == Fix.SEPARATOR;
    }
}
