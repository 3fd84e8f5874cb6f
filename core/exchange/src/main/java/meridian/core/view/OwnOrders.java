package meridian.core.view;

import java.util.ArrayList;
import java.util.List;
import java.util.function.IntPredicate;
import meridian.core.state.Account;
import meridian.core.state.OpenOrders;
import meridian.core.state.Order;
import meridian.core.state.Session;
import meridian.core.state.State;
import meridian.core.state.Tag;
import meridian.core.state.TagOutcome;
import meridian.core.state.Tags;
import meridian.core.store.Table;
import meridian.protocol.sbe.OrderStatus;
import meridian.protocol.sbe.OrderType;
import meridian.protocol.sbe.TriggerKind;
import meridian.protocol.sbe.TriggerSource;

/** Finds and lists one account's orders. What does not exist is null. */
public final class OwnOrders {
    /** Where an order stands in its account's list. The session 0 stands for the beginning. */
    public record Place(int sessionId, int instrumentId, long orderId, long orderRef) {}

    private final State state;
    private final Account account;
    private final Session session;
    private final Order order;
    private final Tag tag = new Tag();
    private final TagOutcome outcome = new TagOutcome();

    OwnOrders(State state) {
        this.state = state;
        this.account = new Account(state.accounts);
        this.session = new Session(state.sessions);
        this.order = new Order(state.orders);
    }

    public OwnOrderView find(int accountId, int sessionId, long orderRef) {
        return account.find(accountId) && state.openOrders.find(account, sessionId, orderRef, order) ? view() : null;
    }

    /** Takes any IDs at all. */
    public List<OwnOrderView> quotes(int sessionId, int instrumentId) {
        List<OwnOrderView> quotes = new ArrayList<>();
        if (session.find(sessionId) && session.quotes() > 0) {
            state.openOrders.visitQuotes(account.moveTo(session.account()), sessionId, instrumentId, row -> {
                order.moveTo(row);
                return quotes.add(view());
            });
        }
        return quotes;
    }

    /** The order may have ended. */
    public OwnOrderView tagged(int accountId, byte[] field) {
        System.arraycopy(field, 0, tag.bytes, 0, tag.bytes.length);
        Tags tags = state.tags;
        if (!tag.pack() || !tags.lookUp(accountId, tag, outcome) || outcome.rejection() != null) {
            return null;
        }
        return outcome.isOpen()
                ? find(accountId, outcome.session(), outcome.orderRef())
                : outcome.endedOrder(outcome.textRow() == Table.NONE ? tag.text() : tags.text(outcome.textRow()));
    }

    /**
     * The next open orders, in the order in which a mass cancel would take them. Is null if the place cannot be found at little cost.
     *
     * @param instrumentId 0 for all
     */
    public List<OwnOrderView> list(int accountId, int instrumentId, Place after, int most) {
        account.moveTo(accountId);
        boolean resumes = after.sessionId() != 0;
        if (resumes
                && (!session.find(after.sessionId())
                        || session.account() != accountId
                        || !state.instruments.exists(after.instrumentId()))) {
            return null;
        }
        List<OwnOrderView> page = new ArrayList<>();
        IntPredicate wantsMore = row -> {
            order.moveTo(row);
            page.add(view());
            return page.size() < most;
        };
        if (resumes && !resume(after, wantsMore)) {
            return null;
        }
        int first = resumes ? after.sessionId() : account.firstSession();
        for (int id = first; id != 0 && page.size() < most; id = state.logins.nextOfAccount(id)) {
            int done = id == after.sessionId() ? after.instrumentId() : 0;
            for (int book = nextBook(id, 0); book != 0 && page.size() < most; book = nextBook(id, book)) {
                if (book > done && (instrumentId == 0 || book == instrumentId)) {
                    state.openOrders.visit(account, id, book, 0, Table.NONE, wantsMore);
                }
            }
        }
        state.visits += page.size();
        return page;
    }

    private boolean resume(Place after, IntPredicate wantsMore) {
        boolean open = state.openOrders.find(account, after.sessionId(), after.orderRef(), order)
                && order.instrument() == after.instrumentId();
        state.visits += open ? 0 : OpenOrders.LONGEST_SEARCH;
        return state.openOrders.visit(
                account,
                after.sessionId(),
                after.instrumentId(),
                after.orderId(),
                open ? order.row() : Table.NONE,
                wantsMore);
    }

    private int nextBook(int sessionId, int after) {
        state.visits++;
        return session.moveTo(sessionId).openOrders() > 0 ? state.openOrders.nextBook(account, sessionId, after) : 0;
    }

    private OwnOrderView view() {
        return new OwnOrderView(
                order.id(),
                order.session(),
                order.orderRef(),
                order.instrument(),
                order.side(),
                order.isWaiting() ? OrderStatus.Waiting : OrderStatus.Resting,
                order.price() == 0 ? OrderType.Market : OrderType.Limit,
                order.timeInForce(),
                order.isReduceOnly(),
                order.price(),
                order.filled() + order.open(),
                order.open(),
                order.filled(),
                order.filledValue(),
                order.display(),
                conditions(),
                state.tags.text(order.tag()));
    }

    private OwnOrderView.Conditions conditions() {
        boolean waits = order.isWaiting();
        return new OwnOrderView.Conditions(
                waits ? state.stops.kind(order) : TriggerKind.None,
                waits ? state.stops.source(order) : TriggerSource.Mark,
                waits ? state.stops.trigger(order) : 0,
                order.has(state.pairs)
                        ? new Order(state.orders)
                                .moveTo(state.pairs.partnerRow(order))
                                .orderRef()
                        : 0,
                state.expiries.expiresAtNanos(order),
                state.attached.attachment(order),
                waits && state.stops.kind(order) == TriggerKind.Trailing ? state.stops.presentTrigger(order) : 0);
    }
}
