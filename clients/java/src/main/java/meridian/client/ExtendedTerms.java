package meridian.client;

import meridian.protocol.sbe.ExtendedOrderEncoder;
import org.agrona.concurrent.UnsafeBuffer;

/** The terms that most orders lack. An {@link Order} that has any needs cluster version 4. */
public record ExtendedTerms(String tag, long quoteAmount) {
    public static final ExtendedTerms NONE = new ExtendedTerms("", 0);

    ExtendedTerms withTag(String name) {
        return new ExtendedTerms(name, quoteAmount);
    }

    ExtendedTerms withQuoteAmount(long amount) {
        return new ExtendedTerms(tag, amount);
    }

    /** If there are any, turns the {@code NewOrder} at the start of the buffer into an {@code ExtendedOrder}, which begins alike. */
    void addTo(UnsafeBuffer buffer) {
        if (!equals(NONE)) {
            new ExtendedOrderEncoder()
                    .wrapAndApplyHeader(buffer, 0, FieldValues.header())
                    .quoteAmount(quoteAmount)
                    .tag(tag);
        }
    }
}
