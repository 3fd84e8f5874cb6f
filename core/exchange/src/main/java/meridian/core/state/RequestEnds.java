package meridian.core.state;

import java.util.List;
import java.util.stream.IntStream;
import meridian.core.store.Column;
import meridian.core.store.DenseTable;
import meridian.core.store.Layout;
import meridian.core.store.Store;

/**
 * Each trader's last client order ID at the end of the timeline in which its session was opened, and of each later one in which it made a
 * request. A venue that loses history uses those IDs again, so only these say which order an {@code orderRef} meant in which timeline.
 */
public final class RequestEnds extends DenseTable {
    private static final Layout LAYOUT = new Layout("requestEnd", 4);
    private static final Column LAST_ID = LAYOUT.number("lastClientOrderId");
    /** It is never 0, since a snapshot would leave out a blank last row, and a loaded copy would then use its number again. */
    private static final Column NEXT_TIMELINE = LAYOUT.unsigned("nextTimeline", Integer.SIZE);

    private static final Column EARLIER = LAYOUT.unsigned("earlierEnd", Integer.SIZE);

    /** @param timeline its number in this history */
    public record End(int timeline, long lastClientOrderId) {}

    /** By session. */
    private static final class Newest extends DenseTable {
        private static final Layout LAYOUT = new Layout("newestRequestEnd", 4);
        private static final Column END = LAYOUT.unsigned("end", Integer.SIZE);

        Newest(Store store) {
            super(store, LAYOUT);
        }

        int of(int session) {
            return exists(session) ? getInt(session, END) : NONE;
        }

        void put(int session, int end) {
            set(insert(session), END, end);
        }
    }

    private final State state;
    private final Newest newest;

    RequestEnds(State state) {
        super(state.store, LAYOUT);
        this.state = state;
        newest = state.store.add(new Newest(state.store));
    }

    /** A timeline cannot be refused, so on a venue with no memory left an end takes the place of the session's last one. */
    public void record(int session, int endedTimeline, long lastClientOrderId) {
        int row = newest.of(session);
        if (row != NONE && get(check(row), LAST_ID) == lastClientOrderId) {
            return;
        }
        if (row == NONE || state.footprint.fitsRequestEnd()) {
            int earlier = row;
            row = insert(highestRow() + 1L);
            set(row, EARLIER, earlier);
            newest.put(session, row);
        }
        set(row, LAST_ID, lastClientOrderId);
        set(row, NEXT_TIMELINE, endedTimeline + 1);
    }

    /** Newest first. */
    public List<End> of(int session) {
        return IntStream.iterate(newest.of(session), row -> row != NONE, row -> getInt(row, EARLIER))
                .mapToObj(row -> new End(getInt(check(row), NEXT_TIMELINE) - 1, get(row, LAST_ID)))
                .toList();
    }
}
