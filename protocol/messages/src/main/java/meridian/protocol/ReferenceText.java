package meridian.protocol;

import java.nio.ByteBuffer;
import java.nio.charset.StandardCharsets;
import java.security.MessageDigest;
import java.security.NoSuchAlgorithmException;
import java.util.Locale;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/** What a bank or a chain calls a transfer: see section 9 of docs/rules.md. */
public final class ReferenceText {
    /** Before the reference of a withdrawal that waits for approval. */
    public static final String HOLD = "hold:";

    private static final Pattern PRINTABLE = Pattern.compile("[ -~]+");
    private static final Pattern PLAIN_NUMBER = Pattern.compile("[1-9][0-9]{0,17}");
    private static final Pattern ENDS = Pattern.compile("^0X|\\.0+$");
    private static final Pattern PUNCTUATION = Pattern.compile("[^0-9A-Z]");
    private static final Pattern DECORATION = Pattern.compile(ENDS + "|" + PUNCTUATION);
    private static final Pattern BETWEEN_DIGITS = Pattern.compile("(?<=[0-9])[^0-9A-Z]+(?=[0-9])");
    private static final Pattern LEADING_ZEROS = Pattern.compile("^0+");
    /** With a point or a sign, since 4711E03 may be hexadecimal. */
    private static final Pattern EXPONENTIAL = Pattern.compile("[+-]?[0-9]+([.,][0-9]*[Ee][+-]?|[Ee][+-])[0-9]+");

    private static final Pattern SIGNED_NUMBER = Pattern.compile("[+-][0-9.,]+");
    private static final Pattern FORMULA =
            Pattern.compile("=.+|[+@-](?:[0-9., +*/^%()-]|(?<![0-9A-Za-z])[A-Za-z]{1,3}[0-9])*(?<=[0-9%)])");

    private static final int SPREADSHEET_DIGITS = 15;
    private static final Pattern TOO_LONG_FOR_A_SPREADSHEET = Pattern.compile("[0-9]{15,}[1-9]0*");

    private ReferenceText() {}

    /** Why the text cannot be a reference, or null if it can. */
    public static String flaw(String text) {
        if (text.isBlank()) {
            return "cannot be blank";
        }
        // Other letters reach a program as different text under different locales, or composed in different ways.
        if (!PRINTABLE.matcher(text).matches()) {
            return "must be printable ASCII";
        }
        // It has usually lost digits, so nobody can tell which reference it was.
        if (EXPONENTIAL.matcher(text).matches()) {
            return "cannot be a number with an exponent, which is how a spreadsheet shortens one; give all its digits";
        }
        // Trimming would pay again for a transfer that has been carried out under the number of the untrimmed text.
        return text.startsWith(" ") || text.endsWith(" ") ? "cannot begin or end with a blank" : null;
    }

    /** Whether a spreadsheet would work the text out, and keep only the result. */
    public static boolean isFormula(String text) {
        return FORMULA.matcher(text).matches() && !SIGNED_NUMBER.matcher(text).matches();
    }

    /** The number that any text stands for. The chance that it meets one of ten million others is 10^-12. */
    public static long number(String text) {
        if (PLAIN_NUMBER.matcher(text).matches()) {
            return Long.parseLong(text);
        }
        try {
            byte[] digest = MessageDigest.getInstance("SHA-256").digest(text.getBytes(StandardCharsets.UTF_8));
            return Math.max(1, ByteBuffer.wrap(digest).getLong() & Long.MAX_VALUE);
        } catch (NoSuchAlgorithmException e) {
            throw new IllegalStateException("every JDK has SHA-256", e);
        }
    }

    /** Under which the reversal of the deposit with this number is remembered. No valid text has a tab. */
    public static long ofReversal(long deposit) {
        return number("\treversal " + deposit);
    }

    /** Likewise. */
    public static long ofBust(long executionId) {
        return number("\tbust " + executionId);
    }

    /** Under which the venue remembers what the cancel with this number has repaid. No request can name a negative one. */
    public static long ofRepayment(long cancel) {
        return -cancel;
    }

    /** One bit for each place at which punctuation parts two digits, counted in letters and digits from the end. */
    public static long breaks(String text) {
        String bare = ENDS.matcher(text.toUpperCase(Locale.ROOT)).replaceAll("");
        long breaks = 0;
        for (Matcher gap = BETWEEN_DIGITS.matcher(bare); gap.find(); ) {
            int following = PUNCTUATION
                    .matcher(bare.substring(gap.end()))
                    .replaceAll("")
                    .length();
            breaks |= gap.group().isBlank() || following >= Long.SIZE - 1 ? 0 : 1L << following;
        }
        return breaks;
    }

    /** What is left of a text however a person or a spreadsheet has copied it. */
    public static String skeleton(String text) {
        String bare = DECORATION.matcher(text.toUpperCase(Locale.ROOT)).replaceAll("");
        return LEADING_ZEROS
                .matcher(bare.replace('O', '0').replace('I', '1').replace('L', '1'))
                .replaceFirst("");
    }

    /** The number with zeros after its fifteenth digit, as a spreadsheet keeps it, or null if it would lose nothing. */
    public static String cutBySpreadsheet(String text) {
        String digits = skeleton(text);
        return TOO_LONG_FOR_A_SPREADSHEET.matcher(digits).matches()
                ? digits.substring(0, SPREADSHEET_DIGITS) + "0".repeat(digits.length() - SPREADSHEET_DIGITS)
                : null;
    }
}
