package meridian.protocol.fix;

import java.nio.ByteBuffer;
import java.nio.ByteOrder;
import java.nio.charset.StandardCharsets;
import java.time.Instant;
import java.time.ZoneOffset;
import java.time.format.DateTimeFormatter;
import java.time.format.ResolverStyle;
import java.util.Arrays;
import java.util.HexFormat;
import java.util.Map;
import java.util.stream.IntStream;
import org.agrona.DirectBuffer;
import org.agrona.concurrent.UnsafeBuffer;

/** Writes one FIX message at a time into a buffer of its own. It allocates only when the second changes. */
public final class FixWriter {
    static final DateTimeFormatter SECONDS = DateTimeFormatter.ofPattern("uuuuMMdd-HH:mm:ss")
            .withResolverStyle(ResolverStyle.STRICT)
            .withZone(ZoneOffset.UTC);

    /** The body length comes before the body, so the body starts here and the prefix is written last, backwards. */
    private static final int BODY_START = 32;

    /** By tag: its digits and the equals sign, ready to be stored at once. Half the numbers in a message are tags. */
    private static final int[] OPENINGS = IntStream.range(0, 1000)
            .map(tag -> ByteBuffer.wrap((tag + "=\0\0").getBytes(StandardCharsets.US_ASCII))
                    .order(ByteOrder.LITTLE_ENDIAN)
                    .getInt())
            .toArray();

    private static final HexFormat HEX = HexFormat.of().withUpperCase();

    private final byte[] bytes = new byte[BODY_START + Fix.MAX_BODY_BYTES + Fix.TRAILER_BYTES + Long.BYTES];
    private final UnsafeBuffer buffer = new UnsafeBuffer(bytes);
    private final byte[] compIds;
    private final Timestamp sendingTime = new Timestamp();
    private final Timestamp eventTime = new Timestamp();
    private int start;
    private int end;

    public FixWriter(String sender, String target) {
        this(sender, target, Map.of());
    }

    /** @param route further fields for every header, by tag */
    public FixWriter(String sender, String target, Map<Integer, String> route) {
        text(Tag.SENDER_COMP_ID, sender).text(Tag.TARGET_COMP_ID, target);
        route.forEach(this::text);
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
        end = append(end, compIds);
        return integer(Tag.MSG_SEQ_NUM, number).time(Tag.SENDING_TIME, sendingEpochNanos, sendingTime);
    }

    public FixWriter character(int tag, char value) {
        int at = open(tag);
        bytes[at] = (byte) value;
        return close(at + 1);
    }

    /** Anything but printable ASCII becomes a question mark, so that no value can forge a field. */
    public FixWriter text(int tag, String value) {
        int at = open(tag);
        for (int index = 0; index < value.length(); index++) {
            char character = value.charAt(index);
            bytes[at++] = (byte) (character >= ' ' && character <= '~' ? character : '?');
        }
        return close(at);
    }

    public FixWriter integer(int tag, long value) {
        return close(Digits.write(bytes, sign(open(tag), value), Math.absExact(value), 1));
    }

    /** Two numbers joined by a hyphen. A positive suffix follows another, as ten hexadecimal digits. */
    public FixWriter pair(int tag, long first, long second, long suffix) {
        return close(writePair(bytes, open(tag), first, second, suffix));
    }

    static String pair(long first, long second, long suffix) {
        byte[] text = new byte[2 * (Digits.MOST + Fix.SUFFIX_DIGITS) + Long.BYTES];
        return new String(text, 0, writePair(text, 0, first, second, suffix), StandardCharsets.US_ASCII);
    }

    private static int writePair(byte[] bytes, int from, long first, long second, long suffix) {
        int at = Digits.write(bytes, from, first, 1);
        bytes[at] = '-';
        at = Digits.write(bytes, at + 1, second, 1);
        if (suffix > 0) {
            bytes[at++] = '-';
            for (int shift = 4 * (Fix.SUFFIX_DIGITS - 1); shift >= 0; shift -= 4) {
                bytes[at++] = (byte) HEX.toLowHexDigit((int) (suffix >>> shift));
            }
        }
        return at;
    }

    /** Writes {@code units × 10^-decimals} with exactly that many decimals. */
    public FixWriter decimal(int tag, long units, int decimals) {
        return close(Digits.writeDecimal(bytes, sign(open(tag), units), Math.absExact(units), decimals));
    }

    /** In milliseconds, the finest that FIX 4.4 allows. */
    public FixWriter time(int tag, long epochNanos) {
        return time(tag, epochNanos, eventTime);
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
        close(Digits.write(bytes, open(Tag.CHECK_SUM), checksum, 3));
        return buffer;
    }

    public int offset() {
        return start;
    }

    public int length() {
        return end - start;
    }

    private FixWriter time(int tag, long epochNanos, Timestamp last) {
        return close(append(open(tag), last.textOf(epochNanos / 1_000_000)));
    }

    /** Returns where the value goes. */
    private int open(int tag) {
        int at = end;
        if (tag < OPENINGS.length) {
            Fix.WORDS.set(bytes, at, (long) OPENINGS[tag]);
            return at + Integer.BYTES - (Integer.numberOfLeadingZeros(OPENINGS[tag]) >>> 3);
        }
        at = Digits.write(bytes, at, tag, 1);
        bytes[at] = '=';
        return at + 1;
    }

    private FixWriter close(int at) {
        bytes[at] = Fix.SEPARATOR;
        end = at + 1;
        return this;
    }

    private int append(int at, byte[] text) {
        System.arraycopy(text, 0, bytes, at, text.length);
        return at + text.length;
    }

    private int sign(int at, long value) {
        bytes[at] = '-';
        return at + (int) (value >>> (Long.SIZE - 1));
    }

    /** Hundreds of messages in a row can have the same. */
    private static final class Timestamp {
        private long epochMilli = Long.MIN_VALUE;
        private byte[] text;

        byte[] textOf(long wanted) {
            if (wanted != epochMilli) {
                if (wanted / 1_000 != epochMilli / 1_000) {
                    text = (SECONDS.format(Instant.ofEpochSecond(wanted / 1_000)) + ".000")
                            .getBytes(StandardCharsets.US_ASCII);
                }
                epochMilli = wanted;
                for (int at = text.length - 1, rest = Math.floorMod(wanted, 1_000); text[at] != '.'; at--, rest /= 10) {
                    text[at] = (byte) ('0' + rest % 10);
                }
            }
            return text;
        }
    }
}
