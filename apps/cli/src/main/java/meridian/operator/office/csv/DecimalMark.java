package meridian.operator.office.csv;

import java.util.List;
import java.util.Locale;
import java.util.Optional;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import meridian.operator.OperatorException;

/** How a file writes its amounts. The other sign, a blank or an apostrophe may stand between thousands. */
public enum DecimalMark {
    POINT('.', ','),
    COMMA(',', '.');

    private static final int LONGEST = 60;
    private static final Pattern NO_DIGIT = Pattern.compile("[^0-9]");

    private final Pattern amount;

    DecimalMark(char mark, char other) {
        amount = Pattern.compile("\\+?(?<whole>[0-9]+|[1-9][0-9]{0,2}(?<gap>[" + other
                + "'\u2019\\h])[0-9]{3}(?:\\k<gap>[0-9]{3})*)(?:[" + mark + "](?<fraction>[0-9]+))?");
    }

    /** With a point and no separators. Empty if it is not written in this way. */
    private Optional<String> read(String text) {
        Matcher parts = amount.matcher(text);
        if (text.length() > LONGEST || !parts.matches()) {
            return Optional.empty();
        }
        String whole = NO_DIGIT.matcher(parts.group("whole")).replaceAll("");
        return Optional.of(parts.group("fraction") == null ? whole : whole + "." + parts.group("fraction"));
    }

    String plain(String text) {
        return read(text)
                .orElseThrow(() -> new IllegalArgumentException("the amount " + Sheet.quote(text)
                        + " must be digits with a decimal " + name().toLowerCase(Locale.ROOT)
                        + ", and no minus, currency or exponent"));
    }

    /** The one that the amounts show. It never guesses whether 1,500 is more than a thousand. */
    static DecimalMark of(List<String> amounts) {
        long onlyPoint =
                amounts.stream().filter(text -> POINT.aloneReads(text, COMMA)).count();
        long onlyComma =
                amounts.stream().filter(text -> COMMA.aloneReads(text, POINT)).count();
        if (onlyPoint + onlyComma > 0) {
            return onlyComma > onlyPoint ? COMMA : POINT; // Any row of the other kind is then a fault.
        }
        for (String text : amounts) {
            if (!POINT.read(text).equals(COMMA.read(text))) {
                throw new OperatorException("the amount " + Sheet.quote(text) + " can mean " + POINT.plain(text)
                        + " or " + COMMA.plain(text) + "; give --decimal point or --decimal comma");
            }
        }
        return POINT;
    }

    boolean reads(String text) {
        return read(text).isPresent();
    }

    private boolean aloneReads(String text, DecimalMark other) {
        return reads(text) && !other.reads(text);
    }
}
