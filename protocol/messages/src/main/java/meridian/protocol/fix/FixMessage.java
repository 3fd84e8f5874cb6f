package meridian.protocol.fix;

import java.math.BigDecimal;
import java.nio.charset.StandardCharsets;
import java.time.DateTimeException;
import java.time.Instant;
import java.util.Arrays;
import java.util.HexFormat;
import org.agrona.collections.Int2IntHashMap;
import org.agrona.collections.IntArrayList;

/**
 * A received message, valid until the reader's next one. Asking for a field that is missing or malformed throws {@link
 * FixFormatException}. Tags above 1,023 are read only by {@link #laterField}, and of a repeated tag the last counts.
 */
public final class FixMessage {
    private static final int TAGS = 1024;
    private static final int MAX_IDENTIFIER_BYTES = 64;
    private static final int MAX_TAG_DIGITS = 9;
    private static final int MAX_PASSED_OVER_BYTES = 1 << 20;
    private static final long SEPARATORS = 0x0101_0101_0101_0101L;
    private static final int SECOND_BYTES = "20270104-15:00:00".length();

    private final byte[] bytes;
    private final int[] starts = new int[TAGS];
    private final int[] ends = new int[TAGS];
    private final long[] seenIn = new long[TAGS];
    private final byte[] parsedSecond = new byte[SECOND_BYTES];
    private long parsedEpochSecond = -1;
    private long generation;
    private int emptyTag;
    private int bodyBytes;
    private boolean hasStrayBytes;

    /** Where the value of each tag above the indexed ones starts. */
    private final Int2IntHashMap laterStarts = new Int2IntHashMap(-1);

    private final IntArrayList tags = new IntArrayList();

    FixMessage(byte[] bytes) {
        this.bytes = bytes;
    }

    boolean index(int from, int to) {
        return index(from, to, to - from);
    }

    /** Finds the fields of a body, or of its beginning, that is known to end with a separator. Returns false unless MsgType is the first. */
    boolean index(int from, int to, int wholeBytes) {
        generation++;
        tags.clear();
        if (!laterStarts.isEmpty()) {
            laterStarts.clear();
        }
        emptyTag = FixFormatException.NO_TAG;
        bodyBytes = wholeBytes;
        hasStrayBytes = false;
        int previousTag = FixFormatException.NO_TAG;
        for (int at = from; at < to; at++) {
            int tagEnd = Digits.end(bytes, at);
            boolean isField = tagEnd > at && tagEnd - at <= MAX_TAG_DIGITS && bytes[tagEnd] == '=';
            int tag = isField ? (int) Digits.read(bytes, at, tagEnd) : FixFormatException.NO_TAG;
            if (at == from && tag != Tag.MSG_TYPE) {
                return false;
            }
            int start = tagEnd + 1;
            at = Tag.givesLengthOf(previousTag, tag) ? endOfData(previousTag, start, to) : nextSeparator(at);
            if (!isField) {
                hasStrayBytes = true;
            } else if (at == start) {
                emptyTag = tag;
            } else if (tag < TAGS) {
                starts[tag] = start;
                ends[tag] = at;
                seenIn[tag] = generation;
                tags.addInt(tag);
            } else {
                laterStarts.put(tag, start);
                tags.addInt(tag);
            }
            previousTag = tag;
        }
        return has(Tag.MSG_TYPE);
    }

    /** Data may hold any bytes. If its length is wrong, nothing after it can be told from data. */
    private int endOfData(int lengthTag, int start, int to) {
        boolean isNumber = has(lengthTag)
                && ends[lengthTag] - starts[lengthTag] <= MAX_TAG_DIGITS
                && Digits.end(bytes, starts[lengthTag]) == ends[lengthTag];
        long end = isNumber ? start + integer(lengthTag) : to;
        if (end < to && bytes[(int) end] == Fix.SEPARATOR) {
            return (int) end;
        }
        hasStrayBytes = true;
        return to - 1;
    }

    boolean hasStrayBytes() {
        return hasStrayBytes;
    }

    /** Whether it claims to be so long that the reader could be passing over later messages for hours. */
    public boolean isEndless() {
        return bodyBytes > MAX_PASSED_OVER_BYTES;
    }

    /** Throws if only a part of it could be read, which is good for nothing but to reject it by its number. */
    public void checkWhole() {
        if (bodyBytes > Fix.MAX_BODY_BYTES || hasStrayBytes) {
            throw bodyBytes > Fix.MAX_BODY_BYTES
                    ? FixFormatException.incorrect(Tag.BODY_LENGTH, FixReader.LENGTHS)
                    : new FixFormatException(FixReader.FIELDS);
        }
    }

    private int nextSeparator(int from) {
        for (int at = from; ; at += Long.BYTES) {
            long zeroAtOne = (long) Fix.WORDS.get(bytes, at) ^ SEPARATORS;
            long found = (zeroAtOne - SEPARATORS) & ~zeroAtOne & (SEPARATORS << 7);
            if (found != 0) {
                return at + (Long.numberOfTrailingZeros(found) >>> 3);
            }
        }
    }

    /** Throws if any field has no value. Such a field otherwise counts as missing. */
    public void checkValues() {
        if (emptyTag != FixFormatException.NO_TAG) {
            throw new FixFormatException(
                    SessionRejectReason.TAG_WITHOUT_VALUE, emptyTag, "tag " + emptyTag + " has no value");
        }
    }

    /** The message type, or 0 for one of several characters. */
    public char type() {
        int start = startOf(Tag.MSG_TYPE);
        return ends[Tag.MSG_TYPE] - start == 1 ? (char) bytes[start] : 0;
    }

    /** For a type of two characters. */
    public boolean isOfType(String type) {
        int start = startOf(Tag.MSG_TYPE);
        return ends[Tag.MSG_TYPE] - start == 2 && bytes[start] == type.charAt(0) && bytes[start + 1] == type.charAt(1);
    }

    public boolean has(int tag) {
        return seenIn[tag] == generation;
    }

    public boolean flag(int tag) {
        return has(tag) && bytes[starts[tag]] == 'Y';
    }

    public String text(int tag) {
        int start = startOf(tag);
        return new String(bytes, start, ends[tag] - start, StandardCharsets.US_ASCII);
    }

    /** How many fields with a value it has, from MsgType on. */
    public int fieldCount() {
        return tags.size();
    }

    public int tagAt(int field) {
        return tags.getInt(field);
    }

    /** For a tag that FIX 4.4 lacks. It is empty if the message has none. */
    public String laterField(int tag) {
        int start = laterStarts.get(tag);
        int end = start;
        while (end >= 0 && bytes[end] != Fix.SEPARATOR) {
            end++;
        }
        return start < 0 ? "" : new String(bytes, start, end - start, StandardCharsets.US_ASCII);
    }

    public char character(int tag) {
        int start = startOf(tag);
        if (ends[tag] != start + 1) {
            throw malformed(tag);
        }
        return (char) bytes[start];
    }

    /** A number that is not negative, as FIX writes it: digits with at most one point, and no exponent. */
    public BigDecimal decimal(int tag) {
        String text = identifier(tag);
        for (int at = starts[tag]; at < ends[tag]; at++) {
            if (!isDigit(bytes[at]) && bytes[at] != '.') {
                throw malformed(tag);
            }
        }
        try {
            return new BigDecimal(text);
        } catch (NumberFormatException e) {
            throw malformed(tag);
        }
    }

    /** A text that is short enough to be sent back. */
    public String identifier(int tag) {
        if (ends[tag] - startOf(tag) > MAX_IDENTIFIER_BYTES) {
            throw FixFormatException.incorrect(tag, "tag " + tag + " is longer than " + MAX_IDENTIFIER_BYTES);
        }
        return text(tag);
    }

    /** A whole number, not negative. */
    public long integer(int tag) {
        return digits(tag, startOf(tag), ends[tag], false);
    }

    /** A decimal number in units of its last digit: 12.50 is 1250. */
    public long units(int tag) {
        int start = startOf(tag);
        return bytes[start] == '-' ? -digits(tag, start + 1, ends[tag], true) : digits(tag, start, ends[tag], true);
    }

    /** The first of two numbers joined by a hyphen. */
    public long firstOfPair(int tag) {
        int start = startOf(tag);
        return digits(tag, start, Digits.end(bytes, start), false);
    }

    /** The ten hexadecimal digits that follow a last hyphen, or 0 if there are none. */
    public long suffixOfPair(int tag) {
        int first = ends[tag] - Fix.SUFFIX_DIGITS;
        if (first <= startOf(tag) || bytes[first - 1] != '-') {
            return 0;
        }
        long suffix = 0;
        for (int at = first; at < ends[tag]; at++) {
            if (!HexFormat.isHexDigit(bytes[at])) {
                throw malformed(tag);
            }
            suffix = 16 * suffix + HexFormat.fromHexDigit(bytes[at]);
        }
        return suffix;
    }

    /** A UTC timestamp of any precision, in seconds since the epoch, or 0 if there is none. */
    public long epochSecond(int tag) {
        try {
            return requiredEpochSecond(tag);
        } catch (FixFormatException e) {
            return 0;
        }
    }

    /** A leap second counts as the second before it, which is also what the clocks of machines show. */
    public long requiredEpochSecond(int tag) {
        int start = startOf(tag);
        if (ends[tag] - start < SECOND_BYTES || !endsAsATimestamp(start + SECOND_BYTES, ends[tag])) {
            throw malformed(tag);
        }
        if (parsedEpochSecond < 0
                || !Arrays.equals(bytes, start, start + SECOND_BYTES, parsedSecond, 0, SECOND_BYTES)) {
            String second = text(tag).substring(0, SECOND_BYTES);
            try {
                parsedEpochSecond = Instant.from(FixWriter.SECONDS.parse(
                                second.endsWith(":60") ? second.substring(0, SECOND_BYTES - 2) + "59" : second))
                        .getEpochSecond();
            } catch (DateTimeException e) {
                throw malformed(tag);
            }
            System.arraycopy(bytes, start, parsedSecond, 0, SECOND_BYTES);
        }
        return parsedEpochSecond;
    }

    /** After the seconds there may be a fraction, and a Z. An offset would name another instant than the digits do. */
    private boolean endsAsATimestamp(int from, int to) {
        int end = bytes[from] == '.' && isDigit(bytes[from + 1]) ? Digits.end(bytes, from + 1) : from;
        return end == to || (end == to - 1 && bytes[end] == 'Z');
    }

    /** A UTC timestamp of any precision, in milliseconds since the epoch. */
    public long epochMilli(int tag) {
        long epochMilli = requiredEpochSecond(tag) * 1_000;
        int at = starts[tag] + SECOND_BYTES + 1;
        for (int unit = 100; unit > 0 && at < ends[tag] && isDigit(bytes[at]); unit /= 10, at++) {
            epochMilli += (long) unit * (bytes[at] - '0');
        }
        return epochMilli;
    }

    /** A UTC timestamp with milliseconds, in nanoseconds since the epoch. */
    public long time(int tag) {
        int point = startOf(tag) + SECOND_BYTES;
        if (ends[tag] != point + 4) {
            throw malformed(tag);
        }
        return epochMilli(tag) * 1_000_000;
    }

    private long digits(int tag, int from, int to, boolean skipPoint) {
        int point = Digits.end(bytes, from);
        if (point > from && to - from <= Digits.MOST) {
            if (point >= to) {
                return Digits.read(bytes, from, to);
            }
            if (skipPoint && bytes[point] == '.' && point + 1 < to && Digits.end(bytes, point + 1) == to) {
                return Digits.read(bytes, from, point) * Digits.tenTo(to - point - 1)
                        + Digits.read(bytes, point + 1, to);
            }
        }
        return unusualDigits(tag, from, to, skipPoint);
    }

    private long unusualDigits(int tag, int from, int to, boolean skipPoint) {
        if (from == to) {
            throw malformed(tag);
        }
        long value = 0;
        for (int at = from; at < to; at++) {
            if (isDigit(bytes[at]) && value <= (Long.MAX_VALUE - (bytes[at] - '0')) / 10) {
                value = value * 10 + bytes[at] - '0';
            } else if (!skipPoint || bytes[at] != '.') {
                throw malformed(tag);
            }
        }
        return value;
    }

    private int startOf(int tag) {
        if (!has(tag)) {
            throw new FixFormatException(SessionRejectReason.REQUIRED_TAG_MISSING, tag, "tag " + tag + " is missing");
        }
        return starts[tag];
    }

    private static FixFormatException malformed(int tag) {
        return new FixFormatException(SessionRejectReason.INCORRECT_FORMAT, tag, "tag " + tag + " is malformed");
    }

    static boolean isDigit(byte character) {
        return character >= '0' && character <= '9';
    }
}
