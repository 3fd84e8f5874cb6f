package meridian.protocol;

import java.util.Locale;
import java.util.Optional;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/**
 * The reference of a transfer that follows the debit of a held withdrawal: see docs/rules/transfers.md.
 *
 * @param accountId the customer's, or two customers' like names would look like one retyped at the holding account
 * @param name the reference that the hold was given
 */
public record HoldStep(Kind kind, int accountId, String name) {
    private static final Pattern TEXT = Pattern.compile("(held|end|void):([0-9]{6}):(.+)");

    public enum Kind {
        /** The money reaches the holding account. */
        HELD,
        /** An approval takes it from there, or a cancel gives it back to the customer. */
        END,
        /** The holding account loses what a cancel has given back. */
        VOID
    }

    public static Optional<HoldStep> parse(String text) {
        return Optional.of(TEXT.matcher(text))
                .filter(Matcher::matches)
                .map(parts -> new HoldStep(
                        Kind.valueOf(parts.group(1).toUpperCase(Locale.ROOT)),
                        Integer.parseInt(parts.group(2)),
                        parts.group(3)));
    }

    public String text() {
        return String.format(Locale.ROOT, "%s:%06d:%s", kind.name().toLowerCase(Locale.ROOT), accountId, name);
    }
}
