package meridian.core.theft;

import java.util.List;
import java.util.SplittableRandom;
import meridian.core.view.LevelView;
import meridian.protocol.sbe.Side;

/**
 * A price, relative to the book as it stands when the step is played.
 *
 * @param bps how far beyond the anchor, in the direction that is worse for the sender
 */
record Price(Anchor anchor, int bps) {
    enum Anchor {
        MARK,
        BEST_OPPOSITE
    }

    /** Distances are mostly drawn from the book's own terms, since that is where rules have their edges. */
    static Price draw(SplittableRandom random, Terms.Rates rates) {
        int distance = switch (random.nextInt(8)) {
            case 0, 1 -> 0;
            case 2, 3 -> rates.bandBps();
            case 4, 5 -> rates.maintenanceBps() * random.nextInt(1, 11) / 10;
            case 6 -> random.nextInt(2 * rates.initialBps());
            default -> (int) Math.pow(Exact.BPS, random.nextDouble());
        };
        Anchor anchor = random.nextInt(4) == 0 ? Anchor.BEST_OPPOSITE : Anchor.MARK;
        return new Price(anchor, random.nextBoolean() ? distance : -distance);
    }

    Price nudged(SplittableRandom random) {
        int reach = 1 + Math.abs(bps) / (1 << random.nextInt(1, 8));
        return new Price(anchor, bps + random.nextInt(-reach, reach + 1));
    }

    /** It stays on a tick and inside the band, so that few steps are wasted on those checks. */
    long on(Venue venue, Book book, Side side) {
        long from = book.mark;
        if (anchor == Anchor.BEST_OPPOSITE) {
            List<LevelView> best = venue.view.levels(book.id(), Step.opposite(side), 1);
            from = best.isEmpty() ? from : best.get(0).price();
        }
        long tick = book.listing.units().tick();
        long band = Exact.bps(book.mark, book.listing.rates().bandBps());
        long ticks = side == Side.Buy
                ? Math.min(book.mark + band, from + Exact.bps(from, bps)) / tick
                : (Math.max(book.mark - band, from - Exact.bps(from, bps)) + tick - 1) / tick;
        return Math.max(tick, Math.min(book.listing.maxPrice(), ticks * tick));
    }
}
