package meridian.core.state;

import java.util.function.IntFunction;
import java.util.stream.IntStream;
import meridian.core.store.Column;
import meridian.core.store.DenseTable;
import meridian.core.store.Layout;
import meridian.core.store.Store;

/**
 * The last word of each of the three feeds that have spoken last, the latest first, and for how long the latest has spoken alone.
 * Its rows are the instruments' IDs.
 */
public final class FeedPrices extends DenseTable {
    /** A sound feed sends a price at least this often. */
    public static final long PERIOD_NANOS = 3_000_000_000L;
    /** Ticks come far more often, so a longer gap between records means that nothing could be sequenced. */
    public static final long STANDSTILL_NANOS = 1_000_000_000L;

    public static final int PLACES = 3;
    public static final int NO_PLACE = -1;

    /** Without a limit, a venue that stalled every few seconds would never believe its last feed. */
    private static final int MOST_FRESH_STARTS = 3;

    private static final Layout LAYOUT = new Layout("feedPrices", 16);
    private static final Column[] PRICE = each(place -> LAYOUT.unsigned("price" + place, Layout.AMOUNT_BITS));
    private static final Column[] SESSION = each(place -> LAYOUT.unsigned("sessionId" + place, Layout.ID_BITS));
    /** 0 once the word is discredited. */
    private static final Column[] OBSERVED = LAYOUT.numbers("observedNanos", PLACES);

    private static final Column[] ARRIVED = LAYOUT.numbers("arrivedNanos", PLACES);
    private static final Column ALONE = LAYOUT.number("aloneNanos");
    private static final Column PACE = LAYOUT.number("paceNanos");
    private static final Column STOOD_STILL = LAYOUT.unsigned("stoodStill", Layout.FLAG_BITS);
    private static final Column FRESH_STARTS = LAYOUT.unsigned("freshStarts", Byte.SIZE);

    /** It changes no result, and spares a venue with one feed a look at every book for each price. */
    private boolean anyHasHadTwo;

    FeedPrices(Store store) {
        super(store, LAYOUT);
    }

    public void onStandstill() {
        for (int id = 1; id <= highestRow(); id++) {
            if (exists(id)) {
                set(id, STOOD_STILL, true);
            }
        }
    }

    public void note(int id, int session, long price, long observedNanos, long nowNanos) {
        insert(id);
        int place = 0;
        while (place < PLACES - 1 && get(id, SESSION[place]) != session) {
            place++;
        }
        long pauseNanos = nowNanos - get(id, ARRIVED[0]);
        if (place > 0) {
            boolean known = get(id, SESSION[place]) == session;
            set(id, PACE, known ? Math.min(PERIOD_NANOS, nowNanos - get(id, ARRIVED[place])) : PERIOD_NANOS);
            set(id, ALONE, pauseNanos <= STANDSTILL_NANOS ? pauseNanos : 0);
            set(id, FRESH_STARTS, 0);
        } else if (get(id, ALONE) <= waitNanos(id, session)) {
            countAlone(id, pauseNanos);
        }
        set(id, STOOD_STILL, false);
        for (; place > 0; place--) {
            move(id, place - 1, place);
        }
        put(id, 0, session, price, observedNanos, nowNanos);
        derive(id);
    }

    /** Only time in which the others could have been heard is held against them. */
    private void countAlone(int id, long pauseNanos) {
        if (is(id, STOOD_STILL) && get(id, FRESH_STARTS) == MOST_FRESH_STARTS) {
            add(id, ALONE, STANDSTILL_NANOS);
        } else if (is(id, STOOD_STILL)) {
            add(id, FRESH_STARTS, 1);
            set(id, ALONE, 0);
        } else if (pauseNanos > get(id, PACE) + STANDSTILL_NANOS) {
            // The sequence goes on ticking while the front ends are down. If this feed is only slow, it is not held up
            // twice.
            set(id, PACE, Math.max(pauseNanos, PERIOD_NANOS));
            set(id, ALONE, 0);
        } else {
            add(id, ALONE, Math.min(pauseNanos, PERIOD_NANOS));
        }
    }

    /**
     * For the feed that has spoken last. Of three, none ever is: a wrong feed beside two that cannot be heard writes the same
     * records as a sound one that has outlived them.
     */
    public boolean isAlone(int id, int session) {
        long waitNanos = waitNanos(id, session);
        return (waitNanos == 0 || waitNanos == PERIOD_NANOS && get(id, ALONE) > waitNanos) && !isOneOfThree(session);
    }

    /**
     * On any book, or it could set the mark of a new listing before the others had spoken there. Its own word need not be kept,
     * since it can keep quiet until a fourth feed has pushed that out.
     */
    private boolean isOneOfThree(int session) {
        for (int id = 1; anyHasHadTwo && id <= highestRow(); id++) {
            if (other(id, session, 1) != NO_PLACE) {
                return true;
            }
        }
        return false;
    }

    @Override
    protected void derive(int id) {
        anyHasHadTwo |= get(id, SESSION[1]) != 0;
    }

    /** For how long a word counts: a period for each other feed. */
    public long waitNanos(int id, int session) {
        return other(id, session, 0) == NO_PLACE ? 0 : (other(id, session, 1) == NO_PLACE ? 1 : 2) * PERIOD_NANOS;
    }

    /** The place of the latest (0) or the next latest (1) word of another session. */
    public int other(int id, int session, int rank) {
        if (!exists(id)) {
            return NO_PLACE;
        }
        int place = get(id, SESSION[0]) == session || get(id, SESSION[rank]) == session ? rank + 1 : rank;
        return get(id, SESSION[place]) == 0 ? NO_PLACE : place;
    }

    /**
     * The operator's word that this feed is gone. Its word may have pushed out that of a feed which is not, and nothing says whose.
     * So a book that had three keeps three for as long as there are enabled feeds to fill the place.
     *
     * @param enabledFeeds by ascending ID; the first three are enough
     */
    public void forget(int session, int[] enabledFeeds) {
        for (int id = 1; id <= highestRow(); id++) {
            for (int place = 0; place < PLACES && exists(id); place++) {
                if (get(id, SESSION[place]) == session) {
                    remove(id, place);
                    holdThirdPlace(id, enabledFeeds);
                }
            }
        }
    }

    /** With a word that is discredited, and so is nobody's opinion. */
    private void holdThirdPlace(int id, int[] enabledFeeds) {
        for (int feed : enabledFeeds) {
            if (other(id, feed, 1) != NO_PLACE) {
                put(id, PLACES - 1, feed, 0, 0, 0);
                return;
            }
        }
    }

    private void remove(int id, int place) {
        for (int from = place + 1; from < PLACES; from++) {
            move(id, from, from - 1);
        }
        put(id, PLACES - 1, 0, 0, 0, 0);
        set(id, ALONE, 0);
    }

    public void discredit(int id, int session) {
        for (int place = 0; place < PLACES && exists(id); place++) {
            if (get(id, SESSION[place]) == session) {
                set(id, OBSERVED[place], 0);
            }
        }
    }

    public void discreditAll(int id) {
        for (int place = 0; place < PLACES && exists(id); place++) {
            set(id, OBSERVED[place], 0);
        }
    }

    public boolean isDiscredited(int id, int place) {
        return observedNanos(id, place) == 0;
    }

    public long price(int id, int place) {
        return get(id, PRICE[place]);
    }

    public long observedNanos(int id, int place) {
        return get(id, OBSERVED[place]);
    }

    public long arrivedNanos(int id, int place) {
        return get(id, ARRIVED[place]);
    }

    private void move(int id, int from, int to) {
        put(id, to, get(id, SESSION[from]), price(id, from), observedNanos(id, from), arrivedNanos(id, from));
    }

    private void put(int id, int place, long session, long price, long observedNanos, long arrivedNanos) {
        set(id, SESSION[place], session);
        set(id, PRICE[place], price);
        set(id, OBSERVED[place], observedNanos);
        set(id, ARRIVED[place], arrivedNanos);
    }

    private static Column[] each(IntFunction<Column> column) {
        return IntStream.range(0, PLACES).mapToObj(column).toArray(Column[]::new);
    }
}
