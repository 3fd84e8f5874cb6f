package meridian.protocol.fix;

import java.nio.ByteBuffer;
import java.nio.ByteOrder;
import java.nio.charset.StandardCharsets;
import java.time.Instant;
import java.time.ZoneOffset;
import java.time.format.DateTimeFormatter;
import java.util.Arrays;
import java.util.HexFormat;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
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

    private static final long[] POWERS_OF_TEN =
            LongStream.iterate(1, power -> 10 * power).limit(19).toArray();
    private static final long NINE_DIGITS = 100_000_000;
    private static final long EIGHT_ZEROS = 0x3030_3030_3030_3030L;

    private static final HexFormat HEX = HexFormat.of().withUpperCase();

    private final byte[] bytes = new byte[BODY_START + Fix.MAX_BODY_BYTES + Fix.TRAILER_BYTES + Long.BYTES];
    private final UnsafeBuffer buffer = new UnsafeBuffer(bytes);
    private final byte[] compIds;
    private final Second sendingSecond = new Second();
    private final Second eventSecond = new Second();
    private int start;
    private int end;

    public FixWriter(String sender, String target) {
        text(Tag.SENDER_COMP_ID, sender).text(Tag.TARGET_COMP_ID, target);
        compIds = Arrays.copyOf(bytes, end);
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
        append(compIds);
        return integer(Tag.MSG_SEQ_NUM, number).time(Tag.SENDING_TIME, sendingEpochNanos, sendingSecond);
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
        open(tag);
        digits(magnitude(value), 1);
        return close();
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
        long magnitude = magnitude(units);
        if (decimals > 0 && decimals < Long.BYTES) {
            shortDecimal(magnitude, decimals);
            return close();
        }
        long one = decimals < POWERS_OF_TEN.length ? POWERS_OF_TEN[decimals] : 0;
        long whole = one == 0 ? 0 : magnitude / one;
        digits(whole, 1);
        if (decimals > 0) {
            bytes[end++] = '.';
            digits(magnitude - whole * one, decimals);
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
        append(second.textOf(epochNanos / 1_000_000_000));
        bytes[end++] = '.';
        digits(epochNanos / 1_000_000 % 1000, 3);
        return close();
    }

    private void open(int tag) {
        if (tag < OPENINGS.length) {
            Fix.WORDS.set(bytes, end, (long) OPENINGS[tag]);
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

    private void append(byte[] text) {
        System.arraycopy(text, 0, bytes, end, text.length);
        end += text.length;
    }

    /** Writes the sign, if there is one. */
    private long magnitude(long value) {
        bytes[end] = '-';
        end += (int) (value >>> (Long.SIZE - 1));
        return Math.absExact(value);
    }

    private void digits(long value, int atLeast) {
        if (value < NINE_DIGITS && atLeast <= Long.BYTES) {
            upToEightDigits(value, atLeast);
        } else {
            digits(value / NINE_DIGITS, Math.max(1, atLeast - Long.BYTES));
            upToEightDigits(value % NINE_DIGITS, Long.BYTES);
        }
    }

    private void upToEightDigits(long value, int atLeast) {
        long digits = eightDigits(value);
        int unwanted = Math.min(Long.numberOfTrailingZeros(digits) / Byte.SIZE, Long.BYTES - atLeast);
        Fix.WORDS.set(bytes, end, (digits | EIGHT_ZEROS) >>> (Byte.SIZE * unwanted));
        end += Long.BYTES - unwanted;
    }

    /** The point falls among the last eight digits, so they are worked out once and written on both sides of it. */
    private void shortDecimal(long magnitude, int decimals) {
        long leading = magnitude / NINE_DIGITS;
        long digits = eightDigits(magnitude - leading * NINE_DIGITS);
        int beforePoint = Long.BYTES - decimals;
        int unwanted = 0;
        if (leading == 0) {
            unwanted = Math.min(Long.numberOfTrailingZeros(digits) / Byte.SIZE, beforePoint - 1);
        } else {
            digits(leading, 1);
        }
        int point = end + beforePoint - unwanted;
        Fix.WORDS.set(bytes, end, (digits | EIGHT_ZEROS) >>> (Byte.SIZE * unwanted));
        bytes[point] = '.';
        Fix.WORDS.set(bytes, point + 1, (digits | EIGHT_ZEROS) >>> (Byte.SIZE * beforePoint));
        end = point + 1 + decimals;
    }

    /** Splits the number into fours, pairs and digits within one word. A loop over the digits would be mispredicted for most numbers. */
    private static long eightDigits(long value) {
        long upper = value * 109_951_163 >>> 40; // A division by 10,000.
        long fours = upper | ((value - 10_000 * upper) << 32);
        long hundreds = ((fours * 10_486) >>> 20) & 0x0000_007F_0000_007FL;
        long pairs = hundreds | ((fours - 100 * hundreds) << 16);
        long tens = ((pairs * 103) >>> 10) & 0x000F_000F_000F_000FL;
        return tens | ((pairs - 10 * tens) << 8);
    }

    private static final class Second {
        private long epochSecond = -1;
        private byte[] text;

        byte[] textOf(long wanted) {
            if (wanted != epochSecond) {
                epochSecond = wanted;
                text = SECONDS.format(Instant.ofEpochSecond(wanted)).getBytes(StandardCharsets.US_ASCII);
            }
            return text;
        }
    }
}
