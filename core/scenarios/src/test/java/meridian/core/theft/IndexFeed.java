package meridian.core.theft;

import meridian.protocol.sbe.Side;

/** Plays the steps that move the marks. The thieves choose the moves, which is more than real ones could. */
final class IndexFeed {
    private static final int ONE_IN = 8;
    private static final int LATE = 3;
    private static final int UNCONFIRMED = 5;
    private static final int BOTH_BOOKS = 2;

    private final Venue venue;
    private final Liquidator liquidator;

    IndexFeed(Venue venue, Liquidator liquidator) {
        this.venue = venue;
        this.liquidator = liquidator;
    }

    void move(Step step, Book book) {
        awaitLiquidator(step);
        int bps = step.side() == Side.Buy ? step.price().bps() : -step.price().bps();
        for (Book each : venue.ledger.books) {
            if (each == book || is(step, BOTH_BOOKS) && each.listing.perpetual()) {
                // The share is of the lower price, and is not overshot, as in the bound on the fund's loss.
                double ratio = 1 + Math.abs(bps) / (double) Exact.BPS;
                send(step, each, bps < 0 ? Math.ceil(each.index / ratio) : Math.floor(each.index * ratio));
            }
        }
    }

    void aim(Step step, Account account, Book book) {
        awaitLiquidator(step);
        if (account.size(book) == 0) {
            move(step, book);
            return;
        }
        Listing listing = book.listing;
        Figures now = account.now();
        double share = (double) step.size().perMille() / Size.WHOLE;
        double value = (double) account.size(book) * book.mark * listing.multiplier() / listing.divisor();
        double slope = value - share * listing.maintenance(book.mark, account.exposure(book));
        double ratio = 1 + (share * now.maintenance() - now.equity()) / slope;
        double price = book.index * Math.max(0.1, Math.min(10, ratio));
        send(step, book, step.side() == Side.Buy ? Math.ceil(price) : Math.floor(price));
    }

    void pause(Step step) {
        awaitLiquidator(step);
        long interval = 1_000L * venue.ledger.book(step.book()).listing.rates().fundingSeconds();
        venue.pass(step.size().shareOf(step.side() == Side.Buy ? interval : Listing.INDEX_TIMEOUT_MILLIS));
        if (!is(step, UNCONFIRMED)) {
            venue.ledger.perpetuals().forEach(book -> venue.index(book, book.index));
        }
    }

    /** Up to twice the timeout. Mostly the feed then catches up on all books but the step's. */
    void outage(Step step) {
        awaitLiquidator(step);
        long sentNanos = venue.nowNanos();
        venue.pass(step.size().shareOf(2 * Listing.INDEX_TIMEOUT_MILLIS));
        for (Book book : venue.ledger.perpetuals()) {
            venue.index(book, book.index, sentNanos);
            if (book.id() != step.book() && !is(step, UNCONFIRMED)) {
                venue.index(book, book.index);
            }
        }
    }

    private void awaitLiquidator(Step step) {
        if (!is(step, LATE)) {
            liquidator.settle(step.other());
        }
    }

    private void send(Step step, Book book, double wanted) {
        long price = Math.max(book.listing.units().tick(), Math.min(book.listing.maxPrice(), Math.round(wanted)));
        if (venue.index(book, price) && !is(step, UNCONFIRMED)) {
            venue.index(book, price);
        }
    }

    private static boolean is(Step step, int variant) {
        return step.choice() % ONE_IN == variant;
    }
}
