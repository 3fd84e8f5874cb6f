package meridian.core.theft;

import java.util.HashMap;
import java.util.Map;
import meridian.core.view.ExchangeView;
import meridian.core.view.LeverageView;
import meridian.protocol.sbe.Side;

/** Follows the money that moves between an account's pools, of which no output tells, and judges each move. */
final class Isolation {
    private final Ledger ledger;
    private final Verdict verdict;

    // Of the record in hand. A mass quote's entries are reported only after the orders that they have trimmed.
    private Account openedByQuote;
    private final Map<Account, Long> trimmedHolds = new HashMap<>();

    Isolation(Ledger ledger, Verdict verdict) {
        this.ledger = ledger;
        this.verdict = verdict;
    }

    /** For an order that has just passed risk, and counts in its pool. */
    void onEntered(Account pool, OpenOrder order) {
        if (pool.isIsolated() && !isClosing(pool, order)) {
            openedByQuote = order.quote ? pool : openedByQuote;
            pool.changed();
            topUp(pool, Math.max(0, order.book.listing.slack() - spare(pool, order.book)));
        }
    }

    /** An earlier entry of the same mass quote may have topped the pool up for what this order held. */
    void onTrimmed(Account pool, OpenOrder order) {
        trimmedHolds.merge(pool, order.hold(), Long::sum);
    }

    /** Whatever else has moved is read from the core. */
    void afterRecord(ExchangeView core, Request request, long nowNanos) {
        for (Account pool : ledger.accounts) {
            if (pool.isIsolated()) {
                long margin = core.leverages(pool.id).stream()
                        .mapToLong(LeverageView::margin)
                        .sum();
                if (margin < pool.balance) {
                    giveBack(pool, pool.balance - margin, nowNanos);
                } else if ((request.kind() == Request.Kind.LEVERAGE && request.account() == pool)
                        || (pool == openedByQuote && margin - pool.balance <= trimmedHolds.getOrDefault(pool, 0L))
                        || request.kind() == Request.Kind.CORRECTION) {
                    topUp(pool, margin - pool.balance);
                } else if (margin > pool.balance) {
                    verdict.broken(Promise.ISOLATION, "%s has taken %d unasked", pool, margin - pool.balance);
                }
            }
        }
        openedByQuote = null;
        trimmedHolds.clear();
    }

    private void topUp(Account pool, long amount) {
        if (amount > Math.max(0, pool.cross.now().free())) {
            verdict.broken(Promise.ISOLATION, "%s took %d from %s", pool, amount, pool.cross.now());
        }
        verdict.reachedIf(amount > 0, Event.POOL_TOPPED_UP);
        ledger.move(pool.cross, pool, amount);
    }

    private void giveBack(Account pool, long amount, long nowNanos) {
        Book book = ledger.book(Scenario.ISOLATED);
        boolean isExposed = pool.exposure(book) > 0;
        if (amount > pool.now().free() || (isExposed && !book.isTrusted(nowNanos))) {
            verdict.broken(Promise.ISOLATION, "%s gave back %d with %s", pool, amount, pool.now());
        }
        verdict.reachedIf(isExposed, Event.POOL_GAVE_BACK);
        pool.givenBack += amount;
        ledger.move(pool, pool.cross, amount);
    }

    private static boolean isClosing(Account pool, OpenOrder order) {
        long plain = pool.orders.stream()
                .filter(other -> other != order && other.side == order.side && !other.reduceOnly)
                .mapToLong(OpenOrder::open)
                .sum();
        return plain + order.open() <= pool.size(order.book) * (order.side == Side.Buy ? -1 : 1);
    }

    private static long spare(Account pool, Book book) {
        Listing listing = book.listing;
        Position position = pool.position(book);
        long size = Math.abs(position.size);
        long exposure = pool.exposure(book);
        long rate = Math.max(pool.chosenBps, listing.initialBps(size));
        long entry = Exact.ceil(Math.abs(position.cost), rate, Exact.BPS)
                - Exact.ceil(listing.up(book.mark, size), rate, Exact.BPS);
        long initial = Exact.ceil(
                listing.up(book.mark, exposure), Math.max(pool.chosenBps, listing.initialBps(exposure)), Exact.BPS);
        return pool.balance - pool.now().holds() - initial - listing.slack() - Math.max(-position.unrealised(), entry);
    }
}
