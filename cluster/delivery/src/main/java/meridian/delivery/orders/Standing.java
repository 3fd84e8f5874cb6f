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
 * @param lastOrderNanos the venue time since which any order that the sequence lacks was sent, or 0 if the replica does not know
 */
public record Standing(
        LoginVerdict verdict,
        int waste,
        int recentLogins,
        int ordersLost,
        boolean hasFirstResponse,
        long lastOrderNanos) {
    /** In place of that time, if the last login ended before cluster version 6 was final. The core then takes even a goodbye for a cut. */
    public static final long BEFORE_CUTS_WERE_KNOWN = -1;

    public static final int TOPIC = Question.FIRST_OWN_TOPIC;

    private static final int WASTE = LoginVerdict.BYTES;
    private static final int RECENT_LOGINS = WASTE + Integer.BYTES;
    private static final int ORDERS_LOST = RECENT_LOGINS + Integer.BYTES;
    private static final int HAS_FIRST_RESPONSE = ORDERS_LOST + Integer.BYTES;
    /** Release 0.5.0 neither sends nor reads it. */
    private static final int LAST_ORDER = HAS_FIRST_RESPONSE + 1;

    private static final int BYTES = LAST_ORDER + Long.BYTES;

    public static Standing decode(DirectBuffer bytes, int offset, int length) {
        return new Standing(
                LoginVerdict.decode(bytes, offset),
                bytes.getInt(offset + WASTE),
                bytes.getInt(offset + RECENT_LOGINS),
                bytes.getInt(offset + ORDERS_LOST),
                bytes.getByte(offset + HAS_FIRST_RESPONSE) != 0,
                length < BYTES ? 0 : bytes.getLong(offset + LAST_ORDER));
    }

    public void answer(Question question) {
        UnsafeBuffer bytes = new UnsafeBuffer(new byte[BYTES]);
        verdict.encode(bytes, 0);
        bytes.putInt(WASTE, waste);
        bytes.putInt(RECENT_LOGINS, recentLogins);
        bytes.putInt(ORDERS_LOST, ordersLost);
        bytes.putByte(HAS_FIRST_RESPONSE, (byte) (hasFirstResponse ? 1 : 0));
        bytes.putLong(LAST_ORDER, lastOrderNanos);
        question.answer(bytes, 0, bytes.capacity());
    }

    public boolean logsInOften() {
        return recentLogins > Waste.QUICK_LOGINS;
    }
}
