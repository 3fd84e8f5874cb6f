package meridian.protocol.fix;

import java.util.function.Consumer;
import org.agrona.DirectBuffer;

/** Cuts one connection's bytes into FIX messages and checks their length and checksum. */
public final class FixReader {
    /** Some engines pad the body length with zeros. */
    private static final int MAX_LENGTH_DIGITS = 9;

    private final byte[] bytes = new byte[4 * Fix.MAX_BODY_BYTES];
    private final FixMessage message = new FixMessage(bytes);
    private final Consumer<FixMessage> handler;
    private int filled;

    public FixReader(Consumer<FixMessage> handler) {
        this.handler = handler;
    }

    /** Hands over every message that these bytes complete. After a {@link FixFormatException} it must not be used. */
    public void read(DirectBuffer source, int offset, int length) {
        int taken = 0;
        while (taken < length) {
            int chunk = Math.min(length - taken, bytes.length - filled);
            source.getBytes(offset + taken, bytes, filled, chunk);
            taken += chunk;
            filled += chunk;

            int start = 0;
            for (int end = endOfMessageAt(0); end > 0; end = endOfMessageAt(start)) {
                handler.accept(message);
                start = end;
            }
            filled -= start;
            System.arraycopy(bytes, start, bytes, 0, filled);
        }
    }

    /** Indexes the message that starts here and returns its end, or 0 if it is not all there yet. */
    private int endOfMessageAt(int start) {
        int at = start;
        for (byte expected : Fix.PREFIX) {
            if (at == filled) {
                return 0;
            }
            if (bytes[at++] != expected) {
                throw new FixFormatException("a message must start with 8=FIX.4.4 and its BodyLength");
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
        if (bytes[at] != Fix.SEPARATOR || bodyLength == 0 || bodyLength > Fix.MAX_BODY_BYTES) {
            throw new FixFormatException("BodyLength must be from 1 to " + Fix.MAX_BODY_BYTES);
        }
        int bodyStart = at + 1;
        int bodyEnd = bodyStart + bodyLength;
        if (bodyEnd + Fix.TRAILER_BYTES > filled) {
            return 0;
        }
        checkTrailer(bodyEnd, Fix.checksum(bytes, start, bodyEnd));
        message.index(bodyStart, bodyEnd);
        return bodyEnd + Fix.TRAILER_BYTES;
    }

    private void checkTrailer(int at, int checksum) {
        if (bytes[at - 1] != Fix.SEPARATOR || bytes[at] != '1' || bytes[at + 1] != '0' || bytes[at + 2] != '=') {
            throw new FixFormatException("BodyLength does not end at the CheckSum");
        }
        if (bytes[at + 3] != '0' + checksum / 100
                || bytes[at + 4] != '0' + checksum / 10 % 10
                || bytes[at + 5] != '0' + checksum % 10
                || bytes[at + 6] != Fix.SEPARATOR) {
            throw new FixFormatException("the CheckSum is wrong");
        }
    }
}
