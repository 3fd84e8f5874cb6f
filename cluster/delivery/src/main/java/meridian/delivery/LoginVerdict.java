package meridian.delivery;

import meridian.platform.LoginTickets;
import meridian.protocol.StreamHistory;
import meridian.protocol.sbe.SessionKind;
import org.agrona.DirectBuffer;
import org.agrona.MutableDirectBuffer;

/**
 * What a replica makes of a {@link LoginClaim}. The session's particulars are filled in if it exists, and are for no client
 * that is refused.
 *
 * @param current whether the replica was close behind the sequence; if not, a refusal may be out of date
 * @param holder the {@code gatewayId} of the session's order-entry login, or 0 if it is logged out
 * @param lastResponse its number; from a replica for drop copy, that of the last message of the firm's stream
 * @param ticket lets the front end that asked replace this epoch, if the claim is admitted
 * @param passwordMark of the credential that admitted it, or 0
 * @param responses which of them clients can have been sent
 */
public record LoginVerdict(
        Access access,
        boolean current,
        SessionKind kind,
        int accountId,
        int epoch,
        int holder,
        long lastResponse,
        long ticket,
        long passwordMark,
        int ordersPerSecond,
        long timelineId,
        StreamHistory responses) {
    public static final int BYTES = 52 + StreamHistory.BYTES;

    private static final int CURRENT = 1;
    private static final int KIND = 2;
    private static final int ACCOUNT = 4;
    private static final int EPOCH = 8;
    private static final int HOLDER = 12;
    private static final int LAST_RESPONSE = 16;
    private static final int TICKET = 24;
    private static final int ORDERS_PER_SECOND = 32;
    private static final int PASSWORD_MARK = 36;
    private static final int TIMELINE = 44;
    private static final int RESPONSES = 52;

    public enum Access {
        ADMITTED,
        WRONG_PASSWORD,
        DISABLED
    }

    public static LoginVerdict refusal(Access access, boolean current) {
        return new LoginVerdict(
                access, current, SessionKind.NULL_VAL, 0, 0, 0, 0, LoginTickets.NONE, 0, 0, 0, StreamHistory.NONE);
    }

    public boolean admits() {
        return access == Access.ADMITTED;
    }

    public static LoginVerdict decode(DirectBuffer bytes, int offset) {
        return new LoginVerdict(
                Access.values()[bytes.getByte(offset)],
                bytes.getByte(offset + CURRENT) != 0,
                SessionKind.get(bytes.getShort(offset + KIND)),
                bytes.getInt(offset + ACCOUNT),
                bytes.getInt(offset + EPOCH),
                bytes.getInt(offset + HOLDER),
                bytes.getLong(offset + LAST_RESPONSE),
                bytes.getLong(offset + TICKET),
                bytes.getLong(offset + PASSWORD_MARK),
                bytes.getInt(offset + ORDERS_PER_SECOND),
                bytes.getLong(offset + TIMELINE),
                StreamHistory.decode(bytes, offset + RESPONSES));
    }

    public void encode(MutableDirectBuffer bytes, int offset) {
        bytes.putByte(offset, (byte) access.ordinal());
        bytes.putByte(offset + CURRENT, (byte) (current ? 1 : 0));
        bytes.putShort(offset + KIND, kind.value());
        bytes.putInt(offset + ACCOUNT, accountId);
        bytes.putInt(offset + EPOCH, epoch);
        bytes.putInt(offset + HOLDER, holder);
        bytes.putLong(offset + LAST_RESPONSE, lastResponse);
        bytes.putLong(offset + TICKET, ticket);
        bytes.putLong(offset + PASSWORD_MARK, passwordMark);
        bytes.putInt(offset + ORDERS_PER_SECOND, ordersPerSecond);
        bytes.putLong(offset + TIMELINE, timelineId);
        responses.encode(bytes, offset + RESPONSES);
    }
}
