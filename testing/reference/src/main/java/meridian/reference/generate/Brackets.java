package meridian.reference.generate;

import meridian.protocol.sbe.Attachment;
import meridian.protocol.sbe.ExtendedOrderEncoder;
import meridian.protocol.sbe.OrderType;
import meridian.protocol.sbe.Side;
import meridian.protocol.sbe.TimeInForce;
import meridian.protocol.sbe.TriggerKind;
import meridian.protocol.sbe.TriggerSource;
import meridian.reference.generate.World.Market;
import meridian.reference.generate.World.Trader;

/** Stops that are attached to an order or a position, and stops that trail. */
final class Brackets {
    private final Dice dice;
    private final World world;
    private final Tape tape;
    private final Traders traders;
    private final ExtendedOrders orders;
    private final Nodes nodes;

    Brackets(Dice dice, World world, Tape tape, Traders traders, ExtendedOrders orders, Nodes nodes) {
        this.dice = dice;
        this.world = world;
        this.tape = tape;
        this.traders = traders;
        this.orders = orders;
        this.nodes = nodes;
    }

    /** Some stops, and then their parent. */
    void toAnOrder() {
        Trader trader = dice.pick(world.traders);
        Market market = perpetual();
        Side side = dice.side();
        int stops = dice.oneOf(1, 1, 2, 2, 2, 2, 4, 5);
        for (int count = 0; count < stops; count++) {
            send(
                    trader,
                    stop(market, side == Side.Buy ? Side.Sell : Side.Buy)
                            .attachTo(attachment(Attachment.Order))
                            .pairedWith(count == 1 && dice.oneIn(2) ? -1 : 0));
        }
        if (dice.oneIn(8)) {
            send(trader, orders.compose(trader, market).attachedStops((short) (dice.spoil(stops) & 0xFF)));
        } else if (!dice.oneIn(20)) {
            traders.order(market, side, TimeInForce.GoodTillCancel)
                    .price(traders.price(market, side))
                    .quantity(traders.quantity(market));
            send(trader, tape.extend(new ExtendedOrderEncoder()).attachedStops((short) stops));
        }
    }

    void toAPosition() {
        Trader trader = dice.pick(world.traders);
        Market market = perpetual();
        Side side = trader.owner().sizeByInstrument.get(market.id) > 0 ? Side.Sell : Side.Buy;
        for (int count = dice.oneIn(100) ? 42 : 1; count > 0; count--) {
            send(
                    trader,
                    (dice.oneIn(3) ? trailing(market, side) : stop(market, side))
                            .attachTo(attachment(Attachment.Position)));
        }
        if (dice.oneIn(4)) {
            send(trader, stop(market, side).attachTo(Attachment.Position).pairedWith(-1));
        }
    }

    /** Some stops, and then one that brings them to the position. */
    void severalToAPosition() {
        Trader trader = dice.pick(world.traders);
        Market market = perpetual();
        Side side = trader.owner().sizeByInstrument.get(market.id) > 0 ? Side.Sell : Side.Buy;
        int stops = dice.oneOf(1, 1, 1, 2, 4);
        for (int count = 0; count < stops; count++) {
            send(trader, stop(market, dice.oneIn(30) ? dice.side() : side).attachTo(attachment(Attachment.Order)));
        }
        send(
                trader,
                (dice.oneIn(4) ? trailing(market, side) : stop(market, side))
                        .attachTo(Attachment.Position)
                        .attachedStops((short) (dice.spoil(stops) & 0xFF))
                        .pairedWith(dice.oneIn(3) ? -1 : 0));
    }

    void trail() {
        Trader trader = dice.pick(world.traders);
        send(trader, trailing(perpetual(), dice.side()).reduceOnly(dice.flag(dice.oneIn(2))));
        if (dice.oneIn(10)) {
            orders.replaceStop(trader);
        }
    }

    /** More are triggered than one record releases, and then the price turns. */
    void trailABacklog() {
        Market market = perpetual();
        for (int count = 0; count < 300; count++) {
            send(dice.pick(world.traders), trailing(market, Side.Sell));
            if (dice.oneIn(30)) {
                nodes.jump(market, dice.between(-5, 5));
            }
        }
        for (int bps : new int[] {-400, 900, -100, 300}) {
            nodes.jump(market, bps);
            send(dice.pick(world.traders), trailing(market, Side.Sell));
        }
    }

    private ExtendedOrderEncoder trailing(Market market, Side side) {
        return atMarket(market, side)
                .triggerKind(TriggerKind.Trailing)
                .triggerPrice(
                        dice.spoil(market.tick * dice.scaleUpTo(dice.oneIn(8) ? 2 * market.mid / market.tick : 20)));
    }

    private ExtendedOrderEncoder stop(Market market, Side side) {
        TriggerKind kind = dice.oneIn(2) ? TriggerKind.TakeProfit : TriggerKind.Stop;
        long ticks = dice.oneIn(4) ? dice.scaleUpTo(market.mid / market.tick) : dice.between(0, 15);
        long trigger = market.mid + market.tick * ((side == Side.Buy) == (kind == TriggerKind.Stop) ? ticks : -ticks);
        ExtendedOrderEncoder order = atMarket(market, side)
                .triggerKind(kind)
                .triggerSource(dice.oneIn(3) ? TriggerSource.LastTrade : TriggerSource.Mark)
                .triggerPrice(dice.spoil(trigger));
        return dice.oneIn(4)
                ? order.orderType(OrderType.Limit)
                        .timeInForce(TimeInForce.GoodTillCancel)
                        .price(trigger)
                : order;
    }

    private ExtendedOrderEncoder atMarket(Market market, Side side) {
        traders.order(market, side, TimeInForce.ImmediateOrCancel)
                .orderType(OrderType.Market)
                .reduceOnly(dice.flag(true))
                .quantity(traders.quantity(market));
        return tape.extend(new ExtendedOrderEncoder());
    }

    private Attachment attachment(Attachment usual) {
        return dice.spoils() ? Attachment.NULL_VAL : usual;
    }

    /** Now and then it is a spot book. */
    private Market perpetual() {
        Market market = dice.favourite(world.markets);
        for (int tries = 0; tries < 4 && !market.perpetual; tries++) {
            market = dice.pick(world.markets);
        }
        return market;
    }

    private void send(Trader trader, ExtendedOrderEncoder order) {
        tape.request(trader.sessionId(), order);
    }
}
