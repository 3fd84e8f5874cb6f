package meridian.frontend.web;

import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;
import java.util.function.Predicate;
import meridian.client.query.GuestQueries;
import meridian.client.query.OrderPages;
import meridian.client.query.OwnOrder;

/**
 * Lists a key's account's open orders with one read for each page. So a long list has no deadline as a whole, and keeps nobody from a
 * thread. One page is asked for at a time.
 */
final class OrderListing implements Sweep.Pages<OwnOrder> {
    /** One of the lanes of {@link KeyQueries}, for one key. */
    interface Reads {
        CompletableFuture<List<OwnOrder>> ask(Function<GuestQueries, List<OwnOrder>> question);
    }

    private final Reads reads;
    private final OrderPages pages;
    private final long timeline;
    private long sequence;

    /**
     * @param bookId 0 for all
     * @param sequence a record of that timeline, which every page will reflect
     */
    OrderListing(Reads reads, int bookId, long timeline, long sequence) {
        this.reads = reads;
        this.timeline = timeline;
        this.sequence = sequence;
        pages = new OrderPages(0, bookId);
    }

    static void requireTimeline(long timeline, GuestQueries venue) {
        if (venue.timeline() != timeline) {
            throw Refusal.restarted();
        }
    }

    @Override
    public CompletableFuture<List<OwnOrder>> next() {
        return reads.ask(venue -> {
            requireTimeline(timeline, venue);
            List<OwnOrder> page = pages.next(venue.atLeast(sequence));
            sequence = venue.sequence();
            return page;
        });
    }

    @Override
    public boolean isWhole() {
        return pages.isWhole();
    }

    /** The record that the last page reflects. */
    long sequence() {
        return sequence;
    }

    /** It stops once the result has been completed from outside, as at a timeout. */
    CompletableFuture<List<OwnOrder>> whole() {
        return until(orders -> false);
    }

    /** Likewise, and as soon as the orders so far are enough. */
    CompletableFuture<List<OwnOrder>> until(Predicate<List<OwnOrder>> areEnough) {
        CompletableFuture<List<OwnOrder>> listed = new CompletableFuture<>();
        goOn(listed, areEnough);
        return listed;
    }

    @SuppressWarnings("FutureReturnValueIgnored")
    private void goOn(CompletableFuture<List<OwnOrder>> listed, Predicate<List<OwnOrder>> areEnough) {
        CompletableFuture<List<OwnOrder>> page = next();
        listed.whenComplete((orders, failure) -> page.cancel(false));
        page.whenComplete((orders, failure) -> {
            if (failure != null) {
                listed.completeExceptionally(failure);
            } else if (isWhole() || areEnough.test(pages.orders())) {
                listed.complete(pages.orders());
            } else if (!listed.isDone()) {
                goOn(listed, areEnough);
            }
        });
    }
}
