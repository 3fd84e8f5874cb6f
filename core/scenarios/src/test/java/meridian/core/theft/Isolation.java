package meridian.core.theft;

import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import meridian.core.view.ExchangeView;
import meridian.core.view.LeverageView;
import meridian.protocol.sbe.Liquidity;
import meridian.protocol.sbe.Side;

/** Judges the money that moves between an account's pools, and between a position and its orders. No output tells of it, so it is read from the core. */
final class Isolation {
    private final Ledger ledger;
    private final Verdict verdict;

    // The pools that have had each of these in the record in hand.
    private final Set<Account> withOpeningOrders = new HashSet<>();
    private final Set<Account> withFills = new HashSet<>();
    private final Set<Account> withGrowth = new HashSet<>();

    /** What those fills must leave of each position's margin. */
    private final Map<Account, Long> leastOwn = new HashMap<>();

    Isolation(Ledger ledger, Verdict verdict) {
        this.ledger = ledger;
        this.verdict = verdict;
    }

    /** For an order that has just passed risk, and counts in its pool. One that opens has the pool topped up for all its orders. */
    void onEntered(Account pool, OpenOrder order) {
        if (pool.isIsolated() && !isClosing(pool, order)) {
            withOpeningOrders.add(pool);
            pool.ownHolds = 0;
            pool.unreserved = 0;
        } else if (pool.isIsolated()) {
            // The orders that lacked it may have gone earlier in this record.
            pool.unreserved = Math.min(pool.unreserved, mostMaintenance(pool, order.book));
        }
        pool.changed();
    }

    /** A position that has grown has taken margin from its orders. Until the record ends, that is taken to be enough. */
    void onFilled(Account pool, Fill fill, long balanceBefore, long funding) {
        if (pool.isIsolated()) {
            noteLeastOwn(pool, fill, balanceBefore, funding);
            withFills.add(pool);
            ledger.isGuessing = true;
            if (fill.sign() * pool.size(fill.book()) > 0 && fill.liquidity() != Liquidity.Bust) {
                withGrowth.add(pool);
                pool.forOrders -= Math.max(0, pool.now().initial() - pool.now().equity());
                pool.changed();
            }
        }
    }

    /** A close takes its share of the margin, or what it loses if that is more. */
    private void noteLeastOwn(Account pool, Fill fill, long balanceBefore, long funding) {
        long own = leastOwn.getOrDefault(pool, balanceBefore - pool.forOrders);
        long opposite = fill.quantity() - fill.sign() * pool.size(fill.book());
        long kept = own - funding;
        if (opposite > 0) {
            long share = Exact.floor(kept, Math.max(0, opposite - fill.quantity()), opposite);
            kept = Math.min(share, own + pool.balance - balanceBefore);
        }
        leastOwn.put(pool, kept - 2);
    }

    /** Whether the ledger does not know the position's margin, since a fill of this record has changed it. */
    boolean isUnknown(Account pool) {
        return withFills.contains(pool);
    }

    void afterRecord(ExchangeView core, Request request) {
        for (Account pool : ledger.accounts) {
            if (pool.isIsolated()) {
                core.leverages(pool.id).stream()
                        .filter(choice -> choice.instrumentId() == Scenario.ISOLATED)
                        .forEach(choice -> follow(pool, choice, request));
            }
        }
        withOpeningOrders.clear();
        withFills.clear();
        leastOwn.clear();
        ledger.isGuessing = false;
        withGrowth.clear();
    }

    private void follow(Account pool, LeverageView choice, Request request) {
        Book book = ledger.book(Scenario.ISOLATED);
        boolean isAsked = (request.kind() == Request.Kind.LEVERAGE && request.account() == pool)
                || request.kind() == Request.Kind.CORRECTION;
        Figures unmoved = pool.now();
        long ownBefore = pool.balance - pool.forOrders;
        long taken = choice.margin() - pool.balance;
        if (taken > 0 && !isAsked && !withOpeningOrders.contains(pool)) {
            verdict.broken(Promise.ISOLATION, "%s has taken %d unasked", pool, taken);
        }
        // What a correction gathers only passes through the cross pool.
        if (taken > Math.max(0, pool.cross.now().free()) && request.kind() != Request.Kind.CORRECTION) {
            verdict.broken(Promise.ISOLATION, "%s took %d from %s", pool, taken, pool.cross.now());
        }
        if (choice.ownMargin() != ownBefore && !isAsked && !withFills.contains(pool)) {
            verdict.broken(Promise.ISOLATION, "%s had a margin of %d, and has %d", pool, ownBefore, choice.ownMargin());
        }
        long least = Math.min(leastOwn.getOrDefault(pool, ownBefore), pool.balance);
        if (choice.ownMargin() < least && !isAsked && !request.liquidates(pool)) {
            verdict.broken(Promise.ISOLATION, "%s should have kept %d, and has %d", pool, least, choice.ownMargin());
        }
        verdict.reachedIf(taken > 0, Event.POOL_TOPPED_UP);
        verdict.reachedIf(taken < 0 && pool.exposure(book) > 0, Event.POOL_GAVE_BACK);
        ledger.move(pool.cross, pool, taken);
        pool.givenBack += Math.max(0, ownBefore - choice.ownMargin());
        pool.forOrders = choice.margin() - choice.ownMargin();
        pool.ownHolds = choice.ownMargin()
                + pool.position(book).unrealised()
                - choice.pool().equity();
        pool.unreserved = choice.pool().maintenance() - book.listing.maintenance(book.mark, Math.abs(pool.size(book)));
        pool.changed();
        judgeReserve(pool, book, taken < 0 && !isAsked);
        if (choice.ownMargin() < ownBefore && !withGrowth.contains(pool) && isLeftUnhealthy(pool, unmoved, book)) {
            verdict.broken(Promise.ISOLATION, "%s gave back margin, and went from %s to %s", pool, unmoved, pool.now());
        }
        if (pool.exposure(book) > pool.before.exposures()[book.id() - 1] && !isAsked) {
            judgePaid(pool, book);
        }
    }

    /** Orders keep their initial margin when money goes back, and count against their position only for what they lack. */
    private void judgeReserve(Account pool, Book book, boolean hasGivenBack) {
        long holds = pool.orders.stream().mapToLong(OpenOrder::hold).sum();
        long reserve = pool.forOrders - holds;
        for (Side side : List.of(Side.Buy, Side.Sell)) {
            long opening = opening(pool, book, side);
            if (hasGivenBack && opening > 0 && reserve < book.listing.initial(book.mark, opening)) {
                verdict.broken(Promise.ISOLATION, "%s gave back, and has %d to open %d", pool, reserve, opening);
            }
        }
        long mostMaintenance = mostMaintenance(pool, book);
        if (pool.unreserved < 0 || pool.unreserved > Math.max(0, mostMaintenance - Math.max(0, reserve))) {
            verdict.broken(Promise.ISOLATION, "%s lacks %d for orders that have %d", pool, pool.unreserved, reserve);
        }
        if (pool.ownHolds < 0 || pool.ownHolds > holds + Math.max(0, -pool.forOrders)) {
            verdict.broken(Promise.ISOLATION, "%s counts %d of holds of %d", pool, pool.ownHolds, holds);
        }
    }

    private static long mostMaintenance(Account pool, Book book) {
        long most = 0;
        for (Side side : List.of(Side.Buy, Side.Sell)) {
            long opening = opening(pool, book, side);
            if (opening > 0) {
                List<OpenOrder> plain = plain(pool, side);
                long price =
                        plain.stream().mapToLong(OpenOrder::highestPrice).max().orElseThrow();
                long after = opening + Math.max(0, held(pool, book, side));
                long maintenance = Exact.floor(book.listing.maintenance(price, after), opening, after);
                most = Math.max(most, maintenance + plain.size() + 2);
            }
        }
        return most;
    }

    private static long opening(Account pool, Book book, Side side) {
        return plain(pool, side).stream().mapToLong(OpenOrder::open).sum() + Math.min(0, held(pool, book, side));
    }

    private static long held(Account pool, Book book, Side side) {
        return pool.size(book) * (side == Side.Buy ? 1 : -1);
    }

    private static List<OpenOrder> plain(Account pool, Side side) {
        return pool.orders.stream()
                .filter(order -> order.side == side && !order.reduceOnly)
                .toList();
    }

    /** What remains may be below initial margin, but keeps its share of what the position had. */
    private static boolean isLeftUnhealthy(Account pool, Figures unmoved, Book book) {
        Figures now = pool.now();
        return pool.isKnownBefore
                && pool.before.healthy()
                && unmoved.healthy()
                && now.worth() + book.listing.slack() + 2 < now.maintenance() - pool.unreserved;
    }

    private void judgePaid(Account pool, Book book) {
        long holds = pool.orders.stream().mapToLong(OpenOrder::hold).sum();
        long equity = pool.balance - holds + pool.position(book).unrealised();
        long size = pool.size(book);
        long longest = pool.exposure(book, Side.Buy) + Math.min(0, size);
        long shortest = pool.exposure(book, Side.Sell) - Math.max(0, size);
        long initial = book.listing.initial(book.mark, Math.max(longest, shortest));
        if (equity + book.listing.slack() + 1 < initial) {
            verdict.broken(Promise.PAID_EXPOSURE, "%s has %d with its orders, and needs %d", pool, equity, initial);
        }
    }

    private static boolean isClosing(Account pool, OpenOrder order) {
        long plain = pool.orders.stream()
                .filter(other -> other != order && other.side == order.side && !other.reduceOnly)
                .mapToLong(OpenOrder::open)
                .sum();
        return plain + order.open() <= pool.size(order.book) * (order.side == Side.Buy ? -1 : 1);
    }
}
