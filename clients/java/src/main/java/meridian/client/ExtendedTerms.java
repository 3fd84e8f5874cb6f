package meridian.client;

import meridian.protocol.sbe.Attachment;
import meridian.protocol.sbe.ExtendedOrderEncoder;
import org.agrona.concurrent.UnsafeBuffer;

/** The terms that most orders lack. An {@link Order} that has any needs cluster version 4. */
public record ExtendedTerms(
        String tag, long quoteAmount, Trigger trigger, long pairedWith, long expiresAtNanos, Attachment attachTo) {
    public static final ExtendedTerms NONE = new ExtendedTerms("", 0, Trigger.NONE, 0, 0, Attachment.None);

    ExtendedTerms withTag(String name) {
        return new ExtendedTerms(name, quoteAmount, trigger, pairedWith, expiresAtNanos, attachTo);
    }

    ExtendedTerms withQuoteAmount(long amount) {
        return new ExtendedTerms(tag, amount, trigger, pairedWith, expiresAtNanos, attachTo);
    }

    ExtendedTerms withTrigger(Trigger awaited) {
        return new ExtendedTerms(tag, quoteAmount, awaited, pairedWith, expiresAtNanos, attachTo);
    }

    ExtendedTerms withPartner(long orderRef) {
        return new ExtendedTerms(tag, quoteAmount, trigger, orderRef, expiresAtNanos, attachTo);
    }

    ExtendedTerms withExpiry(long nanos) {
        return new ExtendedTerms(tag, quoteAmount, trigger, pairedWith, nanos, attachTo);
    }

    ExtendedTerms withAttachment(Attachment to) {
        return new ExtendedTerms(tag, quoteAmount, trigger, pairedWith, expiresAtNanos, to);
    }

    /** If there are any, turns the {@code NewOrder} at the start of the buffer into an {@code ExtendedOrder}, which begins alike. */
    void addTo(UnsafeBuffer buffer, int attachedStops) {
        if (!equals(NONE) || attachedStops != 0) {
            new ExtendedOrderEncoder()
                    .wrapAndApplyHeader(buffer, 0, FieldValues.header())
                    .quoteAmount(quoteAmount)
                    .triggerKind(trigger.kind())
                    .triggerSource(trigger.source())
                    .triggerPrice(trigger.price())
                    .pairedWith(pairedWith)
                    .expiresAt(expiresAtNanos)
                    .tag(tag)
                    .attachTo(attachTo)
                    .attachedStops((short) attachedStops);
        }
    }
}
