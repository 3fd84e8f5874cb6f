package meridian.operator.office;

import java.math.BigDecimal;
import java.math.MathContext;
import java.math.RoundingMode;
import java.time.Month;
import java.time.format.TextStyle;
import java.util.List;
import java.util.Locale;
import java.util.Optional;
import java.util.Set;
import java.util.function.Predicate;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import meridian.client.query.QueryClient;
import meridian.protocol.ReferenceText;
import meridian.protocol.sbe.TransferKind;

/**
 * Finds a transfer that was booked from a spreadsheet's copy of a file, before the original came. The venue cannot refuse the original
 * itself, since a counter's 4711 after its 4710 looks the same. A file shows when both are its own. The API makes no such check, since
 * a program does not cut its references, and its copies at several servers must all get the same answer.
 */
public final class SpreadsheetCopies {
    private static final int KEPT_DIGITS = 15;
    private static final int MOST_PADDING = 3;
    private static final Pattern LONG_NUMBER = Pattern.compile("[0-9]{16,}");
    private static final Pattern FRACTION = Pattern.compile("[0-9]+\\.[0-9]*[1-9]0*");

    private static final Pattern DAY_AND_MINUTE =
            Pattern.compile("[0-9]{1,4}([-/.][0-9]{1,4}){2} [0-9]{1,2}:[0-9]{2}( [AP]M)?");
    private static final Pattern NAMED_MONTH =
            Pattern.compile("[0-9]{1,2}[-. ]+([A-Za-z]{3,9})\\.?(?:[- ](?:[0-9]{2}){1,2})?");

    /** The venue itself reads English ones. */
    private static final Set<String> FOREIGN_MONTHS = Stream.of(
                    "cs", "da", "de", "es", "fi", "fr", "id", "it", "nb", "nl", "pl", "pt", "ro", "sv", "tr")
            .flatMap(SpreadsheetCopies::monthsIn)
            .filter(month -> monthsIn("en").noneMatch(month::equals))
            .collect(Collectors.toSet());

    private SpreadsheetCopies() {}

    private static Stream<String> monthsIn(String language) {
        return Stream.of(Month.values())
                .flatMap(month -> Stream.of(TextStyle.SHORT, TextStyle.FULL)
                        .map(style -> month.getDisplayName(style, Locale.forLanguageTag(language))))
                .map(name -> name.replace(".", "").toLowerCase(Locale.ROOT));
    }

    /** Whether a spreadsheet may have made it of a text that cannot be worked out from it, and so cannot be looked for. */
    static boolean hasLostItsOriginal(String reference) {
        Matcher date = NAMED_MONTH.matcher(reference);
        return DAY_AND_MINUTE.matcher(reference).matches()
                || (date.matches() && FOREIGN_MONTHS.contains(date.group(1).toLowerCase(Locale.ROOT)));
    }

    /** The other texts as which a spreadsheet saves that number, or that it saves as that number. */
    static List<String> formsOf(String reference) {
        Stream<BigDecimal> forms = Stream.empty();
        if (LONG_NUMBER.matcher(reference).matches()) {
            forms = Stream.of(RoundingMode.DOWN, RoundingMode.HALF_UP)
                    .map(mode -> new BigDecimal(reference, new MathContext(KEPT_DIGITS, mode)));
            forms = Stream.concat(forms, roundedUpTo(reference));
        } else if (FRACTION.matcher(reference).matches()) {
            BigDecimal shortest = new BigDecimal(reference).stripTrailingZeros();
            forms = IntStream.rangeClosed(0, MOST_PADDING)
                    .mapToObj(zeros -> shortest.setScale(shortest.scale() + zeros));
        }
        return forms.map(BigDecimal::toPlainString)
                .filter(form -> !form.equals(reference))
                .distinct()
                .toList();
    }

    /** The venue itself knows a copy that was cut. Those of longer numbers would be too many to ask for. */
    private static Stream<BigDecimal> roundedUpTo(String reference) {
        BigDecimal copy = new BigDecimal(reference);
        int lostDigits = copy.precision() - KEPT_DIGITS;
        if (lostDigits < 1 || lostDigits > 2 || !reference.endsWith("0".repeat(lostDigits))) {
            return Stream.empty();
        }
        return IntStream.rangeClosed(1, lostDigits == 1 ? 5 : 50)
                .mapToObj(below -> copy.subtract(BigDecimal.valueOf(below)));
    }

    public static boolean mayExistOf(Booking booking) {
        return !formsOf(booking.reference()).isEmpty() || hasLostItsOriginal(booking.reference());
    }

    /** @param isInSameFile a reference that is, is known to be another transfer's */
    public static Optional<String> objectionTo(QueryClient client, Booking booking, Predicate<String> isInSameFile) {
        if (hasLostItsOriginal(booking.reference()) && !isUsed(client, booking)) {
            return Optional.of("nothing was moved: a spreadsheet may have made '" + booking.reference()
                    + "' of another reference, which may have been carried out. Take it from the original file."
                    + " If it is the original, put a word before it [SimilarReference]");
        }
        for (String form : formsOf(booking.reference())) {
            List<String> texts = booking.kind() == TransferKind.Withdrawal
                    ? List.of(form, ReferenceText.HOLD + form)
                    : List.of(form);
            boolean isCopy = !isInSameFile.test(form)
                    && texts.stream()
                            .flatMap(text -> client.transfer(ReferenceText.number(text)).stream())
                            .anyMatch(booking::hasContentsOf);
            if (isCopy && !isUsed(client, booking)) {
                return Optional.of("nothing was moved: the same transfer has been carried out under '" + form
                        + "', which a spreadsheet does not tell from '" + booking.reference()
                        + "'. If this is a second one, put a word before its reference [SimilarReference]");
            }
        }
        return Optional.empty();
    }

    private static boolean isUsed(QueryClient client, Booking booking) {
        return client.transfer(ReferenceText.number(booking.reference())).isPresent();
    }
}
