package meridian.gateway.clients;

import java.net.InetSocketAddress;
import java.util.regex.Pattern;
import meridian.protocol.soup.LoginRequest;

/** A Login Request on its way to a verdict. */
record LoginAttempt(Connection connection, LoginRequest request, int sessionId, long receivedNanos) {
    private static final Pattern SESSION_ID = Pattern.compile("[0-9]{1,6}");

    /** A username that is no number names session 0, which never exists. */
    LoginAttempt(Connection connection, LoginRequest request, long receivedNanos) {
        this(
                connection,
                request,
                SESSION_ID.matcher(request.username()).matches() ? Integer.parseInt(request.username()) : 0,
                receivedNanos);
    }

    long firstResponse() {
        return request.nextNumber();
    }

    InetSocketAddress client() {
        return connection.link().remoteAddress();
    }
}
