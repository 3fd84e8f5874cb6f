package meridian.protocol.soup;

import org.agrona.DirectBuffer;

/**
 * A client's word that it has handled a run of its responses. It travels as a debug packet, reading {@code received FROM THROUGH}.
 * An instance is a reader that can be used again.
 */
public final class Receipt {
    private static final String LABEL = "received ";
    private static final int MOST_DIGITS = 18;

    private long from;
    private long through;

    /** The packet fills the returned buffer. */
    public static DirectBuffer encode(long from, long through) {
        return Fields.packet(Soup.DEBUG, LABEL + from + ' ' + through);
    }

    /** Returns false for any other debug packet. */
    public boolean read(DirectBuffer packet, int offset, int length) {
        int end = offset + length;
        int at = offset + 1;
        for (int index = 0; index < LABEL.length(); index++) {
            if (at == end || packet.getByte(at++) != LABEL.charAt(index)) {
                return false;
            }
        }
        int space = at;
        while (space < end && packet.getByte(space) != ' ') {
            space++;
        }
        from = number(packet, at, space);
        through = number(packet, space + 1, end);
        return from >= 1 && through >= from;
    }

    public long from() {
        return from;
    }

    public long through() {
        return through;
    }

    /** 0 if it is none. */
    private static long number(DirectBuffer packet, int start, int end) {
        long number = 0;
        for (int at = start; at < end; at++) {
            int digit = packet.getByte(at) - '0';
            if (digit < 0 || digit > 9 || at - start == MOST_DIGITS) {
                return 0;
            }
            number = 10 * number + digit;
        }
        return number;
    }
}
