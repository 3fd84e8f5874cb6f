package meridian.client.session;

import meridian.protocol.Envelope;
import meridian.protocol.sbe.NewOrderEncoder;
import org.agrona.DirectBuffer;

/**
 * The memory in which sessions keep their requests, so that trading makes no garbage. Sessions on one thread may share a
 * pool, and thousands should: what was given back last is taken first, since it is still cached.
 */
public final class RequestPool {
    /** Fits whatever a trader sends often. Only an operator's requests are longer. */
    private static final int PACKET_BYTES = 1 + Envelope.HEADER_BYTES + NewOrderEncoder.BLOCK_LENGTH;

    private static final int MAX_SPARES = 32_768;

    private Request spare;
    private int spares;

    Request copyOf(DirectBuffer message, int offset, int length) {
        Request request = spare;
        if (request == null || 1 + length > PACKET_BYTES) {
            request = new Request(Math.max(PACKET_BYTES, 1 + length));
        } else {
            spare = request.next;
            spares--;
            request.next = null;
        }
        request.copy(message, offset, length);
        return request;
    }

    void giveBack(Request request) {
        if (spares < MAX_SPARES && request.packet.capacity() == PACKET_BYTES) {
            request.next = spare;
            spare = request;
            spares++;
        }
    }
}
