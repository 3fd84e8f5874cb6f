package meridian.reference.generate;

import java.util.ArrayList;
import java.util.List;
import meridian.protocol.RecordKind;
import meridian.protocol.sbe.Flag;
import meridian.protocol.sbe.InstrumentStatus;
import meridian.protocol.sbe.LiquidateEncoder;
import meridian.protocol.sbe.Side;
import meridian.protocol.sbe.TimeInForce;
import meridian.reference.generate.World.Market;
import meridian.reference.generate.World.Trader;

/** Stories of a crash under overload, in which many accounts fail on one book and the proposals come late and twice. */
final class Overloads {
    private static final int NAMES = LiquidateEncoder.counterpartiesLength();
    private static final int PROPOSALS_THAT_FILL_THE_LINES = 32_768 / NAMES;

    private final Dice dice;
    private final World world;
    private final Tape tape;
    private final Listings listings;
    private final Operators operators;
    private final Traders traders;
    private final Nodes nodes;

    Overloads(Dice dice, World world, Tape tape, Listings listings, Operators operators, Traders traders, Nodes nodes) {
        this.dice = dice;
        this.world = world;
        this.tape = tape;
        this.listings = listings;
        this.operators = operators;
        this.traders = traders;
        this.nodes = nodes;
    }

    /** Two risk replicas, each with a line of its own, go on naming holders in proposals that are already out of date. */
    void squeeze() {
        Market market = new Market(true);
        if (!listings.list(market)) {
            return;
        }
        Side losing = dice.side();
        List<Trader> holders = new ArrayList<>();
        List<Trader> gamblers = new ArrayList<>();
        boolean manyOrders = dice.oneIn(3);
        for (int count = dice.between(15, 40); count > 0; count--) {
            gamblers.add(openAgainstNewHolders(market, losing, holders, manyOrders && gamblers.isEmpty()));
        }
        nodes.jump(market, dice.oneOf(900, 1_100, 2_500) * (losing == Side.Buy ? -1 : 1));
        long firstLine = tape.sequence;
        int late = dice.oneIn(3) ? dice.between(0, 100) : PROPOSALS_THAT_FILL_THE_LINES + dice.between(-20, 60);
        for (int count = 0; count < late; count++) {
            propose(dice.pick(gamblers), -1, market, holders, firstLine + dice.between(0, 1));
        }
        boolean nearlyFull = dice.oneIn(3);
        if (nearlyFull) {
            operators.setCapacity(world.openOrders + dice.between(0, 3));
        }
        for (Trader gambler : gamblers) {
            if (dice.oneIn(4)) {
                traders.provide(dice.pick(holders), market, losing, 100);
            }
            long liquidations = gambler.owner().liquidations;
            for (int copies = dice.between(1, 3); copies > 0; copies--) {
                propose(gambler, liquidations, market, holders, firstLine + dice.between(0, 1));
            }
        }
        if (nearlyFull) {
            operators.setCapacity(2_000_000);
        }
        operators.setStatus(market, InstrumentStatus.Delisted);
    }

    /** One position is so large, and its holders have so many orders, that no record can take them all. */
    void tooManyForOneRecord() {
        Market market = new Market(true);
        if (!listings.list(market)) {
            return;
        }
        List<Trader> holders = new ArrayList<>();
        Trader gambler = openAgainstNewHolders(market, Side.Buy, holders, true);
        nodes.jump(market, -2_500);
        for (int count = 0; count < 2; count++) {
            LiquidateEncoder largestHolders = proposal(gambler, gambler.owner().liquidations, market);
            tape.send(RecordKind.SERVICE, 1, largestHolders.counterparties(0, -1));
        }
        operators.setStatus(market, InstrumentStatus.Delisted);
    }

    /** While the risk replicas are behind, more accounts fail than one roll call examines, or has the time for. */
    void crashWithoutRisk() {
        Market market = new Market(true);
        if (!listings.list(market)) {
            return;
        }
        Trader holder = operators.openUnlimited(market.notional(1_000_000));
        nodes.riskAlive();
        nodes.jump(market, 0);
        traders.place(holder, market, Side.Sell, TimeInForce.GoodTillCancel, market.mid, 100_000);
        for (int count = dice.oneOf(400, 1_050); count > 0; count--) {
            Trader gambler = operators.openUnlimited(market.notional(10, dice.between(1_050, 1_400)));
            traders.place(gambler, market, Side.Buy, TimeInForce.ImmediateOrCancel, market.mid, 10);
        }
        nodes.silenceRisk();
        nodes.jump(market, -dice.oneOf(1_200, 2_500));
        for (int count = 0; count < 10; count++) {
            traders.pause(dice.oneOf(0, 0, 10, 125));
            if (dice.oneIn(4)) {
                tape.sendEmpty(RecordKind.TICK, 0);
            } else {
                tape.send(
                        RecordKind.SERVICE,
                        1,
                        tape.start(new LiquidateEncoder()).accountId(-1));
            }
        }
        nodes.riskAlive();
        operators.setStatus(market, InstrumentStatus.Delisted);
    }

    /** An account fails while its order on another book is held there by a long uncrossing. */
    void crashBesideAFrozenBook() {
        Market market = new Market(true);
        Market called = new Market(true);
        if (!listings.list(market) || !listings.list(called)) {
            return;
        }
        List<Trader> holders = new ArrayList<>();
        Trader gambler = openAgainstNewHolders(market, Side.Buy, holders, false);
        nodes.jump(called, 0);
        if (operators.startAuction(List.of(called), 1_000)) {
            traders.place(gambler, called, Side.Buy, TimeInForce.GoodTillCancel, called.mid / 2, 1);
            traders.pileUp(operators.openUnlimited(called.notional(10_000)), called, Side.Sell, 1_500, false);
            Trader buyer = operators.openUnlimited(called.notional(10_000));
            traders.place(buyer, called, Side.Buy, TimeInForce.GoodTillCancel, called.mid + 3, 1_500);
            traders.pause(1_000);
            tape.sendEmpty(RecordKind.TICK, 0);
        }
        for (int count = 0; count < 10; count++) {
            nodes.jump(market, -dice.oneOf(100, 300));
            propose(gambler, gambler.owner().liquidations, market, holders, 0);
        }
        operators.setStatus(market, InstrumentStatus.Delisted);
        operators.setStatus(called, InstrumentStatus.Delisted);
    }

    private Trader openAgainstNewHolders(Market market, Side side, List<Trader> holders, boolean manyOrders) {
        List<Trader> others = new ArrayList<>();
        long total = 0;
        nodes.jump(market, 0);
        for (int count = manyOrders ? dice.between(10, 14) : dice.between(1, 2); count > 0; count--) {
            long quantity = 100L * dice.between(1, 4);
            Trader holder = operators.openUnlimited(market.notional(quantity, dice.oneOf(1_500, 10_000)));
            traders.place(holder, market, Traders.opposite(side), TimeInForce.GoodTillCancel, market.mid, quantity);
            others.add(holder);
            total += quantity;
        }
        Trader gambler = operators.openUnlimited(market.notional(total, dice.between(1_050, 1_300)));
        traders.place(gambler, market, side, TimeInForce.ImmediateOrCancel, market.mid, total);
        for (Trader holder : others) {
            for (int count = manyOrders ? dice.between(97, 100) : dice.oneOf(0, 0, 2); count > 0; count--) {
                closeOutOfReach(holder, market, side);
            }
        }
        holders.addAll(others);
        return gambler;
    }

    /** No liquidation meets this order on the book, so deleveraging has to cancel it. */
    private void closeOutOfReach(Trader holder, Market market, Side side) {
        tape.request(
                holder.sessionId(),
                traders.order(market, side, TimeInForce.GoodTillCancel)
                        .reduceOnly(Flag.Yes)
                        .price(side == Side.Buy ? market.mid / 2 : market.mid * 2)
                        .quantity(1));
    }

    /** A holder's place is much the same in every proposal, but they are not named in that order. */
    private void propose(Trader gambler, long liquidations, Market market, List<Trader> holders, long line) {
        LiquidateEncoder proposal = proposal(gambler, liquidations, market).line(line);
        int names = liquidations < 0 ? NAMES : dice.oneOf(0, 1, 3, NAMES);
        for (int index = 0; index < names; index++) {
            int rank = dice.between(0, holders.size() - 1);
            proposal.counterparties(index, holders.get(rank).owner().accountId)
                    .places(index, rank + dice.between(0, 200));
        }
        if (names < NAMES && dice.oneIn(4)) {
            proposal.counterparties(names, -1);
        }
        tape.send(RecordKind.SERVICE, 1 + (int) (line % 2), proposal.joining(-1));
    }

    private LiquidateEncoder proposal(Trader gambler, long liquidations, Market market) {
        return tape.start(new LiquidateEncoder())
                .accountId(gambler.owner().accountId)
                .instrumentId((short) market.id)
                .liquidationCount(liquidations);
    }
}
