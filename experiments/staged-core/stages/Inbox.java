package meridian.core.stages;

import java.util.Arrays;
import meridian.core.wire.Request;
import org.agrona.DirectBuffer;
import org.agrona.concurrent.UnsafeBuffer;

/**
 * The requests of a run that come from one lane's accounts, each at a <i>place</i>, and what that lane guesses about them.
 * The caller's thread writes the former and the lane the latter, so they lie apart.
 */
final class Inbox {
    private static final int SLOT_BYTES = Request.MAX_LENGTH;
    /** With the array's header, this puts each slot on a cache line. */
    private static final int PADDING_BYTES = 48;

    final byte[] slots = new byte[PADDING_BYTES + Run.CAPACITY * SLOT_BYTES];
    final UnsafeBuffer payloads = new UnsafeBuffer(slots);
    /** Two words for each request: its time; and its session, its index in the run and its length. */
    private final long[] arrivals = new long[2 * Run.CAPACITY];
    /** Three for each: its client order ID, the stub of the order that it names, and its {@link Guess}. */
    private final long[] guesses = new long[3 * Run.CAPACITY];

    static int start(int place) {
        return PADDING_BYTES + place * SLOT_BYTES;
    }

    /** For the reason that {@link Mailbox#clear} gives. */
    void reclaimRequests(int places) {
        Arrays.fill(slots, 0, start(places), (byte) 0);
        Arrays.fill(arrivals, 0, 2 * places, 0);
    }

    void reclaimGuesses(int first, int end) {
        Arrays.fill(guesses, 3 * first, 3 * end, 0);
    }

    void put(int place, int index, long timeNanos, int session, DirectBuffer payload, int offset, int length) {
        Request.copy(payload, offset, length, slots, start(place));
        arrivals[2 * place] = timeNanos;
        arrivals[2 * place + 1] = (long) session << Integer.SIZE | index << Short.SIZE | length;
    }

    long timeNanos(int place) {
        return arrivals[2 * place];
    }

    int session(int place) {
        return (int) (arrivals[2 * place + 1] >>> Integer.SIZE);
    }

    int index(int place) {
        return (int) arrivals[2 * place + 1] >>> Short.SIZE;
    }

    int length(int place) {
        return (short) arrivals[2 * place + 1];
    }

    void setGuesses(int place, long clientOrderId, long stub, long guess) {
        guesses[3 * place] = clientOrderId;
        guesses[3 * place + 1] = stub;
        guesses[3 * place + 2] = guess;
    }

    long clientOrderId(int place) {
        return guesses[3 * place];
    }

    /** If the order was placed in this run, its row is not known yet, and the stub has that request's index instead. */
    long stub(int place) {
        return guesses[3 * place + 1];
    }

    long guess(int place) {
        return guesses[3 * place + 2];
    }

    /** Starts bringing a request into the cache, and returns nothing of use. */
    long touch(int place) {
        return slots[start(place)] + arrivals[2 * place + 1];
    }
}
