package meridian.client;

import meridian.protocol.ReferenceText;

/** Turns what a bank or a chain calls a transfer into the number by which the venue recognises a repeat of it. */
public final class References {
    private References() {}

    /**
     * A positive number of up to 18 digits, without leading zeros, stands for itself. Any other text stands for the first eight bytes of its
     * SHA-256, big-endian, without their top bit.
     *
     * @throws IllegalArgumentException unless the text is printable ASCII, with no blank at either end
     */
    public static long of(String text) {
        String flaw = ReferenceText.flaw(text);
        if (flaw != null) {
            throw new IllegalArgumentException("a transfer's reference " + flaw);
        }
        return ReferenceText.number(text);
    }
}
