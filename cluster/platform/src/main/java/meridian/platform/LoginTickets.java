package meridian.platform;

import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.file.Path;
import java.security.GeneralSecurityException;
import java.util.HexFormat;
import java.util.List;
import javax.crypto.Mac;
import javax.crypto.spec.SecretKeySpec;
import meridian.platform.config.TextFile;

/**
 * A gateway replica's word to the leading sequencer that a front end has shown it a session's password. Both hold a secret
 * that front ends lack. A ticket names the epoch that its login replaces, so it is good once, and the
 * mark of the password, so that the core can tell if that has been changed since. Any thread may use this.
 */
public final class LoginTickets {
    /** No ticket is ever this. */
    public static final long NONE = 0;

    public static final int SECRET_BYTES = 32;

    /** Where any process is taken for a node, there is nothing to prove. */
    public static final LoginTickets WITHOUT_KEYS = new LoginTickets(List.of());

    /** No session has it, so a ticket for a firm's numbers logs nobody in. */
    private static final int NO_EPOCH = -1;

    private static final String ALGORITHM = "HmacSHA256";

    /** The first makes tickets. While an authority is being replaced there is a second, which is honoured too. */
    private final List<Mac> secrets;

    private LoginTickets(List<Mac> secrets) {
        this.secrets = secrets;
    }

    public static boolean areNeededBy(NodeConfig node) {
        return node.has(NodeRole.GATEWAY) || node.has(NodeRole.DROPCOPY) || node.has(NodeRole.SEQUENCER);
    }

    /** @throws IllegalArgumentException unless the file has secrets in hexadecimal, one on each line */
    public static LoginTickets read(Path file) throws IOException {
        List<String> lines =
                TextFile.read(file).strip().lines().map(String::strip).toList();
        if (lines.isEmpty()
                || !lines.stream().allMatch(line -> line.matches("\\p{XDigit}{" + 2 * SECRET_BYTES + "}"))) {
            throw new IllegalArgumentException(file + " does not hold valid secrets");
        }
        return new LoginTickets(lines.stream().map(LoginTickets::keyedWith).toList());
    }

    public long issue(int frontEndId, int sessionId, int replacedEpoch, long passwordMark) {
        return secrets.isEmpty() ? 1 : ticket(secrets.get(0), frontEndId, sessionId, replacedEpoch, passwordMark);
    }

    public boolean honours(long ticket, int frontEndId, int sessionId, int replacedEpoch, long passwordMark) {
        return secrets.isEmpty()
                || secrets.stream()
                        .anyMatch(
                                secret -> ticket(secret, frontEndId, sessionId, replacedEpoch, passwordMark) == ticket);
    }

    /** A dropcopy replica's word that the front end has shown it this firm's password, and may reserve its numbers. */
    public long issueForFirm(int frontEndId, int sessionId) {
        return issue(frontEndId, sessionId, NO_EPOCH, 0);
    }

    public boolean honoursForFirm(long ticket, int frontEndId, int sessionId) {
        return honours(ticket, frontEndId, sessionId, NO_EPOCH, 0);
    }

    private static long ticket(Mac secret, int frontEndId, int sessionId, int replacedEpoch, long passwordMark) {
        byte[] claim = ByteBuffer.allocate(3 * Integer.BYTES + Long.BYTES)
                .putInt(frontEndId)
                .putInt(sessionId)
                .putInt(replacedEpoch)
                .putLong(passwordMark)
                .array();
        synchronized (secret) {
            return ByteBuffer.wrap(secret.doFinal(claim)).getLong() | 1;
        }
    }

    private static Mac keyedWith(String hex) {
        try {
            Mac mac = Mac.getInstance(ALGORITHM);
            mac.init(new SecretKeySpec(HexFormat.of().parseHex(hex), ALGORITHM));
            return mac;
        } catch (GeneralSecurityException e) {
            throw new IllegalStateException("every JDK has " + ALGORITHM, e);
        }
    }
}
