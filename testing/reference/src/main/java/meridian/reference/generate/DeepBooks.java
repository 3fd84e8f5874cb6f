package meridian.reference.generate;

import java.util.List;
import meridian.protocol.sbe.InstrumentStatus;
import meridian.protocol.sbe.Side;
import meridian.protocol.sbe.TimeInForce;
import meridian.reference.generate.World.Market;
import meridian.reference.generate.World.Trader;

/** Stories about the bounds on one record's work, which only thousands of orders reach. */
final class DeepBooks {
    private final Dice dice;
    private final World world;
    private final Listings listings;
    private final Operators operators;
    private final Traders traders;
    private final Nodes nodes;
    private final Scenarios scenarios;

    DeepBooks(
            Dice dice,
            World world,
            Listings listings,
            Operators operators,
            Traders traders,
            Nodes nodes,
            Scenarios scenarios) {
        this.dice = dice;
        this.world = world;
        this.listings = listings;
        this.operators = operators;
        this.traders = traders;
        this.nodes = nodes;
        this.scenarios = scenarios;
    }

    void any() {
        if (dice.oneIn(12)) {
            cancelOverTenThousand();
        } else if (dice.oneIn(60)) {
            tooManyIcebergs();
        } else if (dice.oneIn(12)) {
            dustStallsLiquidation();
        } else if (dice.oneIn(12)) {
            massCancelBehindJob();
        } else if (dice.oneIn(12)) {
            manySweepAtOnce();
        } else if (dice.oneIn(3)) {
            fillOrKillAtTheBound();
        } else {
            amongTheCrowd();
        }
    }

    private void amongTheCrowd() {
        Market market = dice.pick(world.markets);
        Side side = dice.side();
        nodes.jump(market, 0);
        traders.pileUp(dice.pick(world.whales), market, side, dice.between(990, 1_300), dice.oneIn(3));
        switch (dice.between(0, 5)) {
            case 0 -> scenarios.delist(market);
            case 1 -> scenarios.crash(market);
            case 2 -> nodes.jumpTo(market, market.mid + market.tick * (side == Side.Buy ? -5 : 5));
            default -> traders.sweep(dice.pick(world.whales), market, Traders.opposite(side));
        }
    }

    /** On a book of its own, where each meeting can be counted. An iceberg is met twice, and gives three lots. */
    private void fillOrKillAtTheBound() {
        Market market = new Market(dice.oneIn(2));
        market.impactNotional = Listings.LARGEST_NOTIONAL;
        if (!listings.list(market)) {
            return;
        }
        nodes.allAlive();
        nodes.activate(2, true);
        Side side = dice.side();
        boolean icebergs = dice.oneIn(2);
        Trader taker = operators.openTrader(world.whales.get(1).owner(), 1_000, false);
        traders.pileUp(world.whales.get(0), market, side, icebergs ? 510 : 1_010, icebergs);
        if (dice.oneIn(3)) {
            traders.pileUp(taker, market, side, 1, false);
        }
        long farPrice = market.mid + market.tick * (side == Side.Buy ? -4 : 4);
        nodes.jumpTo(market, farPrice);
        for (long lots = icebergs ? 1_531 : 1_002; lots > (icebergs ? 1_470 : 997); lots--) {
            traders.pause(dice.between(120, 130));
            if (traders.place(taker, market, Traders.opposite(side), TimeInForce.FillOrKill, farPrice, lots)) {
                break;
            }
        }
        operators.setStatus(market, InstrumentStatus.Delisted);
    }

    /** Walks that fill nothing, from two sessions of each of several accounts, until the venue is far ahead. */
    private void manySweepAtOnce() {
        Market market = new Market(true);
        if (!listings.list(market)) {
            return;
        }
        traders.pileUp(world.whales.get(0), market, Side.Sell, dice.between(900, 1_000), false);
        for (int accounts = 0; accounts < 6; accounts++) {
            Trader first = operators.openUnlimited(market.notional(10_000));
            List<Trader> sessions = List.of(first, operators.openTrader(first.owner(), dice.oneOf(0, 100_000), false));
            for (int count = 0; count < 70; count++) {
                traders.pause(dice.oneIn(10) ? 1 : 0);
                traders.place(dice.pick(sessions), market, Side.Buy, TimeInForce.FillOrKill, market.mid + 4, 2_000);
            }
            sessions.forEach(session -> traders.closeAtOnce(session, market));
        }
        operators.setStatus(market, InstrumentStatus.Delisted);
    }

    /** Each proposal spends its meetings on single lots. A second fall shows whether the stalls were forgotten. */
    private void dustStallsLiquidation() {
        Market market = new Market(true);
        if (!listings.list(market)) {
            return;
        }
        Trader gambler = scenarios.openLeveraged(market, Side.Buy, 500_000);
        int fallBps = dice.oneOf(750, 1_000, 1_000, 1_000, 1_400);
        for (int stalls : new int[] {dice.oneOf(6, 7, 7, 8), 1}) {
            nodes.jump(market, -fallBps);
            fallBps /= 2;
            traders.pileUp(dice.pick(world.whales), market, Side.Buy, 1_000 * stalls + dice.oneOf(0, 1, 50), false);
            for (int count = stalls + dice.between(0, 2); count > 0; count--) {
                nodes.proposeLiquidation(gambler.owner(), market);
            }
        }
        operators.setStatus(market, InstrumentStatus.Delisted);
    }

    private void tooManyIcebergs() {
        Market market = new Market(false);
        if (listings.list(market)) {
            nodes.allAlive();
            nodes.activate(2, true);
            world.whales.forEach(whale -> traders.pileUp(whale, market, Side.Buy, 10_010, true));
            nodes.allAlive();
            nodes.activate(dice.between(1, 2), true);
            operators.setStatus(market, InstrumentStatus.Delisted);
        }
    }

    /** A session asks for more mass cancels before any tick has worked on the job that is queued for it or its account. */
    private void massCancelBehindJob() {
        Market market = new Market(true);
        if (!listings.list(market)) {
            return;
        }
        Trader trader = operators.openUnlimited(market.notional(10_000));
        traders.pileUp(trader, market, Side.Sell, 10_010, false);
        if (dice.oneIn(4)) {
            operators.block(trader.owner(), true);
        } else {
            traders.massCancel(trader, dice.oneOf(0, market.id));
        }
        traders.massCancel(trader, dice.oneOf(market.id, dice.pick(world.markets).id));
        traders.massCancel(trader, 0);
        scenarios.ticks(1);
        traders.massCancel(trader, market.id);
        operators.setStatus(market, InstrumentStatus.Delisted);
    }

    /** Two sessions of one account have orders on two books, and go on trading while those are cancelled. */
    private void cancelOverTenThousand() {
        List<Market> markets = List.of(new Market(true), new Market(true));
        if (!markets.stream().allMatch(listings::list)) {
            return;
        }
        Market main = markets.get(0);
        Trader first = scenarios.openLeveraged(main, Side.Buy, 500_000);
        Trader second = operators.openTrader(first.owner(), 0, dice.oneIn(2));
        traders.logIn(second.sessionId());
        traders.pileUp(second, markets.get(1), Side.Sell, 50, false);
        traders.pileUp(second, main, Side.Sell, dice.oneOf(9_950, 9_951, 10_100, 10_100, 10_100, 20_000), false);
        traders.pileUp(first, main, Side.Sell, 50, false);

        for (int count = dice.between(1, 2); count > 0; count--) {
            switch (dice.between(0, 6)) {
                case 0 -> traders.massCancel(second, dice.oneOf(0, main.id));
                case 1 -> traders.logIn(second.sessionId());
                case 2 -> operators.block(first.owner(), true);
                case 3 -> operators.disable(second.sessionId(), true);
                case 4 -> operators.changeCredential(second.sessionId());
                default -> {
                    nodes.jump(main, -1_200);
                    nodes.proposeLiquidation(first.owner(), main);
                }
            }
        }
        scenarios.ticks(dice.between(0, 1));
        operators.block(first.owner(), false);
        operators.disable(second.sessionId(), false);
        traders.logIn(second.sessionId());
        traders.pileUp(second, main, Side.Sell, 3, false);
        traders.place(dice.pick(world.whales), main, Side.Buy, TimeInForce.ImmediateOrCancel, main.mid + 3, 5);
        operators.setStatus(main, dice.oneIn(2) ? InstrumentStatus.Halted : InstrumentStatus.Open);
        scenarios.ticks(dice.between(0, 3));
        nodes.proposeLiquidation(first.owner(), main);
        markets.forEach(market -> operators.setStatus(market, InstrumentStatus.Delisted));
    }
}
