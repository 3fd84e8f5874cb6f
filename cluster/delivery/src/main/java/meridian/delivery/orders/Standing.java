package meridian.delivery.orders;

import meridian.delivery.LoginVerdict;
import meridian.delivery.Question;
import org.agrona.DirectBuffer;
import org.agrona.concurrent.UnsafeBuffer;

/**
 * A gateway replica's answer to a login claim.
 *
 * @param waste the units of {@link Waste} that the session's connections have left unpaid, its newest login's included
 * @param recentLogins how many of its logins time has not yet made up for
 * @param ordersLost how many of its orders were cancelled on disconnect between its newest login and the one before
 * @param hasFirstResponse whether the replica has the claim's first response in memory
 */
public record Standing(LoginVerdict verdict, int waste, int recentLogins, int ordersLost, boolean hasFirstResponse) {
    public static final int TOPIC = Question.FIRST_OWN_TOPIC;

    private static final int WASTE = LoginVerdict.BYTES;
    private static final int RECENT_LOGINS = WASTE + Integer.BYTES;
    private static final int ORDERS_LOST = RECENT_LOGINS + Integer.BYTES;
    private static final int HAS_FIRST_RESPONSE = ORDERS_LOST + Integer.BYTES;

    public static Standing decode(DirectBuffer bytes, int offset) {
        return new Standing(
                LoginVerdict.decode(bytes, offset),
                bytes.getInt(offset + WASTE),
                bytes.getInt(offset + RECENT_LOGINS),
                bytes.getInt(offset + ORDERS_LOST),
                bytes.getByte(offset + HAS_FIRST_RESPONSE) != 0);
    }

    public void answer(Question question) {
        UnsafeBuffer bytes = new UnsafeBuffer(new byte[HAS_FIRST_RESPONSE + 1]);
        verdict.encode(bytes, 0);
        bytes.putInt(WASTE, waste);
        bytes.putInt(RECENT_LOGINS, recentLogins);
        bytes.putInt(ORDERS_LOST, ordersLost);
        bytes.putByte(HAS_FIRST_RESPONSE, (byte) (hasFirstResponse ? 1 : 0));
        question.answer(bytes, 0, bytes.capacity());
    }

    public boolean logsInOften() {
        return recentLogins > Waste.QUICK_LOGINS;
    }
}
