package meridian.protocol;

import meridian.protocol.sbe.MassQuoteDecoder;
import org.agrona.DirectBuffer;

/** How long a {@code MassQuote} is, and how the orders that it enters are named. Its entries are numbered from 1. */
public final class Quotes {
    public static final int MAX_ENTRIES = MassQuoteDecoder.entriesLength() / 2;

    private static final long ORDER_REF_STEP = 100_000_000_000_000L;
    private static final long ORDER_ID_STEP = 100_000_000_000_000_000L;
    private static final int ENTRY_BITS = 5;

    private Quotes() {}

    public static int blockLength(int entries) {
        return MassQuoteDecoder.entriesEncodingOffset() + entries * 2 * Long.BYTES;
    }

    /** The number that the request claims to have, or 0 if it ends before it says. */
    public static int entries(DirectBuffer request, int offset, int length) {
        int block = offset + Envelope.HEADER_BYTES;
        return length < Envelope.HEADER_BYTES + blockLength(0)
                ? 0
                : Byte.toUnsignedInt(request.getByte(block + MassQuoteDecoder.bidsEncodingOffset()))
                        + Byte.toUnsignedInt(request.getByte(block + MassQuoteDecoder.asksEncodingOffset()));
    }

    public static long orderRef(long clientOrderId, int entry) {
        return clientOrderId + entry * ORDER_REF_STEP;
    }

    public static long orderId(long sequence, int entry) {
        return sequence + entry * ORDER_ID_STEP;
    }

    public static boolean isQuote(long orderRef) {
        return orderRef > ORDER_REF_STEP;
    }

    /** That of the request that made any order. */
    public static long clientOrderIdOf(long orderRef) {
        return orderRef % ORDER_REF_STEP;
    }

    /** The number of the record that made any order. */
    public static long sequenceOf(long orderId) {
        return orderId % ORDER_ID_STEP;
    }

    /** Is 0 for an order that is no quote. */
    public static int entryOf(long orderId) {
        return (int) (orderId / ORDER_ID_STEP);
    }

    /** Is lower for an older order, of any kind. Use it wherever the rules compare order IDs. */
    public static long rank(long orderId) {
        return orderId < ORDER_ID_STEP ? orderId << ENTRY_BITS : (sequenceOf(orderId) << ENTRY_BITS) | entryOf(orderId);
    }
}
