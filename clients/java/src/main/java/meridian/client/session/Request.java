package meridian.client.session;

import static java.nio.ByteOrder.LITTLE_ENDIAN;

import meridian.protocol.Envelope;
import meridian.protocol.soup.OrderEntry;
import meridian.protocol.soup.Soup;
import org.agrona.DirectBuffer;
import org.agrona.concurrent.UnsafeBuffer;

/** A request as it goes on the wire, kept until its outcome and then used for another. */
final class Request {
    final UnsafeBuffer packet;

    int packetBytes;
    long clientOrderId;
    long madeNanos;
    /** The next in its session, or in the pool. */
    Request next;

    Request(int capacityBytes) {
        packet = new UnsafeBuffer(new byte[capacityBytes]);
    }

    void copy(DirectBuffer message, int offset, int length) {
        packetBytes = Soup.data(packet, Soup.UNSEQUENCED_DATA, message, offset, length);
    }

    /** Fills in the client order ID, and a deadline or a time of observation of 0. */
    void stamp(long id, long nowNanos, VenueTime venueTime) {
        clientOrderId = id;
        madeNanos = nowNanos;
        packet.putLong(1 + Envelope.REQUEST_ID_OFFSET, id, LITTLE_ENDIAN);
        Envelope.stampObservation(packet, 1, packetBytes - 1, venueTime.at(nowNanos));
        if (Envelope.lacksDeadline(packet, 1, packetBytes - 1)) {
            Envelope.setDeadline(packet, 1, venueTime.at(nowNanos) + OrderEntry.ORDER_LIFETIME_NANOS);
        }
    }
}
