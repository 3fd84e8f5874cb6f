package meridian.protocol;

import java.nio.ByteBuffer;
import java.nio.charset.StandardCharsets;
import java.security.MessageDigest;
import java.security.NoSuchAlgorithmException;
import java.security.SecureRandom;
import java.util.Arrays;

/**
 * What the sequence holds in place of a password: a salt and a hash. SoupBinTCP allows ten characters, so passwords are
 * generated, not chosen, and their 60 random bits stand in for a slow hash that 60,000 logins could not afford.
 */
public final class Credential {
    public static final int LENGTH = 48;

    private static final int SALT_LENGTH = 16;
    private static final int PASSWORD_LENGTH = 10;
    private static final String ALPHABET = "ABCDEFGHIJKLMNOPQRSTUVWXYZabcdefghijklmnopqrstuvwxyz0123456789_.";
    private static final SecureRandom RANDOM = new SecureRandom();

    private Credential() {}

    public static String newPassword() {
        StringBuilder password = new StringBuilder();
        RANDOM.ints(PASSWORD_LENGTH, 0, ALPHABET.length()).forEach(index -> password.append(ALPHABET.charAt(index)));
        return password.toString();
    }

    public static byte[] of(String password) {
        byte[] salt = new byte[SALT_LENGTH];
        RANDOM.nextBytes(salt);
        return salted(salt, password);
    }

    public static boolean matches(byte[] credential, String password) {
        return MessageDigest.isEqual(credential, salted(Arrays.copyOf(credential, SALT_LENGTH), password));
    }

    private static byte[] salted(byte[] salt, String password) {
        try {
            MessageDigest sha256 = MessageDigest.getInstance("SHA-256");
            sha256.update(salt);
            byte[] hash = sha256.digest(password.getBytes(StandardCharsets.US_ASCII));
            return ByteBuffer.allocate(LENGTH).put(salt).put(hash).array();
        } catch (NoSuchAlgorithmException e) {
            throw new IllegalStateException("every JDK has SHA-256", e);
        }
    }
}
