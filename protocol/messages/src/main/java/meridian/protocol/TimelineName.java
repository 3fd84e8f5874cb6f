package meridian.protocol;

import java.util.HexFormat;
import java.util.regex.Pattern;

/** What clients know a timeline by: the low 40 bits of its ID, which fill a SoupBinTCP session name with hexadecimal digits. */
public final class TimelineName {
    /** Given by a client that does not say which timeline its numbers come from. */
    public static final long NONE = 0;

    private static final long MASK = (1L << 40) - 1;
    private static final Pattern TEXT = Pattern.compile("[0-9A-Fa-f]{10}");
    private static final HexFormat DIGITS = HexFormat.of().withUpperCase();

    private TimelineName() {}

    public static long of(long timelineId) {
        return timelineId & MASK;
    }

    /** Takes a name or an ID. */
    public static String format(long timeline) {
        return DIGITS.toHexDigits(timeline, 10);
    }

    /** For a name that a program has kept. It may be empty. */
    public static String requireValid(String text) {
        if (!text.isEmpty() && parse(text) == NONE) {
            throw new IllegalArgumentException("a timeline is ten hexadecimal digits, not '" + text + "'");
        }
        return text;
    }

    /** Any other text, such as a blank or {@code MERIDIAN}, is {@link #NONE}. */
    public static long parse(String text) {
        return TEXT.matcher(text).matches() ? Long.parseLong(text, 16) : NONE;
    }
}
