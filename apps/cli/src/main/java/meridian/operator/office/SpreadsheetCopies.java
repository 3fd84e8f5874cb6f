package meridian.operator.office;

import java.math.BigDecimal;
import java.math.MathContext;
import java.math.RoundingMode;
import java.util.List;
import java.util.Optional;
import java.util.function.Predicate;
import java.util.regex.Pattern;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import meridian.client.query.QueryClient;
import meridian.client.query.Transfer;
import meridian.protocol.ReferenceText;
import meridian.protocol.sbe.RejectReason;

/**
 * Finds a transfer that was booked from a spreadsheet's copy of a file, before the original came. The venue cannot refuse the original
 * itself, since a counter's 4711 after its 4710 looks the same. Only the sender can tell that both are its own.
 */
public final class SpreadsheetCopies {
    private static final int KEPT_DIGITS = 15;
    private static final int MOST_PADDING = 3;
    private static final Pattern LONG_NUMBER = Pattern.compile("[0-9]{16,}");
    private static final Pattern FRACTION = Pattern.compile("[0-9]+\\.[0-9]*[1-9]0*");

    private SpreadsheetCopies() {}

    /** The other texts as which a spreadsheet saves that number. */
    static List<String> formsOf(String reference) {
        Stream<BigDecimal> forms = Stream.empty();
        if (LONG_NUMBER.matcher(reference).matches()) {
            forms = Stream.of(RoundingMode.DOWN, RoundingMode.HALF_UP)
                    .map(mode -> new BigDecimal(reference, new MathContext(KEPT_DIGITS, mode)));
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

    public static boolean mayExistOf(Booking booking) {
        return !formsOf(booking.reference()).isEmpty();
    }

    /** A program does not cut its own references. */
    public static void requireNone(Errand errand, Booking booking) {
        if (mayExistOf(booking)) {
            errand.query(client -> objectionTo(client, booking, earlier -> earlier.sessionId() == errand.sessionId()))
                    .ifPresent(why -> {
                        throw new Refusal(409, RejectReason.SimilarReference.name(), why);
                    });
        }
    }

    /** @param isSendersOwn whether an earlier transfer is known to be another, as one of the same file is */
    public static Optional<String> objectionTo(QueryClient client, Booking booking, Predicate<Transfer> isSendersOwn) {
        for (String form : formsOf(booking.reference())) {
            boolean isCopy = client.transfer(ReferenceText.number(form))
                    .filter(booking::hasContentsOf)
                    .filter(isSendersOwn.negate())
                    .isPresent();
            if (isCopy
                    && client.transfer(ReferenceText.number(booking.reference()))
                            .isEmpty()) {
                return Optional.of("nothing was moved: the same transfer has been carried out under '" + form
                        + "', which is what a spreadsheet makes of '" + booking.reference()
                        + "'. If this is a second one, put a word before its reference [SimilarReference]");
            }
        }
        return Optional.empty();
    }
}
