package meridian.core.theft;

import java.util.ArrayList;
import java.util.List;
import java.util.stream.Stream;
import meridian.protocol.sbe.Side;

/** What an account has, going by its transfers and by the responses to its one session. An isolated pool is one of these too, with the same ID. */
final class Account {
    final int id;
    final boolean thief;
    final int firmBps;
    final List<Position> positions = new ArrayList<>();
    final List<OpenOrder> orders = new ArrayList<>();
    /** Its stops, which can cost nothing until they are released. */
    final List<OpenOrder> waiting = new ArrayList<>();

    /** Itself, unless it is an isolated pool. */
    Account cross = this;
    /** Null unless it is the cross pool of an account that isolates a book. */
    Account isolated;
    /** The part of an isolated pool's balance that its position cannot lose. */
    long forOrders;
    /** What its orders hold of the rest. */
    long ownHolds;
    /** The margin of its orders that it must answer for itself. */
    long unreserved;

    long balance;
    long coins;
    long liquidations;
    boolean inFeeTier;
    /** The most that it may take over on one book. It is 0 unless it is of the backstop. */
    long maxNotional;

    boolean isTheFunds;
    /** Whether it has ever set a timer. */
    boolean timed;

    /** As it stood before the current record. */
    Figures before;
    /** It is not for an isolated pool that has had a fill earlier in the same record. */
    boolean isKnownBefore;

    /** By an isolated pool to its cross pool, since then. */
    long givenBack;

    private Figures now;

    Account(int id, boolean thief, int firmBps, List<Book> books) {
        this.id = id;
        this.thief = thief;
        this.firmBps = firmBps;
        books.stream().filter(book -> book.listing.perpetual()).forEach(book -> positions.add(new Position(book)));
    }

    /** Session 1 is the operator's. */
    int session() {
        return id + 1;
    }

    boolean isIsolated() {
        return cross != this;
    }

    /** Its account's pool for that book. */
    Account pool(Book book) {
        return book.id() == Scenario.ISOLATED && cross.isolated != null ? cross.isolated : cross;
    }

    /** Its account's pool that has that order. */
    Account poolWith(long ref) {
        Account other = cross.isolated;
        return other != null
                        && Stream.concat(other.orders.stream(), other.waiting.stream())
                                .anyMatch(order -> order.ref == ref)
                ? other
                : cross;
    }

    List<Account> pools() {
        return cross.isolated == null ? List.of(cross) : List.of(cross, cross.isolated);
    }

    /** In any of its account's pools. */
    int openOrders() {
        return pools().stream()
                .mapToInt(pool -> pool.orders.size() + pool.waiting.size())
                .sum();
    }

    Position position(Book book) {
        return positions.get(book.id() - 1);
    }

    long size(Book book) {
        return book.listing.perpetual() ? position(book).size : 0;
    }

    boolean flat() {
        for (Position position : positions) {
            if (position.size != 0) {
                return false;
            }
        }
        return true;
    }

    OpenOrder order(long ref) {
        for (List<OpenOrder> some : List.of(orders, waiting)) {
            for (OpenOrder order : some) {
                if (order.ref == ref) {
                    return order;
                }
            }
        }
        throw new IllegalStateException(this + " was told of order " + ref + ", which is not open");
    }

    /** The position that it would have on that side, were the other side's part of it closed and these orders filled. */
    long exposure(Book book, Side side) {
        long exposure = Math.max(0, side == Side.Buy ? size(book) : -size(book));
        for (OpenOrder order : orders) {
            exposure += order.book == book && order.side == side ? order.open() : 0;
        }
        return exposure;
    }

    long exposure(Book book) {
        return Math.max(exposure(book, Side.Buy), exposure(book, Side.Sell));
    }

    void settle(Fill fill) {
        if (fill.book().listing.perpetual()) {
            balance += position(fill.book()).settle(fill) - fill.fee();
        } else {
            balance -= fill.sign() * fill.notional() + fill.fee();
            coins += fill.sign() * fill.book().listing.coinAtoms(fill.quantity());
        }
        if (fill.order() != null) {
            fill.order().amountLeft -= fill.notional();
            if (fill.sign() * size(fill.book()) > 0) {
                fill.order().stops.forEach(stop -> stop.endedBefore = position(fill.book()).ended);
                fill.order().stops.clear();
            }
            fill.order().setOpen(fill.order().open() - fill.quantity());
            if (fill.order().open() == 0) {
                orders.remove(fill.order());
            }
        }
        changed();
    }

    /** Must follow every change to it or to a mark. */
    void changed() {
        now = null;
    }

    Figures now() {
        if (now == null) {
            now = figures();
        }
        return now;
    }

    private Figures figures() {
        long worth = balance - forOrders;
        long initial = 0;
        long initialOfPositions = 0;
        long maintenance = 0;
        int held = 0;
        long[] exposures = new long[positions.size()];
        for (Position position : positions) {
            Book book = position.book;
            long exposure = exposure(book);
            exposures[book.id() - 1] = exposure;
            held += position.size == 0 ? 0 : 1;
            worth += position.unrealised();
            long charged = isIsolated() ? Math.abs(position.size) : exposure;
            initial += book.listing.initial(book.mark, charged);
            initialOfPositions += book.listing.initial(book.mark, Math.abs(position.size));
            maintenance += book.listing.maintenance(book.mark, charged);
        }
        long holds = 0;
        for (OpenOrder order : orders) {
            holds += order.hold();
        }
        initial += orders.isEmpty() ? 0 : unreserved;
        maintenance += orders.isEmpty() ? 0 : unreserved;
        holds = isIsolated() ? Math.min(holds, ownHolds) : holds;
        return new Figures(
                balance - forOrders,
                worth,
                holds,
                initial,
                initialOfPositions,
                maintenance,
                exposures,
                held,
                orders.size());
    }

    @Override
    public String toString() {
        return (thief ? "thief " : "honest ") + id + (isIsolated() ? " (isolated)" : "");
    }
}
