package meridian.reference.generate;

import java.util.List;
import meridian.protocol.RecordKind;
import meridian.protocol.sbe.CancelOrderEncoder;
import meridian.protocol.sbe.Flag;
import meridian.protocol.sbe.HangUpEncoder;
import meridian.protocol.sbe.LoginEncoder;
import meridian.protocol.sbe.MassCancelEncoder;
import meridian.protocol.sbe.NewOrderEncoder;
import meridian.protocol.sbe.OrderType;
import meridian.protocol.sbe.ProvenLoginEncoder;
import meridian.protocol.sbe.ReplaceOrderEncoder;
import meridian.protocol.sbe.SelfTradeRule;
import meridian.protocol.sbe.ShedEncoder;
import meridian.protocol.sbe.Side;
import meridian.protocol.sbe.TimeInForce;
import meridian.reference.generate.World.Market;
import meridian.reference.generate.World.Quote;
import meridian.reference.generate.World.Trader;

/** Orders, cancels and replaces, aimed close enough together that they meet. */
final class Traders {
    private static final List<TimeInForce> TIMES_IN_FORCE = List.of(
            TimeInForce.GoodTillCancel,
            TimeInForce.GoodTillCancel,
            TimeInForce.GoodTillCancel,
            TimeInForce.GoodTillCancel,
            TimeInForce.PostOnly,
            TimeInForce.ImmediateOrCancel,
            TimeInForce.FillOrKill);
    private static final List<SelfTradeRule> SELF_TRADE_RULES =
            List.of(SelfTradeRule.CancelResting, SelfTradeRule.CancelIncoming, SelfTradeRule.CancelBoth);

    private final Dice dice;
    private final World world;
    private final Tape tape;

    Traders(Dice dice, World world, Tape tape) {
        this.dice = dice;
        this.world = world;
        this.tape = tape;
    }

    static Side opposite(Side side) {
        return side == Side.Buy ? Side.Sell : Side.Buy;
    }

    void newOrder() {
        newOrder(dice.pick(world.traders), dice.pick(world.markets));
    }

    void newOrder(Trader trader, Market market) {
        tape.request(trader.sessionId(), anyOrder(trader, market));
    }

    /** Starts one, and does not send it. */
    NewOrderEncoder anyOrder(Trader trader, Market market) {
        long size = trader.owner().sizeByInstrument.get(market.id);
        boolean reduceOnly = market.perpetual && size != 0 ? dice.oneIn(4) : dice.oneIn(100);
        boolean closes = reduceOnly ? !dice.oneIn(10) : market.perpetual && size != 0 && dice.oneIn(6);
        Side side = (closes ? size < 0 : dice.oneIn(2)) ? Side.Buy : Side.Sell;
        TimeInForce timeInForce = dice.pick(TIMES_IN_FORCE);
        boolean immediate = timeInForce == TimeInForce.ImmediateOrCancel || timeInForce == TimeInForce.FillOrKill;
        boolean atMarket = dice.oneIn(immediate ? 4 : 300);
        long quantity = closes && dice.oneIn(2) ? Math.abs(size) / dice.between(1, 3) : quantity(market);
        long display = dice.oneIn(immediate ? 100 : 8) ? display(market, quantity) : 0;

        return order(market, side, timeInForce)
                .deadline(deadline())
                .instrumentId(dice.spoilShort(market.id))
                .side(dice.spoils() ? Side.NULL_VAL : side)
                .orderType(atMarket ? OrderType.Market : OrderType.Limit)
                .selfTradeRule(dice.pick(SELF_TRADE_RULES))
                .reduceOnly(dice.flag(reduceOnly))
                .price(dice.spoil(atMarket ? 0 : price(market, side)))
                .quantity(dice.spoil(quantity))
                .displayQuantity(dice.spoil(display));
    }

    void cancel() {
        cancel(dice.pick(world.traders));
    }

    void cancel(Trader trader) {
        long ref = trader.quotes().isEmpty() ? 1 : takeQuote(trader).ref();
        tape.request(trader.sessionId(), tape.start(new CancelOrderEncoder()).orderRef(dice.spoil(ref)));
    }

    void replace() {
        Trader trader = dice.pick(world.traders);
        if (trader.quotes().isEmpty()) {
            return;
        }
        Quote old = takeQuote(trader);
        Market market = old.market();
        long price = dice.oneIn(2) ? old.price() : old.price() + market.tick * dice.between(-8, 8);
        long quantity = dice.oneIn(3) ? quantity(market) : old.quantity() - market.lot * dice.between(-1, 3);
        ReplaceOrderEncoder replace = tape.start(new ReplaceOrderEncoder())
                .deadline(deadline())
                .orderRef(dice.spoil(old.ref()))
                .price(dice.spoil(price))
                .quantity(dice.spoil(quantity));
        if (tape.request(trader.sessionId(), replace)) {
            trader.quotes().add(new Quote(old.ref(), market, price, quantity));
        }
    }

    /** Traders take it in turns. Only a hostile sequence has damaged ones. */
    void shed(int turn) {
        int sessionId = world.traders.get(turn % world.traders.size()).sessionId();
        tape.request(sessionId, tape.start(new ShedEncoder()));
    }

    void massCancel() {
        massCancel(dice.pick(world.traders), dice.oneIn(4) ? 0 : dice.pick(world.markets).id);
    }

    void massCancel(Trader trader, int instrumentId) {
        tape.request(
                trader.sessionId(), tape.start(new MassCancelEncoder()).instrumentId(dice.spoilShort(instrumentId)));
    }

    void closeAtOnce(Trader trader, Market market) {
        tape.request(
                trader.sessionId(),
                tape.start(new NewOrderEncoder())
                        .instrumentId((short) market.id)
                        .side(dice.side())
                        .orderType(OrderType.Market)
                        .timeInForce(dice.oneIn(4) ? TimeInForce.FillOrKill : TimeInForce.ImmediateOrCancel)
                        .reduceOnly(dice.flag(!dice.oneIn(4)))
                        .quantity(market.lot));
    }

    void logInOrOut() {
        int sessionId = dice.spoilInt(dice.pick(world.traders).sessionId());
        if (dice.oneIn(3)) {
            if (world.newestVersion() >= 6 && sessionId % 2 == 0) {
                tape.send(RecordKind.LOGOUT, sessionId, tape.start(new HangUpEncoder()));
            } else {
                tape.sendEmpty(RecordKind.LOGOUT, sessionId);
            }
        } else {
            logIn(sessionId);
        }
    }

    void logIn(int sessionId) {
        long token = dice.scaleUpTo(Long.MAX_VALUE);
        if (dice.oneIn(2)) {
            tape.send(
                    RecordKind.LOGIN, sessionId, tape.start(new LoginEncoder()).token(token));
            return;
        }
        long wrongBit = dice.spoilOneIn != 0 && dice.oneIn(20) ? 1L << dice.between(0, 63) : 0;
        tape.send(
                RecordKind.LOGIN,
                sessionId,
                tape.start(new ProvenLoginEncoder())
                        .token(token)
                        .passwordMark(world.passwordMarks.get(sessionId) ^ wrongBit));
    }

    /** As when the front end admitted it just before a timeline began. */
    void logInFrom(long timelineId, int sessionId) {
        tape.send(
                RecordKind.LOGIN,
                sessionId,
                tape.start(new LoginEncoder()).timelineId(timelineId).firstResponse(dice.between(0, 9)));
    }

    void pause(int millis) {
        tape.nowNanos += millis * Tape.MILLISECOND;
    }

    /** Returns whether it was accepted. */
    boolean place(Trader trader, Market market, Side side, TimeInForce timeInForce, long price, long quantity) {
        return tape.request(
                trader.sessionId(),
                order(market, side, timeInForce).price(price).quantity(quantity));
    }

    /** Offers up to this much near the mid, for a liquidation to meet. */
    void provide(Trader trader, Market market, Side side, long most) {
        long quantity = market.lot * Math.max(1, most / market.lot / dice.oneOf(1, 2, 5, 20));
        long away =
                market.mid * dice.between(-10, market.maintenanceMarginBps / 2) / 10_000 / market.tick * market.tick;
        tape.request(
                trader.sessionId(),
                order(market, side, TimeInForce.GoodTillCancel)
                        .price(market.mid + (side == Side.Buy ? -away : away))
                        .quantity(quantity)
                        .displayQuantity(dice.oneIn(3) ? display(market, quantity) : 0));
    }

    void pileUpReduceOnly(Trader trader, Market market, Side side, int orders) {
        for (int index = 0; index < orders; index++) {
            tape.request(
                    trader.sessionId(),
                    order(market, side, TimeInForce.PostOnly)
                            .reduceOnly(Flag.Yes)
                            .price(market.mid + market.tick * (side == Side.Buy ? -9 : 9))
                            .quantity(market.lot));
        }
    }

    /** Piles up small orders, for the limits that only deep books reach. */
    void pileUp(Trader trader, Market market, Side side, int orders, boolean icebergs) {
        for (int index = 0; index < orders; index++) {
            long away = market.tick * dice.between(1, 3);
            tape.request(
                    trader.sessionId(),
                    order(market, side, TimeInForce.GoodTillCancel)
                            .price(market.mid + (side == Side.Buy ? -away : away))
                            .quantity(market.lot * (icebergs ? 3 : 1))
                            .displayQuantity(icebergs ? market.lot : 0));
        }
        trader.quotes().clear();
    }

    void sweep(Trader trader, Market market, Side side) {
        tape.request(
                trader.sessionId(),
                order(market, side, dice.oneIn(2) ? TimeInForce.FillOrKill : TimeInForce.ImmediateOrCancel)
                        .orderType(OrderType.Market)
                        .quantity(market.lot * dice.oneOf(999, 1_000, 1_001, 1_500, 5_000)));
    }

    NewOrderEncoder order(Market market, Side side, TimeInForce timeInForce) {
        return tape.start(new NewOrderEncoder())
                .instrumentId((short) market.id)
                .side(side)
                .orderType(OrderType.Limit)
                .timeInForce(timeInForce);
    }

    long price(Market market, Side side) {
        long ticksAway =
                dice.oneIn(10) ? dice.scaleUpTo(market.mid / market.tick) * dice.oneOf(-1, 1) : dice.between(-3, 9);
        return market.mid + market.tick * (side == Side.Buy ? -ticksAway : ticksAway);
    }

    long quantity(Market market) {
        long mostLots = market.maxQuantity / market.lot;
        return market.lot * (dice.oneIn(200) ? mostLots : dice.scaleUpTo(dice.oneIn(20) ? mostLots : market.usualLots));
    }

    /** About as small as the ratio allows, or larger. */
    private long display(Market market, long quantity) {
        return market.lot * Math.max(1, quantity / market.lot / dice.oneOf(1, 2, 3, 10, 30, 99, 100, 101));
    }

    long deadline() {
        if (world.newestVersion() >= 5 && dice.oneIn(100)) {
            return -(tape.nowNanos + dice.oneOf(-1, 0, 1_400, 1_500, 5_000) * Tape.MILLISECOND);
        }
        return dice.spoil(
                dice.oneIn(2) ? 0 : tape.nowNanos + (dice.oneIn(30) ? dice.between(-1, 1) : 1_900 * Tape.MILLISECOND));
    }

    /** Mostly a young one, as those are likelier to be open still. */
    Quote takeQuote(Trader trader) {
        List<Quote> quotes = trader.quotes();
        return quotes.remove(quotes.size() - (int) dice.scaleUpTo(quotes.size()));
    }
}
