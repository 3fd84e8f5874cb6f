package meridian.reference.generate;

import java.util.List;
import java.util.stream.Stream;
import meridian.protocol.RecordKind;
import meridian.protocol.sbe.ExtendedOrderEncoder;
import meridian.protocol.sbe.Flag;
import meridian.protocol.sbe.InstrumentStatus;
import meridian.protocol.sbe.ReplaceOrderEncoder;
import meridian.protocol.sbe.Side;
import meridian.protocol.sbe.TimeInForce;
import meridian.protocol.sbe.TriggerKind;
import meridian.protocol.sbe.TriggerSource;
import meridian.reference.generate.World.Market;
import meridian.reference.generate.World.Trader;

/** Stories about cluster version 4's bounds on work and memory, which only thousands of stops, quotes, tags or expiries reach. */
final class Backlogs {
    private final Dice dice;
    private final World world;
    private final Tape tape;
    private final Listings listings;
    private final Operators operators;
    private final Traders traders;
    private final Nodes nodes;
    private final ExtendedOrders extendedOrders;
    private final MarketMakers marketMakers;
    private final Upgrades upgrades;

    Backlogs(
            Dice dice,
            World world,
            Tape tape,
            Listings listings,
            Operators operators,
            Traders traders,
            Nodes nodes,
            ExtendedOrders extendedOrders,
            MarketMakers marketMakers,
            Upgrades upgrades) {
        this.dice = dice;
        this.world = world;
        this.tape = tape;
        this.listings = listings;
        this.operators = operators;
        this.traders = traders;
        this.nodes = nodes;
        this.extendedOrders = extendedOrders;
        this.marketMakers = marketMakers;
        this.upgrades = upgrades;
    }

    /** Hundreds of stops on two books trigger at once, and trading goes on while rounds release them. */
    void cascade() {
        List<Market> markets = List.of(new Market(true), new Market(dice.oneIn(2)));
        if (!markets.stream().allMatch(listings::list)) {
            return;
        }
        Side side = dice.side();
        long direction = side == Side.Buy ? 1 : -1;
        List<Trader> holders =
                Stream.generate(this::rich).limit(dice.between(1, 4)).toList();
        for (Market market : markets) {
            traders.pileUp(world.whales.get(0), market, Traders.opposite(side), dice.oneOf(0, 100, 1_200), false);
            for (Trader holder : holders) {
                pileUpStops(holder, market, side, dice.oneOf(50, 100, 201), TriggerSource.LastTrade);
            }
        }
        Runnable traffic = () -> meddle(dice.pick(holders), dice.pick(markets));
        if (dice.oneIn(5)) {
            upgrades.rollBack(traffic);
        }
        for (Market market : markets) {
            long before = market.mid;
            nodes.jumpTo(market, before + direction * dice.between(1, 6));
            nodes.jumpTo(market, dice.oneIn(2) ? before : market.mid);
            pileUpStops(holders.get(0), market, side, 5, TriggerSource.LastTrade);
        }
        for (int count = 0; count < 60; count++) {
            traffic.run();
        }
        markets.forEach(market -> operators.setStatus(market, InstrumentStatus.Delisted));
    }

    void reduceACrossedPostOnlyOrder() {
        Market market = new Market(false);
        Trader maker = rich();
        if (listings.list(market) && operators.startAuction(List.of(market), 1_000)) {
            traders.place(maker, market, Side.Buy, TimeInForce.PostOnly, market.mid, 10);
            long orderRef = world.requestsBySession.get(maker.sessionId());
            traders.place(rich(), market, Side.Sell, TimeInForce.GoodTillCancel, market.mid, 10);
            tape.request(
                    maker.sessionId(),
                    tape.start(new ReplaceOrderEncoder())
                            .orderRef(orderRef)
                            .price(market.mid)
                            .quantity(5));
            operators.setStatus(market, InstrumentStatus.Delisted);
        }
    }

    /** More orders cross than one round counts or uncrosses. Meanwhile some are cancelled, and others become void. */
    void largeAuction() {
        Market market = new Market(!dice.oneIn(3));
        market.exponent = dice.oneOf(0, -2);
        market.maxQuantity = dice.oneOf(3_000, 1_000_000);
        market.maxOpenInterest = market.maxQuantity;
        market.mid += dice.between(0, 99);
        if (!listings.list(market)) {
            return;
        }
        List<Trader> bidders = Stream.generate(this::rich).limit(5).toList();
        for (int count = operators.startAuction(List.of(market), 1_000) ? dice.oneOf(30, 2_000, 2_000, 12_000) : 0;
                count > 0;
                count--) {
            int index = dice.between(0, 4);
            Side side = index == 4 ? dice.side() : index < 2 ? Side.Buy : Side.Sell;
            traders.place(
                    bidders.get(index),
                    market,
                    side,
                    TimeInForce.GoodTillCancel,
                    market.mid + dice.between(-9, 9),
                    dice.scaleUpTo(dice.oneOf(5, 5, 3_000)));
        }
        if (dice.oneIn(2)) {
            traders.pause(1_000);
            tape.sendEmpty(RecordKind.TICK, 0);
            traders.massCancel(dice.pick(bidders), 0);
        }
        for (int count = 0; count < 80; count++) {
            traders.pause(dice.oneOf(0, 0, 100));
            meddle(dice.pick(bidders), market);
            switch (dice.between(0, 24)) {
                case 0 -> traders.massCancel(dice.pick(bidders), 0);
                case 1 -> nodes.jump(market, dice.oneOf(-300, 300));
                default -> {}
            }
        }
        operators.setStatus(market, InstrumentStatus.Delisted);
    }

    /** So many prices trigger a hundred stops each, at one moment, that the last records end without their step. */
    void burstOfTriggers() {
        Market market = new Market(true);
        if (!listings.list(market)) {
            return;
        }
        Trader holder = rich();
        for (int count = 0; count < 28; count++) {
            pileUpStops(holder, market, Side.Buy, 100, TriggerSource.Mark);
            nodes.jumpTo(market, market.mid + 4);
        }
        operators.setStatus(market, InstrumentStatus.Delisted);
    }

    /** An account with more quotes than one record pulls. */
    void longPull() {
        Market market = new Market(dice.oneIn(2));
        if (!listings.list(market)) {
            return;
        }
        List<Trader> makers = List.of(rich(), rich());
        for (Trader maker : makers) {
            for (int count = dice.oneOf(1, 49, 50, 51, 60); count > 0; count--) {
                marketMakers.quoteInFull(operators.openTrader(maker.owner(), 0, false), market);
            }
            marketMakers.protect(maker, dice.between(1, 3));
        }
        traders.place(
                world.whales.get(0),
                market,
                Side.Buy,
                TimeInForce.ImmediateOrCancel,
                market.mid + 1,
                dice.oneOf(3, 200));
        for (int count = 0; count < 8; count++) {
            marketMakers.protect(dice.pick(makers), 1);
            meddle(dice.pick(makers), market);
        }
        operators.setStatus(market, InstrumentStatus.Delisted);
    }

    /** About as many orders as a tick clears away become void at one moment, by a timer or by their own time. */
    void manyBecomeVoid(boolean byTimer) {
        Market market = new Market(dice.oneIn(2));
        if (!listings.list(market)) {
            return;
        }
        List<Trader> holders = List.of(rich(), rich());
        for (Trader holder : holders) {
            for (int count = holder.sessionId() == holders.get(0).sessionId()
                            ? dice.oneOf(30, 4_989, 4_990, 5_000, 5_001)
                            : 30;
                    count > 0;
                    count--) {
                tape.request(
                        holder.sessionId(),
                        extendedOrders
                                .oneLot(market, Side.Buy, TimeInForce.GoodTillCancel, market.mid - dice.between(0, 3))
                                .expiresAt(byTimer ? 0 : tape.nowNanos + 500 * Tape.MILLISECOND - dice.between(0, 2)));
            }
            if (byTimer) {
                marketMakers.setTimer(holder, 500);
            }
        }
        traders.pause(500);
        for (int count = 0; count < 20; count++) {
            meddle(dice.pick(holders), market);
        }
        operators.setStatus(market, InstrumentStatus.Delisted);
    }

    /** A tag is sent again and again, until just after it has become due. */
    void outliveATag() {
        Trader trader = dice.pick(world.whales);
        Market market = new Market(false);
        if (!listings.list(market)) {
            return;
        }
        byte[] tag = extendedOrders.newTag();
        boolean keepsFew = world.newestVersion() >= 5 && dice.oneIn(2);
        for (int second = 0; second < (world.newestVersion() >= 6 ? 304 : 124); second++) {
            if (keepsFew && (second == 1 || second == 122)) {
                nodes.announceHeap(second == 1 ? 1 : 4_096);
            }
            if (second == 0 || second > 118) {
                tape.request(
                        trader.sessionId(),
                        extendedOrders
                                .oneLot(market, Side.Sell, TimeInForce.ImmediateOrCancel, market.mid)
                                .putTag(tag, 0));
            }
            tape.nowNanos += second == 120 ? 1 : 1_000 * Tape.MILLISECOND + (dice.oneIn(500) ? 1 : 0);
            tape.sendEmpty(RecordKind.TICK, 0);
        }
        operators.setStatus(market, InstrumentStatus.Delisted);
        nodes.riskAlive();
        world.markets.forEach(each -> nodes.jumpTo(each, each.mid));
    }

    void cancelWholeAccountOverTenThousand() {
        Market market = new Market(true);
        if (!listings.list(market)) {
            return;
        }
        Trader first = rich();
        List<Trader> sessions = List.of(first, operators.openTrader(first.owner(), 0, false));
        sessions.forEach(session -> traders.pileUp(session, market, Side.Sell, 5_020, false));
        for (int count = 0; count < 6; count++) {
            extendedOrders.cancelAllOfAccount(dice.pick(sessions), dice.oneOf(0, market.id, market.id));
            switch (dice.between(0, 4)) {
                case 0 -> operators.block(first.owner(), dice.oneIn(2));
                case 1 -> traders.massCancel(dice.pick(sessions), dice.oneOf(0, market.id));
                case 2 -> upgrades.rollBack(() -> {});
                default -> meddle(dice.pick(sessions), market);
            }
        }
        operators.setStatus(market, InstrumentStatus.Delisted);
    }

    /** A long account has about 10,000 bids, which come before the offers that are in the way of its close. */
    void closeBehindTenThousandBids() {
        Market market = new Market(true);
        if (!listings.list(market)) {
            return;
        }
        Trader first = rich();
        Trader second = operators.openTrader(first.owner(), 0, false);
        traders.place(rich(), market, Side.Sell, TimeInForce.GoodTillCancel, market.mid, 20 * market.lot);
        traders.place(first, market, Side.Buy, TimeInForce.ImmediateOrCancel, market.mid, 20 * market.lot);
        traders.pileUp(first, market, Side.Buy, 5_000, false);
        traders.pileUp(second, market, Side.Buy, dice.oneOf(4_979, 4_980, 4_981, 5_010), false);
        traders.pileUp(second, market, Side.Sell, 20, false);
        for (int count = 0; count < 4; count++) {
            ExtendedOrderEncoder close = extendedOrders
                    .oneLot(market, Side.Sell, TimeInForce.ImmediateOrCancel, market.mid)
                    .reduceOnly(Flag.Yes);
            if (dice.oneIn(2)) {
                close.triggerKind(TriggerKind.Stop).triggerPrice(market.mid - market.tick);
            }
            tape.request(first.sessionId(), close);
        }
        nodes.jumpTo(market, market.mid - market.tick);
        for (int count = 0; count < 6; count++) {
            meddle(second, market);
        }
        operators.setStatus(market, InstrumentStatus.Delisted);
    }

    /** The heap grows until an order with all its extras has memory, and such orders then use that up. */
    void fillMemory() {
        Market market = new Market(true);
        if (!listings.list(market)) {
            return;
        }
        Trader trader = rich();
        for (int megabytes = 1; megabytes < 80; megabytes++) {
            nodes.announceHeap(megabytes);
            if (orderWithExtras(trader, market)) {
                break;
            }
        }
        for (int count = 0, refused = 0; count < 1_500 && refused < 20; count++) {
            refused += orderWithExtras(trader, market) ? 0 : 1;
        }
        if (world.uses(Feature.QUOTES)) {
            marketMakers.protect(trader, 1);
            marketMakers.setTimer(trader, 500);
        }
        nodes.announceHeap(4_096);
        operators.setStatus(market, InstrumentStatus.Delisted);
    }

    /** The largest capacity that has memory gives the footprint away, to within one order's bytes. */
    void measureFootprint() {
        nodes.announceHeap(dice.between(1_000, 4_000));
        int capacity = 1;
        operators.setCapacity(capacity);
        for (int step = 1 << 21; step > 0; step /= 2) {
            capacity += operators.setCapacity(capacity + step) ? step : 0;
        }
        nodes.announceHeap(4_096);
    }

    private boolean orderWithExtras(Trader trader, Market market) {
        ExtendedOrderEncoder order = extendedOrders.oneLot(market, Side.Buy, TimeInForce.GoodTillCancel, market.mid);
        if (world.uses(Feature.STOPS) && dice.oneIn(4)) {
            order.triggerKind(TriggerKind.Stop).triggerPrice(market.mid + 1);
        }
        if (world.uses(Feature.TAGS) && world.versionIsFinal && !dice.oneIn(4)) {
            order.putTag(extendedOrders.newTag(), 0);
        }
        if (world.uses(Feature.EXPIRY) && !dice.oneIn(4)) {
            order.expiresAt(tape.nowNanos + 1);
        }
        return tape.request(trader.sessionId(), order);
    }

    private void pileUpStops(Trader trader, Market market, Side side, int count, TriggerSource ofAThird) {
        long direction = side == Side.Buy ? 1 : -1;
        for (int index = 0; index < count; index++) {
            tape.request(
                    trader.sessionId(),
                    extendedOrders
                            .oneLot(
                                    market,
                                    side,
                                    dice.oneIn(3) ? TimeInForce.GoodTillCancel : TimeInForce.ImmediateOrCancel,
                                    market.mid + direction * dice.between(0, 4))
                            .quantity(dice.oneIn(50) ? dice.scaleUpTo(1_500) : 1)
                            .triggerKind(TriggerKind.Stop)
                            .triggerSource(dice.oneIn(3) ? ofAThird : TriggerSource.Mark)
                            .triggerPrice(market.mid + direction * dice.between(1, 4)));
        }
    }

    /** One thing that can happen to a book or a trader while there is a backlog. */
    private void meddle(Trader trader, Market market) {
        switch (dice.between(0, 15)) {
            case 0, 1, 2 -> {
                tape.nowNanos += dice.oneOf(0, 1, 1_999_999, 2_000_000);
                upgrades.proceed();
            }
            case 3 -> tape.sendEmpty(RecordKind.TICK, 0);
            case 4 -> {
                operators.setStatus(market, dice.oneIn(4) ? InstrumentStatus.CancelOnly : InstrumentStatus.Open);
                operators.setStatus(market, InstrumentStatus.Open);
            }
            case 5 -> nodes.movePrice(market, 0);
            case 6, 7 -> traders.cancel(trader);
            case 8, 9 -> {
                if (world.uses(Feature.STOPS)) {
                    extendedOrders.replaceStop(trader);
                }
            }
            case 10, 11 -> traders.newOrder(dice.pick(world.whales), market);
            default -> extendedOrders.any(trader, market);
        }
    }

    private Trader rich() {
        Trader trader = operators.openUnlimited(1_000_000_000);
        operators.deposit(trader.owner().accountId, new Market(false).baseAssetId, 1_000_000_000_000L);
        nodes.riskAlive();
        return trader;
    }
}
