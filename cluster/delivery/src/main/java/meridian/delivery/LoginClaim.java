package meridian.delivery;

import org.agrona.DirectBuffer;
import org.agrona.concurrent.UnsafeBuffer;

/** Who a client says that it is. Only replicas can check that, so a front end holds no credentials. */
public record LoginClaim(int sessionId, String password) {
    /** What all beyond ASCII is sent as. The usual question mark could be part of a password. */
    private static final int UNPRINTABLE = 0x7F;

    /** Session 0 never exists, so it stands for any ID that no table could be asked about. */
    public static LoginClaim decode(DirectBuffer body) {
        return new LoginClaim(
                Math.max(0, body.getInt(0)),
                body.getStringWithoutLengthAscii(Integer.BYTES, body.capacity() - Integer.BYTES));
    }

    public DirectBuffer encode() {
        UnsafeBuffer body = new UnsafeBuffer(new byte[Integer.BYTES + password.length()]);
        body.putInt(0, sessionId);
        for (int index = 0; index < password.length(); index++) {
            body.putByte(Integer.BYTES + index, (byte) Math.min(password.charAt(index), UNPRINTABLE));
        }
        return body;
    }

    @Override
    public String toString() {
        return "session " + sessionId;
    }
}
