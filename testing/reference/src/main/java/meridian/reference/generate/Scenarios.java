package meridian.reference.generate;

import java.util.List;
import meridian.protocol.RecordKind;
import meridian.protocol.sbe.InstrumentStatus;
import meridian.protocol.sbe.Side;
import meridian.protocol.sbe.TimeInForce;
import meridian.reference.generate.World.Market;
import meridian.reference.generate.World.Owner;
import meridian.reference.generate.World.Trader;

/** Stories about margin and prices that single random requests would hardly ever tell. */
final class Scenarios {
    private static final int GAMBLERS_IN_CROWD = 6;
    private static final int EIGHT_HOURS_SECONDS = 28_800;

    private final Dice dice;
    private final World world;
    private final Tape tape;
    private final Listings listings;
    private final Operators operators;
    private final Traders traders;
    private final Nodes nodes;

    Scenarios(Dice dice, World world, Tape tape, Listings listings, Operators operators, Traders traders, Nodes nodes) {
        this.dice = dice;
        this.world = world;
        this.tape = tape;
        this.listings = listings;
        this.operators = operators;
        this.traders = traders;
        this.nodes = nodes;
    }

    void crash(Market market) {
        nodes.jump(market, (int) dice.scaleUpTo(6_000) * dice.oneOf(-1, 1));
        for (Owner owner : world.owners) {
            if (owner.sizeByInstrument.containsKey(market.id)) {
                nodes.proposeLiquidation(owner, market);
            }
        }
    }

    void delist(Market market) {
        nodes.jumpTo(market, market.mid);
        operators.setStatus(market, InstrumentStatus.Delisted);
        for (int count = 0; count < 10; count++) {
            traders.cancel();
            nodes.movePrice(market, 0);
        }
        if (world.markets.size() > 1) {
            world.markets.remove(market);
        }
    }

    /** A newcomer takes all the leverage that it can, and the price goes against it by about its margin. */
    void gamble() {
        Market market = dice.pick(world.markets);
        if (!market.perpetual) {
            return;
        }
        Side side = dice.side();
        long quantity = market.lot * Math.min(market.maxQuantity / market.lot, dice.scaleUpTo(20 * market.usualLots));
        Trader gambler = openLeveraged(market, side, quantity);
        joinCrowd(gambler);
        if (dice.oneIn(10)) {
            traders.pileUpReduceOnly(gambler, market, Traders.opposite(side), 102);
        }
        for (int count = dice.oneOf(0, 0, 3); count > 0; count--) {
            traders.newOrder(gambler, dice.pick(world.markets));
        }

        int marginBps = market.initialRate(quantity);
        int lossBps = Math.min(9_000, marginBps * dice.between(10, dice.oneOf(110, 110, 300)) / 100);
        nodes.jump(market, side == Side.Buy ? -lossBps : lossBps);
        for (int count = dice.oneOf(0, 1, 3, 8); count > 0; count--) {
            traders.provide(dice.pick(world.whales), market, side, quantity);
        }
        if (dice.oneIn(3)) {
            traders.newOrder(gambler, market);
        }
        for (int count = dice.between(0, 3); count > 0; count--) {
            nodes.proposeLiquidation(gambler.owner(), market);
        }
    }

    /** Delisting leaves a bankrupt account with no position, and with an order that it can no longer pay for. */
    void ruinWithOrderOpen() {
        Market perpetual = new Market(true);
        Market other = new Market(dice.oneIn(3));
        if (!other.perpetual && dice.oneIn(2)) {
            other.baseAssetId = 1;
            other.quoteAssetId = 2;
        }
        if (!listings.list(perpetual) || !listings.list(other)) {
            return;
        }
        Trader gambler = openLeveraged(perpetual, Side.Buy, 10_000);
        traders.place(gambler, other, Side.Buy, TimeInForce.GoodTillCancel, other.mid, 2);
        Trader whale = dice.pick(world.whales);
        traders.place(whale, other, Side.Sell, TimeInForce.ImmediateOrCancel, other.mid, 1);
        traders.place(gambler, other, Side.Sell, TimeInForce.GoodTillCancel, other.mid + other.tick, 1);
        nodes.jump(perpetual, -3_000);
        operators.setStatus(perpetual, InstrumentStatus.Delisted);
        ticks(6);
        traders.place(whale, other, Side.Buy, TimeInForce.ImmediateOrCancel, other.mid + other.tick, 1);
        traders.place(whale, other, Side.Sell, TimeInForce.ImmediateOrCancel, other.mid, 1);
        operators.drain(0);
        operators.setStatus(other, InstrumentStatus.Delisted);
    }

    /** The largest positions there can be lose all that they can, which sinks the fund until it is made good. */
    void catastrophe() {
        Market market = new Market(true);
        market.exponent = -6;
        market.maxPrice = Listings.LARGEST_TERM;
        market.maxQuantity = Listings.LARGEST_TERM / 10;
        market.maxOpenInterest = 2 * market.maxQuantity;
        market.tierQuantity = market.maxQuantity;
        if (!listings.list(market)) {
            return;
        }
        List<Trader> gamblers = world.whales.stream()
                .map(whale -> openLeveraged(whale, market, Side.Sell, market.maxQuantity))
                .toList();
        // With a position elsewhere they have no shortfall, so the loss stays in their balances.
        Market elsewhere = new Market(true);
        boolean keepPosition = dice.oneIn(2) && listings.list(elsewhere);
        if (keepPosition) {
            traders.place(world.whales.get(0), elsewhere, Side.Sell, TimeInForce.GoodTillCancel, elsewhere.mid, 9);
            gamblers.forEach(gambler ->
                    traders.place(gambler, elsewhere, Side.Buy, TimeInForce.ImmediateOrCancel, elsewhere.mid, 1));
        }
        nodes.jumpTo(market, market.maxPrice);
        operators.drain(world.whales.get(0).owner().accountId);
        if (dice.oneIn(3)) {
            nodes.proposeLiquidation(gamblers.get(0).owner(), market);
        }
        operators.setStatus(market, InstrumentStatus.Delisted);
        ticks(10);
        world.markets.forEach(other -> nodes.movePrice(other, 0));
        if (keepPosition) {
            operators.setStatus(elsewhere, InstrumentStatus.Delisted);
        }
        operators.fundInsurance(2 * Listings.LARGEST_NOTIONAL);
    }

    /** Months of the highest funding rate, at the highest price. */
    void endlessFunding() {
        Market market = new Market(true);
        market.exponent = dice.oneOf(-6, 0);
        market.maxPrice = market.exponent == 0 ? 10_000 : Listings.LARGEST_TERM;
        market.mid = market.maxPrice / 100 * 98;
        market.fundingIntervalSeconds = EIGHT_HOURS_SECONDS;
        if (!listings.list(market)) {
            return;
        }
        Side pushed = dice.side();
        Trader gambler = openLeveraged(market, pushed, 1_000);
        long beyondIndex = market.mid + market.mid / (pushed == Side.Buy ? 100 : -100);
        traders.place(dice.pick(world.whales), market, pushed, TimeInForce.GoodTillCancel, beyondIndex, 1_000);
        for (int period = 0; period < 230; period++) {
            tape.nowNanos += EIGHT_HOURS_SECONDS * 1_000 * Tape.MILLISECOND;
            nodes.movePrice(market, 0);
        }
        nodes.proposeLiquidation(gambler.owner(), market);
        operators.setStatus(market, InstrumentStatus.Delisted);
    }

    Trader openLeveraged(Market market, Side side, long quantity) {
        return openLeveraged(dice.pick(world.whales), market, side, quantity);
    }

    void ticks(int count) {
        for (int tick = 0; tick < count; tick++) {
            tape.sendEmpty(RecordKind.TICK, 0);
        }
    }

    private Trader openLeveraged(Trader whale, Market market, Side side, long quantity) {
        long neededBps = market.initialRate(quantity) * dice.between(102, 130) / 100 + market.takerFeeBps;
        long slack = market.exponent < 0 ? 6_000 : 0;
        Trader gambler = operators.openUnlimited(market.notional(quantity, neededBps) + slack + 1);
        nodes.jump(market, 0);
        traders.place(whale, market, Traders.opposite(side), TimeInForce.GoodTillCancel, market.mid, quantity);
        traders.place(gambler, market, side, TimeInForce.ImmediateOrCancel, market.mid, quantity);
        return gambler;
    }

    private void joinCrowd(Trader gambler) {
        world.gamblers.add(gambler);
        world.owners.add(gambler.owner());
        world.traders.add(gambler);
        if (world.gamblers.size() > GAMBLERS_IN_CROWD) {
            Trader oldest = world.gamblers.remove(0);
            world.owners.remove(oldest.owner());
            world.traders.remove(oldest);
        }
    }
}
