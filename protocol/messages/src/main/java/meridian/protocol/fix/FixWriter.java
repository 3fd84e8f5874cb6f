package meridian.protocol.fix;

import java.nio.ByteBuffer;
import java.nio.ByteOrder;
import java.nio.charset.StandardCharsets;
import java.time.Instant;
import java.time.ZoneOffset;
import java.time.format.DateTimeFormatter;
import java.util.HexFormat;
import java.util.stream.IntStream;
import org.agrona.DirectBuffer;
import org.agrona.concurrent.UnsafeBuffer;

/** Writes one FIX message at a time into a buffer of its own. It allocates only when the second changes. */
public final class FixWriter {
    static final DateTimeFormatter SECONDS =
            DateTimeFormatter.ofPattern("uuuuMMdd-HH:mm:ss").withZone(ZoneOffset.UTC);

    /** The body length comes before the body, so the body starts here and the prefix is written last, backwards. */
    private static final int BODY_START = 32;

    /** By tag: its digits and the equals sign, ready to be stored at once. Half the numbers in a message are tags. */
    private static final int[] OPENINGS = IntStream.range(0, 1000)
            .map(tag -> ByteBuffer.wrap((tag + "=  ").getBytes(StandardCharsets.US_ASCII))
                    .order(ByteOrder.LITTLE_ENDIAN)
                    .getInt())
            .toArray();

    private static final HexFormat HEX = HexFormat.of().withUpperCase();

    private final byte[] bytes = new byte[BODY_START + Fix.MAX_BODY_BYTES + Fix.TRAILER_BYTES];
    private final UnsafeBuffer buffer = new UnsafeBuffer(bytes);
    private final String sender;
    private final String target;
    private final Second sendingSecond = new Second();
    private final Second eventSecond = new Second();
    private int start;
    private int end;

    public FixWriter(String sender, String target) {
        this.sender = sender;
        this.target = target;
    }

    public FixWriter begin(char type, long number, long sendingEpochNanos) {
        end = BODY_START;
        return character(Tag.MSG_TYPE, type).header(number, sendingEpochNanos);
    }

    public FixWriter begin(String type, long number, long sendingEpochNanos) {
        end = BODY_START;
        return text(Tag.MSG_TYPE, type).header(number, sendingEpochNanos);
    }

    private FixWriter header(long number, long sendingEpochNanos) {
        return text(Tag.SENDER_COMP_ID, sender)
                .text(Tag.TARGET_COMP_ID, target)
                .integer(Tag.MSG_SEQ_NUM, number)
                .time(Tag.SENDING_TIME, sendingEpochNanos, sendingSecond);
    }

    public FixWriter character(int tag, char value) {
        open(tag);
        bytes[end++] = (byte) value;
        return close();
    }

    /** Anything but printable ASCII becomes a question mark, so that no value can forge a field. */
    public FixWriter text(int tag, String value) {
        open(tag);
        for (int index = 0; index < value.length(); index++) {
            char character = value.charAt(index);
            bytes[end++] = (byte) (character >= ' ' && character <= '~' ? character : '?');
        }
        return close();
    }

    public FixWriter integer(int tag, long value) {
        return decimal(tag, value, 0);
    }

    /** Two numbers joined by a hyphen. A positive suffix follows another, as ten hexadecimal digits. */
    public FixWriter pair(int tag, long first, long second, long suffix) {
        open(tag);
        digits(first, 1);
        bytes[end++] = '-';
        digits(second, 1);
        if (suffix > 0) {
            bytes[end++] = '-';
            for (int shift = 4 * (Fix.SUFFIX_DIGITS - 1); shift >= 0; shift -= 4) {
                bytes[end++] = (byte) HEX.toLowHexDigit((int) (suffix >>> shift));
            }
        }
        return close();
    }

    /** Writes {@code units × 10^-decimals} with exactly that many decimals. */
    public FixWriter decimal(int tag, long units, int decimals) {
        open(tag);
        if (units < 0) {
            bytes[end++] = '-';
        }
        digits(Math.absExact(units), decimals + 1);
        if (decimals > 0) {
            int point = end - decimals;
            System.arraycopy(bytes, point, bytes, point + 1, decimals);
            bytes[point] = '.';
            end++;
        }
        return close();
    }

    /** In milliseconds, the finest that FIX 4.4 allows. */
    public FixWriter time(int tag, long epochNanos) {
        return time(tag, epochNanos, eventSecond);
    }

    /** Adds the length and the checksum. The message is then at {@link #offset()} in the returned buffer. */
    public DirectBuffer finish() {
        start = BODY_START;
        bytes[--start] = Fix.SEPARATOR;
        for (int rest = end - BODY_START; rest > 0; rest /= 10) {
            bytes[--start] = (byte) ('0' + rest % 10);
        }
        start -= Fix.PREFIX.length;
        System.arraycopy(Fix.PREFIX, 0, bytes, start, Fix.PREFIX.length);
        int checksum = Fix.checksum(bytes, start, end);
        open(Tag.CHECK_SUM);
        digits(checksum, 3);
        close();
        return buffer;
    }

    public int offset() {
        return start;
    }

    public int length() {
        return end - start;
    }

    private FixWriter time(int tag, long epochNanos, Second second) {
        open(tag);
        end += buffer.putStringWithoutLengthAscii(end, second.textOf(epochNanos / 1_000_000_000));
        bytes[end++] = '.';
        digits(epochNanos / 1_000_000 % 1000, 3);
        return close();
    }

    private void open(int tag) {
        if (tag < OPENINGS.length) {
            buffer.putInt(end, OPENINGS[tag], ByteOrder.LITTLE_ENDIAN);
            end += tag < 10 ? 2 : tag < 100 ? 3 : 4;
        } else {
            digits(tag, 1);
            bytes[end++] = '=';
        }
    }

    private FixWriter close() {
        bytes[end++] = Fix.SEPARATOR;
        return this;
    }

    private void digits(long value, int atLeast) {
        int count = 1;
        for (long bound = 10; count < 19 && value >= bound; bound *= 10) {
            count++;
        }
        int first = end;
        end += Math.max(count, atLeast);
        long rest = value;
        for (int index = end - 1; index >= first; index--) {
            bytes[index] = (byte) ('0' + rest % 10);
            rest /= 10;
        }
    }

    private static final class Second {
        private long epochSecond = -1;
        private String text;

        String textOf(long wanted) {
            if (wanted != epochSecond) {
                epochSecond = wanted;
                text = SECONDS.format(Instant.ofEpochSecond(wanted));
            }
            return text;
        }
    }
}
