package meridian.core.trading;

import meridian.core.state.FeedPrices;
import meridian.core.state.Instrument;

/** The other feeds' words that count for or against one price: none, one or two, the later first. It is used again for each price. */
final class Opinions {
    private final FeedPrices words;
    private final int[] places = new int[2];
    private int count;
    private int id;

    Opinions(FeedPrices words) {
        this.words = words;
    }

    Opinions gather(Instrument instrument, int sender, long nowNanos) {
        id = instrument.id();
        count = 0;
        long sinceNanos = nowNanos - words.waitNanos(id, sender);
        for (int rank = 0; rank < places.length; rank++) {
            int place = words.other(id, sender, rank);
            if (place == FeedPrices.NO_PLACE || words.isDiscredited(id, place)) {
                continue;
            }
            // However slow the feeds are, the latest word counts until the index has caught up with it.
            if (words.arrivedNanos(id, place) >= sinceNanos
                    || rank == 0 && words.observedNanos(id, place) > instrument.indexObservedNanos()) {
                places[count++] = place;
            }
        }
        return this;
    }

    int count() {
        return count;
    }

    long price(int opinion) {
        return words.price(id, places[opinion]);
    }

    long observedNanos(int opinion) {
        return words.observedNanos(id, places[opinion]);
    }

    long lastArrivedNanos() {
        return words.arrivedNanos(id, places[0]);
    }
}
