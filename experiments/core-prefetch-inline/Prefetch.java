package meridian.core.state;

import java.util.stream.Stream;
import meridian.protocol.sbe.Side;

/**
 * Brings into the cache what a few coming requests will need, and changes nothing.
 *
 * <p>A request follows chains of five or so lookups, each waiting for memory before the next can start. Java has no
 * prefetch instruction, but a processor overlaps loads that do not depend on each other. So this takes one step for
 * every request, then the next step for every request, and never branches on what a step has just asked for. It trusts
 * nothing that it reads and checks nothing: a wrong guess costs only time.
 */
public final class Prefetch {
    private static final class Hint {
        int session;
        int account;
        int order;
        int instrument;
        long orderRef;
        boolean sells;
        long price;
        long rung;
        int level;
    }

    private static final class Hints {
        final Hint[] hints;
        int count;

        Hints(int capacity) {
            hints = Stream.generate(Hint::new).limit(capacity).toArray(Hint[]::new);
        }

        Hint add(int session) {
            Hint hint = hints[count++];
            hint.session = session;
            return hint;
        }
    }

    private final State state;
    private final Hints arriving;
    private final Hints leaving;
    private final Hints moving;
    /** Keeps the compiler from dropping the loads. */
    private long sink;

    public Prefetch(State state, int capacity) {
        this.state = state;
        this.arriving = new Hints(capacity);
        this.leaving = new Hints(capacity);
        this.moving = new Hints(capacity);
    }

    public void expectOrder(int session, int instrument, boolean sells, long price) {
        Hint hint = arriving.add(session);
        hint.instrument = instrument & Instruments.MAX_ID;
        hint.sells = sells;
        hint.price = price;
    }

    public void expectCancel(int session, long orderRef) {
        leaving.add(session).orderRef = orderRef;
    }

    public void expectReplace(int session, long orderRef, long price) {
        Hint hint = moving.add(session);
        hint.orderRef = orderRef;
        hint.price = price;
    }

    public void run() {
        sink += references(leaving)
                + references(moving)
                + sessions(arriving)
                + sessions(leaving)
                + sessions(moving)
                + rungs(arriving);
        sink += orders(leaving)
                + orders(moving)
                + accounts(arriving)
                + accounts(leaving)
                + accounts(moving)
                + directories(arriving)
                + newReferences(arriving)
                + levels(arriving);
        sink += neighbours(leaving)
                + neighbours(moving)
                + directories(leaving)
                + directories(moving)
                + rungs(moving)
                + holdings(arriving)
                + queueEnds(arriving)
                + newestOwned(arriving);
        sink += levels(moving) + holdings(leaving) + holdings(moving);
        sink += queueEnds(moving);
        arriving.count = 0;
        leaving.count = 0;
        moving.count = 0;
    }

    private long sessions(Hints list) {
        long sum = 0;
        for (int index = 0; index < list.count; index++) {
            Hint hint = list.hints[index];
            sum += state.sessions.touch(hint.session);
        }
        return sum;
    }

    private long references(Hints list) {
        long sum = 0;
        for (int index = 0; index < list.count; index++) {
            Hint hint = list.hints[index];
            sum += state.openOrders.byReference.touch(OpenOrders.key(hint.session, hint.orderRef));
        }
        return sum;
    }

    private long newReferences(Hints list) {
        long sum = 0;
        for (int index = 0; index < list.count; index++) {
            Hint hint = list.hints[index];
            if (state.sessions.isAllocated(hint.session)) {
                sum += state.openOrders.byReference.touch(
                        OpenOrders.key(hint.session, state.sessions.nextClientOrderId(hint.session)));
            }
        }
        return sum;
    }

    private long accounts(Hints list) {
        long sum = 0;
        for (int index = 0; index < list.count; index++) {
            Hint hint = list.hints[index];
            hint.account = state.sessions.isAllocated(hint.session) ? state.sessions.account(hint.session) : 0;
            sum += state.accounts.touch(hint.account);
        }
        return sum;
    }

    private long orders(Hints list) {
        long sum = 0;
        for (int index = 0; index < list.count; index++) {
            Hint hint = list.hints[index];
            hint.order = (int) state.openOrders.byReference.get(OpenOrders.key(hint.session, hint.orderRef));
            sum += state.orders.touch(hint.order);
        }
        return sum;
    }

    private long neighbours(Hints list) {
        long sum = 0;
        for (int index = 0; index < list.count; index++) {
            Hint hint = list.hints[index];
            Orders orders = state.orders;
            int order = hint.order;
            hint.instrument = 0;
            if (orders.isAllocated(order)) {
                hint.instrument = orders.instrument(order);
                hint.sells = orders.side(order) == Side.Sell;
                sum += state.levels.touch(orders.level(order))
                        + orders.touchStart(orders.previous(Orders.QUEUE, order))
                        + orders.touchStart(orders.next(Orders.QUEUE, order))
                        + orders.touchStart(orders.previous(Orders.OWNED, order))
                        + orders.touchStart(orders.next(Orders.OWNED, order));
            }
        }
        return sum;
    }

    private long directories(Hints list) {
        long sum = 0;
        for (int index = 0; index < list.count; index++) {
            Hint hint = list.hints[index];
            Instrument instrument = state.instruments.peek(hint.instrument);
            if (instrument != null) {
                sum += state.openOrders.firstOwned.touch(hint.account, hint.instrument)
                        + state.balances.touchEntry(hint.account, asset(instrument, hint));
                sum += instrument.isPerpetual() ? state.positions.touchEntry(hint.account, hint.instrument) : 0;
            }
        }
        return sum;
    }

    private long holdings(Hints list) {
        long sum = 0;
        for (int index = 0; index < list.count; index++) {
            Hint hint = list.hints[index];
            Instrument instrument = state.instruments.peek(hint.instrument);
            if (instrument != null) {
                sum += state.balances.touchRecord(hint.account, asset(instrument, hint))
                        + state.positions.touchRecord(hint.account, instrument.isPerpetual() ? hint.instrument : 0);
            }
        }
        return sum;
    }

    private long newestOwned(Hints list) {
        long sum = 0;
        for (int index = 0; index < list.count; index++) {
            Hint hint = list.hints[index];
            sum += state.orders.touchStart(state.openOrders.firstOwned.peek(hint.account, hint.instrument));
        }
        return sum;
    }

    private long rungs(Hints list) {
        long sum = 0;
        for (int index = 0; index < list.count; index++) {
            Hint hint = list.hints[index];
            Instrument instrument = state.instruments.peek(hint.instrument);
            boolean usable = instrument != null && instrument.tickSize() != 0;
            hint.rung = usable ? Ladder.rung(instrument, hint.sells ? Side.Sell : Side.Buy, hint.price) : 0;
            sum += state.levels.byRung.touch(hint.rung);
        }
        return sum;
    }

    private long levels(Hints list) {
        long sum = 0;
        for (int index = 0; index < list.count; index++) {
            Hint hint = list.hints[index];
            hint.level = (int) state.levels.byRung.get(hint.rung);
            sum += state.levels.touch(hint.level);
        }
        return sum;
    }

    private long queueEnds(Hints list) {
        long sum = 0;
        for (int index = 0; index < list.count; index++) {
            Hint hint = list.hints[index];
            sum += state.levels.isAllocated(hint.level) ? state.orders.touchStart(state.levels.last(hint.level)) : 0;
        }
        return sum;
    }

    private static int asset(Instrument instrument, Hint hint) {
        return (hint.sells && !instrument.isPerpetual() ? instrument.baseAsset() : instrument.quoteAsset())
                & Assets.MAX_ID;
    }
}
