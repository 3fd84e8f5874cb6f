package meridian.client.keys;

import java.nio.charset.StandardCharsets;
import java.security.SecureRandom;
import java.util.Base64;
import java.util.HexFormat;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/**
 * The public name of an API key: a trader's session, and a random number. That number keeps an old secret from opening a session
 * whose ID has been used again, as it can be after a restore from a backup.
 */
public record ApiKey(int sessionId, long nonce) {
    private static final Pattern TEXT = Pattern.compile("([1-9][0-9]{0,5})-([0-9a-f]{16})");
    /** The most that a login carries. */
    private static final int PASSWORD_LENGTH = 10;

    public static ApiKey random(int sessionId) {
        return new ApiKey(sessionId, new SecureRandom().nextLong() | 1);
    }

    /** Throws {@code IllegalArgumentException} for any other text. The message does not repeat that, since it may be a secret. */
    public static ApiKey parse(String text) {
        Matcher parts = TEXT.matcher(text.strip());
        if (!parts.matches()) {
            throw new IllegalArgumentException("an API key is a session's number, a hyphen and 16 hexadecimal digits");
        }
        return new ApiKey(Integer.parseInt(parts.group(1)), HexFormat.fromHexDigitsToLong(parts.group(2)));
    }

    /** The password of the session whose key has this secret. */
    public static String password(String secret) {
        byte[] derived = MasterKey.hmac(secret.getBytes(StandardCharsets.UTF_8), "password");
        return Base64.getUrlEncoder().encodeToString(derived).substring(0, PASSWORD_LENGTH);
    }

    @Override
    public String toString() {
        return sessionId + "-" + HexFormat.of().toHexDigits(nonce);
    }
}
