package meridian.core.state;

import static meridian.core.store.Invariant.invariant;
import static meridian.core.store.Table.NONE;

import java.util.function.IntPredicate;
import meridian.core.store.Numbers;
import meridian.core.store.Store;
import meridian.protocol.Quotes;

/**
 * Finds and counts open orders: by their reference, by session and book, reduce-only ones by position, quotes, and icebergs.
 *
 * <p>Keeping an order in its session's ring costs several cache misses, and only a mass cancel needs the ring. So an account
 * has such rings only if its orders are not {@link FewOrders few}, or it {@link SearchDebts searches them often}.
 */
public final class OpenOrders {
    /** How many orders {@link #visit} passes over to find the place of one that has gone. */
    public static final int LONGEST_SEARCH = 2_000;

    final OrderIndex index;

    private final Instruments instruments;
    private final Orders orders;
    private final OrderRings bySession;
    private final OrderRings reduceOnly;
    private final OrderRings quotesBySession;
    private final OrdersBySide bySide;
    private final SearchDebts debts;
    private final FewOrders few;
    private final Order threaded;
    private int count;
    private int icebergs;
    private int quotes;
    private int bringingBalances;

    OpenOrders(Store store, Accounts accounts, Instruments instruments, Orders orders) {
        this.instruments = instruments;
        this.index = new OrderIndex(store, accounts);
        this.orders = orders;
        this.debts = new SearchDebts(store);
        this.few = new FewOrders(orders, index, debts);
        this.threaded = new Order(orders);
        this.bySession = new OrderRings(orders, index, Order.OF_SESSION, true, false);
        this.bySide = new OrdersBySide(orders, this);
        this.reduceOnly = new OrderRings(orders, index, Order.OF_ITS_KIND, false, false);
        this.quotesBySession = new OrderRings(orders, index, Order.OF_ITS_KIND, true, true);
    }

    /** On the whole venue. */
    public int count() {
        return count;
    }

    public int icebergs() {
        return icebergs;
    }

    public int quotes() {
        return quotes;
    }

    /** How many {@linkplain BookSide#mayBringBalance may}. */
    int bringingBalances() {
        return bringingBalances;
    }

    /** The order must be newer than its session's others on that book. */
    public void add(Ticket ticket) {
        Order order = ticket.order;

        index.add(ticket.account, key(order), order.instrument(), order.row());
        if (ticket.account.hasRings()) {
            bySession.add(ticket.account, order);
        }
        addIfReducing(ticket);
        if (order.isQuote()) {
            quotesBySession.add(ticket.account, order);
            countQuotes(ticket, 1);
        }
        if (order.display() != 0) {
            addIceberg(ticket.instrument(), order.row());
        }
        count(ticket, 1);
        few.onNewOrder();
        debts.onNewOrder(ticket.account);
        if (ticket.account.hasRings()
                ? debts.canDoWithoutRings(ticket.account)
                : ticket.account.openOrders() == FewOrders.MOST) {
            changeRings(ticket.account);
        }
    }

    void addIfReducing(Ticket ticket) {
        if (isReducing(ticket.order)) {
            reduceOnly.add(ticket.account, ticket.order);
        }
    }

    void removeIfReducing(Ticket ticket) {
        if (isReducing(ticket.order)) {
            reduceOnly.remove(ticket.account, ticket.order);
        }
    }

    /** Whether it can be trimmed. A released stop joins that ring out of turn, which does no harm: a {@link Selection} sorts it. */
    private static boolean isReducing(Order order) {
        return order.isReduceOnly() && order.mayRest() && !order.isWaiting();
    }

    void remove(Ticket ticket) {
        Order order = ticket.order;
        index.remove(ticket.account, key(order), order.instrument(), order.row());
        if (ticket.account.hasRings()) {
            bySession.remove(ticket.account, order);
        }
        if (order.isQuote()) {
            quotesBySession.remove(ticket.account, order);
            countQuotes(ticket, -1);
        }
        removeIfReducing(ticket);
        if (order.display() != 0) {
            removeIceberg(ticket.instrument(), order.row());
        }
        count(ticket, -1);
    }

    /** Moves the cursor to the order, if it is open. */
    public boolean find(Account account, int session, long orderRef, Order order) {
        long key = OrderIndex.orderKey(session, orderRef);
        for (int others = 0, row; (row = index.find(account, key, others)) != NONE; others++) {
            if (order.pickUp(row).orderRef() == orderRef && order.session() == session) {
                return true;
            }
            invariant(key(order) == key, "an index leads to the record that it names");
        }
        return false;
    }

    /**
     * Offers a session's oldest orders on one book, up to a limit, and returns how many.
     *
     * @param selection null to count only
     */
    public int selectOfSession(
            Account account, int session, int instrument, long belowId, int limit, Selection selection) {
        if (searchesByRings(account)) {
            return bySession.select(account, session, instrument, belowId, limit, selection);
        }
        Numbers rows = few.of(account, session, instrument, belowId);
        if (rows.size > limit && selection != null) {
            few.oldestFirst(rows);
        }
        int selected = Math.min(limit, rows.size);
        for (int next = 0; next < selected && selection != null; next++) {
            selection.offer(rows.values[next]);
        }
        return selected;
    }

    /** The same for one side. */
    int selectOfSide(Account account, int session, BookSide side, int limit, Selection selection) {
        bySide.trim(count);
        return bySide.select(account, session, side, limit, selection);
    }

    /**
     * Gives the visitor a session's orders on one book that are newer than one, oldest first, until it returns false.
     *
     * @param afterId 0 for all
     * @param afterRow that order's, or {@code NONE} if it has gone
     * @return false if its place was too far to find
     */
    public boolean visit(
            Account account, int session, int instrument, long afterId, int afterRow, IntPredicate visitor) {
        return visit(account, session, instrument, afterId, afterRow, LONGEST_SEARCH, visitor);
    }

    boolean visit(
            Account account,
            int session,
            int instrument,
            long afterId,
            int afterRow,
            int mostSteps,
            IntPredicate visitor) {
        if (searchesByRings(account)) {
            return bySession.visit(account, session, instrument, afterId, afterRow, mostSteps, visitor);
        }
        Numbers rows = few.oldestFirst(few.of(account, session, instrument, Long.MAX_VALUE));
        boolean wanted = true;
        for (int next = 0; next < rows.size && wanted; next++) {
            wanted = orders.rankOfId(rows.values[next]) <= Quotes.rank(afterId) || visitor.test(rows.values[next]);
        }
        return true;
    }

    /**
     * The lowest ID above this one of a book on which the session has orders, or 0. A round begins with 0, and meanwhile no order may be
     * added, nor end on a book that is still to come.
     */
    public int nextBook(Account account, int session, int instrument) {
        if (!searchesByRings(account)) {
            return few.nextBook(account, session, instrument);
        }
        for (int book = instrument + 1; book <= instruments.highestRow(); book++) {
            if (bySession.hasAny(account, session, book)) {
                return book;
            }
        }
        return 0;
    }

    /** @param selection null to count only */
    public int selectReduceOnly(Account account, int instrument, Selection selection) {
        return reduceOnly.select(account, 0, instrument, Long.MAX_VALUE, Integer.MAX_VALUE, selection);
    }

    /** Offers a session's oldest quotes on one book, up to a limit. */
    public void selectQuotes(Account account, int session, int instrument, int limit, Selection selection) {
        quotesBySession.select(account, session, instrument, Long.MAX_VALUE, limit, selection);
    }

    /** Gives the visitor a session's quotes on one book, oldest first, until it returns false. */
    public void visitQuotes(Account account, int session, int instrument, IntPredicate visitor) {
        quotesBySession.visit(account, session, instrument, 0, NONE, 0, visitor);
    }

    public void selectIcebergs(Instrument instrument, Selection selection) {
        for (int row = instrument.firstIceberg(); row != NONE; row = (int) orders.get(row, Order.ICEBERGS.next())) {
            selection.offer(row);
        }
    }

    private boolean searchesByRings(Account account) {
        if (account.hasRings()) {
            debts.chargeSearch(account);
        } else if (debts.needsRings(account)) {
            changeRings(account);
        }
        return account.hasRings();
    }

    /** Makes them if the account has none, and otherwise drops them. */
    private void changeRings(Account account) {
        Numbers rows = few.oldestFirst(few.of(account));
        for (int next = 0; next < rows.size; next++) {
            threaded.moveTo(rows.values[next]);
            if (account.hasRings()) {
                bySession.remove(account, threaded); // It is the oldest, and so keeps no link back.
            } else {
                bySession.add(account, threaded);
            }
        }
        account.setHasRings(!account.hasRings());
    }

    private void count(Ticket ticket, int change) {
        count += change;
        bringingBalances += ticket.side().mayBringBalance() ? change : 0;
        ticket.account.countOpenOrders(change);
        ticket.session.countOpenOrders(change);
        ticket.countInPool(change);
        if (ticket.order.display() != 0) {
            icebergs += change;
            ticket.account.countIcebergs(change);
        }
    }

    private void countQuotes(Ticket ticket, int change) {
        quotes += change;
        ticket.session.countQuotes(change);
    }

    private void addIceberg(Instrument instrument, int row) {
        orders.link(Order.ICEBERGS, row, instrument.firstIceberg());
        instrument.setFirstIceberg(row);
    }

    private void removeIceberg(Instrument instrument, int row) {
        int ahead = (int) orders.get(row, Order.ICEBERGS.previous());
        int behind = (int) orders.get(row, Order.ICEBERGS.next());
        orders.link(Order.ICEBERGS, ahead, behind);
        if (ahead == NONE) {
            instrument.setFirstIceberg(behind);
        }
    }

    private static long key(Order order) {
        return OrderIndex.orderKey(order.session(), order.orderRef());
    }
}
