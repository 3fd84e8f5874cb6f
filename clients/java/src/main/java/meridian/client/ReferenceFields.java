package meridian.client;

import meridian.protocol.sbe.DepositEncoder;
import meridian.protocol.sbe.MessageHeaderEncoder;
import org.agrona.sbe.MessageEncoderFlyweight;

/** A transfer's reference as it is sent: a number with an empty text, or a text with the number 0. */
record ReferenceFields(long number, String text) {
    private static final int TEXT_BYTES = DepositEncoder.referenceTextLength();

    static ReferenceFields of(long number) {
        return new ReferenceFields(number, "");
    }

    /** Sent as its number, a longer text would be carried out again whenever somebody retyped it. */
    static ReferenceFields of(String text) {
        long number = References.of(text);
        if (text.length() > TEXT_BYTES) {
            throw new IllegalArgumentException("a transfer's reference can have at most " + TEXT_BYTES
                    + " characters, and this one has " + text.length()
                    + ". An earlier release may have paid it, so use a shorter one only if meridian reference --number "
                    + number + " finds no transfer");
        }
        return new ReferenceFields(0, text);
    }

    /** A request costs allowance by its length, so it ends before a text that is empty and that nothing follows. */
    void leaveOutEmptyText(MessageEncoderFlyweight transfer, int textOffset) {
        if (text.isEmpty()) {
            new MessageHeaderEncoder().wrap(transfer.buffer(), 0).blockLength(textOffset);
        }
    }
}
