package meridian.core.trading;

import meridian.core.state.Instrument;

/** What a buy by amount has left to spend, as it walks the book. */
final class Budget {
    private Instrument instrument;
    private long left;
    private long lastPrice;

    Budget of(Instrument book, long amount) {
        instrument = book;
        left = amount;
        return this;
    }

    /** In whole lots. Beyond the largest order it is not exact, since a large amount at a low price could overflow. */
    long affords(long price) {
        long lot = instrument.lotSize();
        long useful = Math.min(left, instrument.up(price, instrument.maxQuantity() + lot));
        return instrument.quantityFor(useful, price) / lot * lot;
    }

    /** Returns how much of the offer it has paid for. */
    long buy(long price, long offered) {
        long quantity = Math.min(offered, affords(price));
        if (quantity > 0) {
            left -= instrument.up(price, quantity);
            lastPrice = price;
        }
        return quantity;
    }

    long lastPrice() {
        return lastPrice;
    }
}
