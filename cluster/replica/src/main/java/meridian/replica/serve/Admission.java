package meridian.replica.serve;

import java.net.InetSocketAddress;
import java.util.regex.Pattern;
import meridian.core.view.SessionView;
import meridian.protocol.Credential;
import meridian.replica.ReplicaContext;

/** One attempt to log in to a role that only reads. It is not sequenced, so it never disturbs the session's trading. */
public final class Admission {
    private static final Pattern SESSION_ID = Pattern.compile("[0-9]{1,6}");

    private final ReplicaContext replica;
    private final LoginThrottle throttle;
    private final InetSocketAddress client;
    private final int sessionId;
    private final String password;
    private SessionView session;
    private long checkedAt = -1;
    private long credentialsSet;
    private boolean outdated;
    private String refusal = "wrong session or password";

    Admission(
            ReplicaContext replica,
            LoginThrottle throttle,
            InetSocketAddress client,
            String username,
            String password) {
        this.replica = replica;
        this.throttle = throttle;
        this.client = client;
        this.sessionId = SESSION_ID.matcher(username).matches() ? Integer.parseInt(username) : 0;
        this.password = password;
    }

    /** Whether the verdict is in. Like any answer taken from the core, it waits to be certified. */
    public boolean decided(long nowNanos) {
        if (checkedAt < 0 && replica.current() && throttle.mayTry(client, sessionId, nowNanos)) {
            checkedAt = replica.core().sequence();
            SessionView claimed = replica.core().session(sessionId);
            boolean authentic = claimed != null && Credential.matches(claimed.credential(), password);
            if (authentic && !claimed.disabled()) {
                session = claimed;
                credentialsSet = replica.core().credentialsSet();
            } else {
                refusal = authentic ? "the session is disabled" : refusal;
                throttle.onFailure(client, sessionId, nowNanos);
            }
        }
        return checkedAt >= 0 && replica.certified() >= checkedAt;
    }

    /** Whether the core has disabled this session, or changed its password, since it was checked. */
    boolean outdated() {
        if (session != null && !outdated && replica.core().credentialsSet() != credentialsSet) {
            credentialsSet = replica.core().credentialsSet();
            SessionView now = replica.core().session(sessionId);
            outdated = now.disabled() || !Credential.matches(now.credential(), password);
        }
        return outdated;
    }

    /** The session that logged in, or null if the attempt was refused. */
    public SessionView session() {
        return session;
    }

    /** What to tell a client that is not let in. */
    public String refusal() {
        return refusal;
    }
}
