package meridian.harness.traffic;

import java.nio.ByteBuffer;
import java.nio.charset.StandardCharsets;
import java.util.Base64;
import java.util.UUID;

/** Derives every session's password from one secret of the run, so that load processes need not be sent a list. */
public record Passwords(String secret) {
    private static final int LENGTH = 10;

    public static Passwords random() {
        return new Passwords(UUID.randomUUID().toString());
    }

    public String of(int sessionId) {
        UUID digest = UUID.nameUUIDFromBytes((secret + sessionId).getBytes(StandardCharsets.US_ASCII));
        byte[] bits = ByteBuffer.allocate(Long.BYTES)
                .putLong(digest.getLeastSignificantBits())
                .array();
        return Base64.getUrlEncoder().encodeToString(bits).substring(0, LENGTH);
    }
}
