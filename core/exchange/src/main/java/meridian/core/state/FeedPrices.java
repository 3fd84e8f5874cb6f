package meridian.core.state;

import java.util.stream.IntStream;
import meridian.core.store.Column;
import meridian.core.store.DenseTable;
import meridian.core.store.Layout;
import meridian.core.store.Store;
import meridian.protocol.sbe.SetFeedsDecoder;

/**
 * Each book's declared feeds, their quorum and the last price of each. Its rows are the instruments' IDs. A set of feeds is
 * an int with a bit for each place.
 */
public final class FeedPrices extends DenseTable {
    public static final int PLACES = SetFeedsDecoder.feedsLength();
    public static final int NO_PLACE = -1;

    private static final int ALL_FEEDS = (1 << PLACES) - 1;

    /** A sound feed sends a price at least every 3 s, so it may lose one. */
    private static final long FRESH_NANOS = 6_000_000_000L;

    private static final Layout LAYOUT = new Layout("declaredFeeds", 32);
    private static final Column QUORUM = LAYOUT.unsigned("quorum", Layout.ENUM_BITS);
    private static final Column[] PRICE = forEachPlace("price", Layout.AMOUNT_BITS);
    private static final Column[] SESSION = forEachPlace("sessionId", Layout.ID_BITS);
    private static final Column[] OBSERVED = LAYOUT.numbers("observedNanos", PLACES);
    private static final Column[] ARRIVED = LAYOUT.numbers("arrivedNanos", PLACES);

    private final Instruments instruments;

    FeedPrices(Store store, Instruments instruments) {
        super(store, LAYOUT);
        this.instruments = instruments;
    }

    /** A feed that stays keeps its place and its last price, so that replacing another does not close the book. */
    public void declare(int id, int[] sessions, int quorum) {
        set(insert(id), QUORUM, quorum);
        for (int place = 0; place < PLACES; place++) {
            int present = session(id, place);
            if (IntStream.of(sessions).noneMatch(session -> session == present)) {
                set(id, SESSION[place], 0);
                note(id, place, 0, 0, 0);
            }
        }
        for (int session : sessions) {
            if (placeOf(id, session) == NO_PLACE) {
                set(id, SESSION[placeOf(id, 0)], session);
            }
        }
        derive(id);
    }

    public void note(int id, int place, long price, long observedNanos, long nowNanos) {
        set(id, PRICE[place], price);
        set(id, OBSERVED[place], observedNanos);
        set(id, ARRIVED[place], nowNanos);
        derive(id);
    }

    public void forgetPrices(int id) {
        for (int place = 0; place < PLACES && exists(id); place++) {
            note(id, place, 0, 0, 0);
        }
    }

    @Override
    protected void derive(int id) {
        instruments.listed(id).setQuorumUntilNanos(quorum(id) == 0 ? Long.MAX_VALUE : quorumUntilNanos(id));
    }

    private long quorumUntilNanos(int id) {
        long arrivedNanos = reachedByQuorum(id, ARRIVED, 1, ALL_FEEDS);
        return arrivedNanos == 0 ? Long.MIN_VALUE : arrivedNanos + FRESH_NANOS;
    }

    /** Is 0 for a book with no feeds, whose index is set by hand. */
    public long count(int id) {
        return IntStream.range(0, PLACES)
                .filter(place -> exists(id) && session(id, place) != 0)
                .count();
    }

    public int quorum(int id) {
        return exists(id) ? getInt(id, QUORUM) : 0;
    }

    /** Is 0 for an unused place. */
    public int session(int id, int place) {
        return exists(id) ? getInt(id, SESSION[place]) : 0;
    }

    public int placeOf(int id, int session) {
        int places = exists(id) ? PLACES : 0;
        for (int place = 0; place < places; place++) {
            if (get(id, SESSION[place]) == session) {
                return place;
            }
        }
        return NO_PLACE;
    }

    /** The feeds whose last prices still count. */
    public int fresh(int id, long nowNanos) {
        return exists(id) ? between(id, ARRIVED, nowNanos - FRESH_NANOS, Long.MAX_VALUE) : 0;
    }

    /** The feeds whose last prices lie in this range, fresh or not. */
    public int pricedBetween(int id, long lowest, long highest) {
        return between(id, PRICE, lowest, highest);
    }

    /** The highest price that a quorum of these feeds is at or above. */
    public long lowerBound(int id, int feeds) {
        return reachedByQuorum(id, PRICE, 1, feeds);
    }

    /** The lowest price that a quorum of these feeds is at or below. */
    public long upperBound(int id, int feeds) {
        return reachedByQuorum(id, PRICE, -1, feeds);
    }

    /** The latest time at or after which a quorum of these feeds observed their prices. */
    public long observedNanos(int id, int feeds) {
        return reachedByQuorum(id, OBSERVED, 1, feeds);
    }

    private int between(int id, Column[] values, long lowest, long highest) {
        int feeds = 0;
        for (int place = 0; place < PLACES; place++) {
            long value = get(id, values[place]);
            feeds |= value != 0 && value >= lowest && value <= highest ? 1 << place : 0;
        }
        return feeds;
    }

    /** With a quorum of q, the q-th highest value among these feeds if the direction is 1, and the q-th lowest if it is -1. */
    private long reachedByQuorum(int id, Column[] values, int direction, int feeds) {
        long reached = 0;
        int left = feeds;
        for (int rank = getInt(id, QUORUM); rank > 0; rank--) {
            int furthest = NO_PLACE;
            for (int place = 0; place < PLACES; place++) {
                long value = get(id, values[place]);
                if ((left & (1 << place)) != 0 && (furthest == NO_PLACE || direction * (value - reached) > 0)) {
                    furthest = place;
                    reached = value;
                }
            }
            left &= ~(1 << furthest);
        }
        return reached;
    }

    private static Column[] forEachPlace(String name, int bits) {
        return IntStream.range(0, PLACES)
                .mapToObj(place -> LAYOUT.unsigned(name + place, bits))
                .toArray(Column[]::new);
    }
}
