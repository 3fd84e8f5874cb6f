package meridian.core.state;

import java.util.function.IntFunction;
import java.util.stream.IntStream;
import meridian.core.store.Column;
import meridian.core.store.DenseTable;
import meridian.core.store.Layout;
import meridian.core.store.Store;

/** The last price of each of the three feeds that have spoken last, the latest first. Its rows are the instruments' IDs. */
public final class FeedPrices extends DenseTable {
    private static final int PLACES = 3;
    private static final Layout LAYOUT = new Layout("feedPrices", 8);
    private static final Column[] PRICE = each(place -> LAYOUT.unsigned("price" + place, Layout.AMOUNT_BITS));
    private static final Column[] SESSION = each(place -> LAYOUT.unsigned("sessionId" + place, Layout.ID_BITS));
    private static final Column[] OBSERVED = LAYOUT.numbers("observedNanos", PLACES);

    FeedPrices(Store store) {
        super(store, LAYOUT);
    }

    /** Returns whether the word before this one was the same session's. */
    public boolean note(int id, int session, long price, long observedNanos) {
        insert(id);
        boolean spokeLast = get(id, SESSION[0]) == session;
        int place = 0;
        while (place < PLACES - 1 && get(id, SESSION[place]) != session) {
            place++;
        }
        for (; place > 0; place--) {
            put(id, place, get(id, SESSION[place - 1]), get(id, PRICE[place - 1]), get(id, OBSERVED[place - 1]));
        }
        put(id, 0, session, price, observedNanos);
        return spokeLast;
    }

    /** Its last word is no longer anybody's opinion. */
    public void discredit(int id, int session) {
        for (int place = 0; place < PLACES && exists(id); place++) {
            if (get(id, SESSION[place]) == session) {
                set(id, OBSERVED[place], 0);
            }
        }
    }

    /** The latest (0) or the next latest (1) word of another session, or 0 if there is none, or it was observed before this time. */
    public long othersWord(int id, int session, int rank, long sinceNanos) {
        if (!exists(id)) {
            return 0;
        }
        int place = get(id, SESSION[0]) == session || get(id, SESSION[rank]) == session ? rank + 1 : rank;
        return get(id, OBSERVED[place]) >= sinceNanos ? get(id, PRICE[place]) : 0;
    }

    private void put(int id, int place, long session, long price, long observedNanos) {
        set(id, SESSION[place], session);
        set(id, PRICE[place], price);
        set(id, OBSERVED[place], observedNanos);
    }

    private static Column[] each(IntFunction<Column> column) {
        return IntStream.range(0, PLACES).mapToObj(column).toArray(Column[]::new);
    }
}
