package meridian.protocol;

import java.nio.ByteBuffer;
import java.nio.charset.StandardCharsets;
import java.security.GeneralSecurityException;
import java.security.MessageDigest;
import java.security.SecureRandom;
import java.util.Arrays;
import javax.crypto.SecretKeyFactory;
import javax.crypto.spec.PBEKeySpec;

/**
 * What the sequence holds in place of a password: a salt and a hash. SoupBinTCP allows ten characters, so passwords are
 * generated, not chosen, and their 60 random bits stand in for a slow hash that 60,000 logins could not afford.
 * An operator's password opens far more, so its hash is slow as well.
 */
public final class Credential {
    public static final int LENGTH = 48;

    private static final int SALT_LENGTH = 16;
    private static final int PASSWORD_LENGTH = 10;
    private static final String ALPHABET = "ABCDEFGHIJKLMNOPQRSTUVWXYZabcdefghijklmnopqrstuvwxyz0123456789_.";
    /** How the salt of a slow hash begins. */
    private static final byte[] SLOW = "PBKDF2".getBytes(StandardCharsets.US_ASCII);

    private static final int SLOW_ROUNDS = 10_000;
    private static final SecureRandom RANDOM = new SecureRandom();

    /** In a rush of logins, a replica's garbage stops its core. */
    private static final ThreadLocal<MessageDigest> SHA_256 = new ThreadLocal<>();

    private Credential() {}

    public static String newPassword() {
        StringBuilder password = new StringBuilder();
        RANDOM.ints(PASSWORD_LENGTH, 0, ALPHABET.length()).forEach(index -> password.append(ALPHABET.charAt(index)));
        return password.toString();
    }

    /**
     * @throws IllegalArgumentException for a password that would be changed on its way to the venue, so that others would match it
     */
    public static void requireCarriable(String password) {
        if (!isCarriable(password)) {
            throw new IllegalArgumentException("a password is printable ASCII, with no space at either end");
        }
    }

    private static boolean isCarriable(String password) {
        for (int at = 0; at < password.length(); at++) {
            if (password.charAt(at) < ' ' || password.charAt(at) > '~') {
                return false;
            }
        }
        return password.strip().equals(password);
    }

    public static byte[] of(String password) {
        requireCarriable(password);
        byte[] salt = new byte[SALT_LENGTH];
        RANDOM.nextBytes(salt);
        return salted(salt, password);
    }

    /** Each guess at this one costs 20,000 times as much, which is some milliseconds. */
    public static byte[] slowOf(String password) {
        requireCarriable(password);
        byte[] salt = new byte[SALT_LENGTH];
        RANDOM.nextBytes(salt);
        System.arraycopy(SLOW, 0, salt, 0, SLOW.length);
        return salted(salt, password);
    }

    public static boolean isSlow(byte[] credential) {
        return Arrays.equals(credential, 0, SLOW.length, SLOW, 0, SLOW.length);
    }

    public static boolean matches(byte[] credential, String password) {
        return isCarriable(password)
                && MessageDigest.isEqual(credential, salted(Arrays.copyOf(credential, SALT_LENGTH), password));
    }

    private static byte[] salted(byte[] salt, String password) {
        try {
            byte[] hash = isSlow(salt) ? slowHash(salt, password) : fastHash(salt, password);
            return ByteBuffer.allocate(LENGTH).put(salt).put(hash).array();
        } catch (GeneralSecurityException e) {
            throw new IllegalStateException("every JDK has SHA-256 and PBKDF2", e);
        }
    }

    private static byte[] fastHash(byte[] salt, String password) throws GeneralSecurityException {
        MessageDigest sha256 = SHA_256.get();
        if (sha256 == null) {
            sha256 = MessageDigest.getInstance("SHA-256");
            SHA_256.set(sha256);
        }
        sha256.update(salt);
        return sha256.digest(password.getBytes(StandardCharsets.US_ASCII));
    }

    private static byte[] slowHash(byte[] salt, String password) throws GeneralSecurityException {
        return SecretKeyFactory.getInstance("PBKDF2WithHmacSHA256")
                .generateSecret(
                        new PBEKeySpec(password.toCharArray(), salt, SLOW_ROUNDS, (LENGTH - SALT_LENGTH) * Byte.SIZE))
                .getEncoded();
    }
}
