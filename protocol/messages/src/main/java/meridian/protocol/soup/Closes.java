package meridian.protocol.soup;

import static java.nio.ByteOrder.LITTLE_ENDIAN;

import meridian.protocol.Envelope;
import meridian.protocol.sbe.NewOrderDecoder;
import org.agrona.DirectBuffer;
import org.agrona.collections.Int2IntCounterMap;

/**
 * Counts the reduce-only orders among a session's outstanding requests. A few have room beyond the session's window, and so has
 * the first on each instrument, so that closing some positions never keeps a trader in another. More room would make everybody late when
 * most orders are closes. See {@code journal/775}.
 */
public final class Closes {
    /** Closes wait behind their session's other requests, so their room grows with those. It adds a quarter to what the venue owes, at most. */
    private static final int OTHERS_PER_CLOSE = 4;

    /** None until the first close, since most sessions never send one. */
    private Int2IntCounterMap byInstrument;

    private int size;
    private int others;
    /** Since there was last no close. */
    private int mostOthers;

    /** Both kinds of order begin alike. */
    public static int instrumentId(DirectBuffer close, int offset, int length) {
        int order = offset + Envelope.cargoOffset(close, offset, length) + Envelope.HEADER_BYTES;
        return close.getShort(order + NewOrderDecoder.instrumentIdEncodingOffset(), LITTLE_ENDIAN);
    }

    public boolean haveRoomFor(int instrumentId) {
        return haveRoom() || byInstrument.get(instrumentId) == 0;
    }

    /** On any instrument. */
    public boolean haveRoom() {
        return size < Math.max(OrderEntry.CLOSES_IN_WINDOW, mostOthers / OTHERS_PER_CLOSE);
    }

    /** It must be given every request, of whatever kind. */
    public void add(DirectBuffer request, int offset, int length) {
        count(request, offset, length, 1);
    }

    public void remove(DirectBuffer request, int offset, int length) {
        count(request, offset, length, -1);
    }

    private void count(DirectBuffer request, int offset, int length, int change) {
        if (Envelope.isClose(request, offset, length)) {
            if (byInstrument == null) {
                byInstrument = new Int2IntCounterMap(0);
            }
            byInstrument.addAndGet(instrumentId(request, offset, length), change);
            size += change;
        } else {
            others += change;
        }
        mostOthers = size == 0 ? others : Math.max(mostOthers, others);
    }
}
