package meridian.protocol.soup;

import static meridian.protocol.soup.Fields.NUMBER_BYTES;
import static meridian.protocol.soup.Fields.SESSION_BYTES;

import org.agrona.DirectBuffer;

/**
 * @param session blank for whichever the server has
 * @param nextNumber the first sequenced message wanted, or 0 to start with the newest
 */
public record LoginRequest(String username, String password, String session, long nextNumber) {
    /** As the session, for market data and queries: the client looks for a better front end by itself, and is not to be sent away. */
    public static final String SCOUTING = "SCOUTING";

    /** The same for a client that sends only {@code ReferenceQuery}, and so may be admitted by replicas that are behind. */
    public static final String LISTINGS = "LISTINGS";

    /** As the session, for order entry: the client sends nothing, and hears what every session of the account is sent. */
    public static final String FOLLOWING = "FOLLOWING";

    private static final int USERNAME_BYTES = 6;
    private static final int PASSWORD_BYTES = 10;
    private static final int PASSWORD_OFFSET = 1 + USERNAME_BYTES;
    private static final int SESSION_OFFSET = PASSWORD_OFFSET + PASSWORD_BYTES;
    private static final int NUMBER_OFFSET = SESSION_OFFSET + SESSION_BYTES;
    private static final int PACKET_BYTES = NUMBER_OFFSET + NUMBER_BYTES;

    /** The packet fills the returned buffer. */
    public DirectBuffer encode() {
        return Fields.packet(
                Soup.LOGIN_REQUEST,
                Fields.padRight(username, USERNAME_BYTES)
                        + Fields.padRight(password, PASSWORD_BYTES)
                        + Fields.padLeft(session, SESSION_BYTES)
                        + Fields.padLeft(Long.toString(nextNumber), NUMBER_BYTES));
    }

    public static LoginRequest decode(DirectBuffer packet, int offset, int length) throws MalformedPacketException {
        if (length != PACKET_BYTES) {
            throw new MalformedPacketException("a Login Request has length " + PACKET_BYTES + ", not " + length);
        }
        return new LoginRequest(
                Fields.text(packet, offset + 1, USERNAME_BYTES),
                Fields.text(packet, offset + PASSWORD_OFFSET, PASSWORD_BYTES),
                Fields.text(packet, offset + SESSION_OFFSET, SESSION_BYTES),
                Fields.number(Fields.text(packet, offset + NUMBER_OFFSET, NUMBER_BYTES)));
    }

    /** Leaves out the password, so that no log can hold it. */
    @Override
    public String toString() {
        return "LoginRequest[username=" + username + ", session=" + session + ", nextNumber=" + nextNumber + "]";
    }
}
