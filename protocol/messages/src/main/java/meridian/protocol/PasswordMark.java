package meridian.protocol;

import java.nio.ByteBuffer;
import java.nio.ByteOrder;

/** Tells one credential from another. It stands apart from {@link Credential}, whose random salts have no place in the core. */
public final class PasswordMark {
    private PasswordMark() {}

    /** It mixes the ends of the salt and the hash, so it cannot test a guess. */
    public static long of(byte[] credential) {
        ByteBuffer words = ByteBuffer.wrap(credential).order(ByteOrder.LITTLE_ENDIAN);
        return words.getLong(Long.BYTES) ^ words.getLong(credential.length - Long.BYTES);
    }
}
