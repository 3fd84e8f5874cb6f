package meridian.protocol.soup;

import static meridian.protocol.soup.Fields.NUMBER_BYTES;
import static meridian.protocol.soup.Fields.SESSION_BYTES;

import meridian.protocol.TimelineName;
import org.agrona.DirectBuffer;

/** @param nextNumber the number of the first sequenced packet that follows */
public record LoginAccepted(String session, long nextNumber) {
    private static final int PACKET_BYTES = 1 + SESSION_BYTES + NUMBER_BYTES;

    /** A client that asked for {@code MERIDIAN} may insist on getting it. Any other is told the timeline. */
    public static LoginAccepted answering(String requestedSession, long timelineId, long nextNumber) {
        boolean unnamed = timelineId == 0 || requestedSession.equals(OrderEntry.SESSION_NAME);
        return new LoginAccepted(unnamed ? OrderEntry.SESSION_NAME : TimelineName.format(timelineId), nextNumber);
    }

    /** The packet fills the returned buffer. */
    public DirectBuffer encode() {
        return Fields.packet(
                Soup.LOGIN_ACCEPTED,
                Fields.padLeft(session, SESSION_BYTES) + Fields.padLeft(Long.toString(nextNumber), NUMBER_BYTES));
    }

    public static LoginAccepted decode(DirectBuffer packet, int offset, int length) throws MalformedPacketException {
        if (length != PACKET_BYTES) {
            throw new MalformedPacketException("a Login Accepted has length " + PACKET_BYTES + ", not " + length);
        }
        return new LoginAccepted(
                Fields.text(packet, offset + 1, SESSION_BYTES),
                Fields.number(Fields.text(packet, offset + 1 + SESSION_BYTES, NUMBER_BYTES)));
    }
}
