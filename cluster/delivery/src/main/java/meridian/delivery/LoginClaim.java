package meridian.delivery;

import org.agrona.DirectBuffer;
import org.agrona.concurrent.UnsafeBuffer;

/**
 * Who a client says that it is. Only replicas can check that, so a front end holds no credentials.
 *
 * @param firstResponse where it resumes, or 0
 */
public record LoginClaim(int sessionId, String password, long firstResponse) {
    private static final int FIRST_RESPONSE = Integer.BYTES;
    private static final int PASSWORD = FIRST_RESPONSE + Long.BYTES;

    /** What all beyond ASCII is sent as. The usual question mark could be part of a password. */
    private static final int UNPRINTABLE = 0x7F;

    public LoginClaim(int sessionId, String password) {
        this(sessionId, password, 0);
    }

    /** Session 0 never exists, so it stands for any ID that no table could be asked about. */
    public static LoginClaim decode(DirectBuffer body) {
        return new LoginClaim(
                Math.max(0, body.getInt(0)),
                body.getStringWithoutLengthAscii(PASSWORD, body.capacity() - PASSWORD),
                body.getLong(FIRST_RESPONSE));
    }

    public DirectBuffer encode() {
        UnsafeBuffer body = new UnsafeBuffer(new byte[PASSWORD + password.length()]);
        body.putInt(0, sessionId);
        body.putLong(FIRST_RESPONSE, firstResponse);
        for (int index = 0; index < password.length(); index++) {
            body.putByte(PASSWORD + index, (byte) Math.min(password.charAt(index), UNPRINTABLE));
        }
        return body;
    }

    @Override
    public String toString() {
        return "session " + sessionId;
    }
}
