package meridian.client;

import java.nio.ByteBuffer;
import java.nio.charset.StandardCharsets;
import java.security.MessageDigest;
import java.security.NoSuchAlgorithmException;

/** Turns what a bank or a chain calls a transfer into the number by which the venue recognises a repeat of it. */
public final class References {
    private References() {}

    /**
     * A positive number of up to 18 digits, without leading zeros, stands for itself. Any other text stands for the first eight bytes of its
     * SHA-256, big-endian, without their top bit. The chance that it meets one of ten million earlier references
     * is 10^-12.
     */
    public static long of(String text) {
        if (text.isBlank()) {
            throw new IllegalArgumentException("a transfer's reference cannot be blank");
        }
        // Other letters reach a program as different text under different locales, or composed in different ways.
        if (!text.matches("[ -~]+")) {
            throw new IllegalArgumentException("a transfer's reference must be printable ASCII");
        }
        if (text.matches("[1-9][0-9]{0,17}")) {
            return Long.parseLong(text);
        }
        try {
            byte[] digest = MessageDigest.getInstance("SHA-256").digest(text.getBytes(StandardCharsets.UTF_8));
            return Math.max(1, ByteBuffer.wrap(digest).getLong() & Long.MAX_VALUE);
        } catch (NoSuchAlgorithmException e) {
            throw new IllegalStateException("every JDK has SHA-256", e);
        }
    }
}
