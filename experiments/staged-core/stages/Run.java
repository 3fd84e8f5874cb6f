package meridian.core.stages;

import java.util.Arrays;
import java.util.stream.Stream;
import meridian.protocol.RecordHandler;
import meridian.protocol.RecordKind;
import org.agrona.DirectBuffer;

/** Consecutive requests from traders, each known by its <i>index</i>, and dealt to the inbox of its account's lane. */
final class Run {
    static final int CAPACITY = 1_024;

    final Inbox[] inboxes;
    /** The stages are at work on the indexes from this one, up to but not including {@link #to}. */
    int from;

    int to;

    private final int[] lanesAndPlaces = new int[CAPACITY];
    private final int[] inboxSizes;
    private long firstSequence;
    private int size;

    Run(int lanes) {
        inboxes = Stream.generate(Inbox::new).limit(lanes).toArray(Inbox[]::new);
        inboxSizes = new int[lanes];
    }

    /** Neighbouring accounts share a pair of cache lines, and so a lane. */
    static int laneOfAccount(int account, int lanes) {
        return ((account >>> 1) * 0x9E3779B9 >>> Short.SIZE) * lanes >>> Short.SIZE;
    }

    void add(long sequence, long timeNanos, int session, int lane, DirectBuffer payload, int offset, int length) {

        int place = inboxSizes[lane]++;
        inboxes[lane].put(place, size, timeNanos, session, payload, offset, length);
        lanesAndPlaces[size] = lane << Short.SIZE | place;
        firstSequence = sequence - size++;
    }

    void clear() {
        for (int lane = 0; lane < inboxes.length; lane++) {
            inboxes[lane].reclaimRequests(Math.min(CAPACITY, inboxSizes[lane] + inboxSizes[lane] / 8));
            inboxSizes[lane] = 0;
        }
        Arrays.fill(lanesAndPlaces, 0, size, 0);
        size = 0;
    }

    int size() {
        return size;
    }

    long sequence(int index) {
        return firstSequence + index;
    }

    int lane(int index) {
        return lanesAndPlaces[index] >>> Short.SIZE;
    }

    Inbox inbox(int index) {
        return inboxes[lane(index)];
    }

    int place(int index) {
        return (short) lanesAndPlaces[index];
    }

    /** The first place in a lane's inbox whose index is at least this, or the end. */
    int firstPlace(int lane, int index) {
        int place = index == 0 ? 0 : inboxSizes[lane];
        while (place > 0 && inboxes[lane].index(place - 1) >= index) {
            place--;
        }
        return place;
    }

    void replay(int index, RecordHandler handler) {
        Inbox inbox = inbox(index);
        int place = place(index);
        handler.onRecord(
                sequence(index),
                inbox.timeNanos(place),
                RecordKind.REQUEST,
                inbox.session(place),
                inbox.payloads,
                Inbox.start(place),
                inbox.length(place));
    }
}
