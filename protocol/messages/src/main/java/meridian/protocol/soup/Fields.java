package meridian.protocol.soup;

import java.nio.charset.StandardCharsets;
import org.agrona.DirectBuffer;
import org.agrona.concurrent.UnsafeBuffer;

/** SoupBinTCP's fixed-width ASCII fields, padded with spaces. */
final class Fields {
    static final int SESSION_BYTES = 10;
    static final int NUMBER_BYTES = 20;

    private Fields() {}

    static DirectBuffer packet(byte type, String payload) {
        return new UnsafeBuffer(((char) type + payload).getBytes(StandardCharsets.US_ASCII));
    }

    static String padLeft(String value, int width) {
        return padding(value, width) + value;
    }

    static String padRight(String value, int width) {
        return value + padding(value, width);
    }

    private static String padding(String value, int width) {
        if (value.length() > width) {
            throw new IllegalArgumentException("a value is too long for its field of " + width + " characters");
        }
        return " ".repeat(width - value.length());
    }

    static String text(DirectBuffer packet, int offset, int width) throws MalformedPacketException {
        byte[] bytes = new byte[width];
        packet.getBytes(offset, bytes);
        for (byte character : bytes) {
            if (character < ' ' || character > '~') {
                throw new MalformedPacketException("a text field is not printable ASCII");
            }
        }
        return new String(bytes, StandardCharsets.US_ASCII).strip();
    }

    /** A blank field is 0. */
    static long number(String digits) throws MalformedPacketException {
        try {
            long number = digits.isEmpty() ? 0 : Long.parseLong(digits);
            if (number >= 0) {
                return number;
            }
        } catch (NumberFormatException e) {
            // Reported below, without the text.
        }
        throw new MalformedPacketException("a numeric field is not a decimal number below 2^63");
    }
}
