package meridian.core.state;

import meridian.core.store.Column;
import meridian.core.store.DenseTable;
import meridian.core.store.Layout;
import meridian.core.store.Store;

/** How many {@link TagPages} the venue has places for, and how far back they go. Times are 0 until something has been forgotten. */
public final class TagLimits extends DenseTable {
    private static final int ROW = 1;
    private static final Layout LAYOUT = new Layout("tagMemory", 8);
    private static final Column PLACES = LAYOUT.number("places");
    private static final Column LAST_PLACE_IN_QUEUE = LAYOUT.number("lastPlaceInQueue");
    private static final Column FORGOTTEN = LAYOUT.number("forgottenUpToMillis");
    private static final Column TRADED_FORGOTTEN = LAYOUT.number("tradedForgottenUpToMillis");
    private static final Column COMMON_HORIZON = LAYOUT.number("commonHorizonMillis");

    TagLimits(Store store) {
        super(store, LAYOUT);
        insert(ROW);
    }

    /** The latest horizon that any account has. */
    public long forgottenUpToMillis() {
        return figure(FORGOTTEN);
    }

    /** The same, counting only the tags of orders that traded. */
    public long tradedForgottenUpToMillis() {
        return figure(TRADED_FORGOTTEN);
    }

    /** No account's horizon is before this. The rules of earlier versions do not note whose tags they forget. */
    long commonHorizonMillis() {
        return figure(COMMON_HORIZON);
    }

    void raiseCommonHorizon(long millis) {
        raise(COMMON_HORIZON, millis);
    }

    void onForgotten(boolean traded, long writtenMillis) {
        raise(FORGOTTEN, writtenMillis);
        raise(TRADED_FORGOTTEN, traded ? writtenMillis : 0);
    }

    long places() {
        return figure(PLACES);
    }

    void setPlaces(long places) {
        set(check(ROW), PLACES, places);
    }

    long nextPlaceInQueue() {
        return add(checkUnlessTrusting(ROW), LAST_PLACE_IN_QUEUE, 1);
    }

    private long figure(Column column) {
        return get(checkUnlessTrusting(ROW), column);
    }

    private void raise(Column column, long millis) {
        if (millis > figure(column)) {
            set(ROW, column, millis);
        }
    }
}
