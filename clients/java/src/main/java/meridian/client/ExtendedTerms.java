package meridian.client;

import meridian.protocol.sbe.ExtendedOrderEncoder;
import org.agrona.concurrent.UnsafeBuffer;

/** The terms that most orders lack. An {@link Order} that has any needs cluster version 4. */
public record ExtendedTerms(String tag, long quoteAmount, Trigger trigger, long pairedWith, long expiresAtNanos) {
    public static final ExtendedTerms NONE = new ExtendedTerms("", 0, Trigger.NONE, 0, 0);

    ExtendedTerms withTag(String name) {
        return new ExtendedTerms(name, quoteAmount, trigger, pairedWith, expiresAtNanos);
    }

    ExtendedTerms withQuoteAmount(long amount) {
        return new ExtendedTerms(tag, amount, trigger, pairedWith, expiresAtNanos);
    }

    ExtendedTerms withTrigger(Trigger awaited) {
        return new ExtendedTerms(tag, quoteAmount, awaited, pairedWith, expiresAtNanos);
    }

    ExtendedTerms withPartner(long orderRef) {
        return new ExtendedTerms(tag, quoteAmount, trigger, orderRef, expiresAtNanos);
    }

    ExtendedTerms withExpiry(long nanos) {
        return new ExtendedTerms(tag, quoteAmount, trigger, pairedWith, nanos);
    }

    /** If there are any, turns the {@code NewOrder} at the start of the buffer into an {@code ExtendedOrder}, which begins alike. */
    void addTo(UnsafeBuffer buffer) {
        if (!equals(NONE)) {
            new ExtendedOrderEncoder()
                    .wrapAndApplyHeader(buffer, 0, FieldValues.header())
                    .quoteAmount(quoteAmount)
                    .triggerKind(trigger.kind())
                    .triggerSource(trigger.source())
                    .triggerPrice(trigger.price())
                    .pairedWith(pairedWith)
                    .expiresAt(expiresAtNanos)
                    .tag(tag);
        }
    }
}
