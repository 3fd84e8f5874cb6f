package meridian.reference.generate;

import java.util.List;
import java.util.function.Consumer;
import meridian.protocol.RecordKind;
import meridian.protocol.sbe.Attachment;
import meridian.protocol.sbe.BustTradeEncoder;
import meridian.protocol.sbe.ExtendedOrderEncoder;
import meridian.protocol.sbe.Flag;
import meridian.protocol.sbe.InstrumentStatus;
import meridian.protocol.sbe.MarginMode;
import meridian.protocol.sbe.OrderType;
import meridian.protocol.sbe.ReverseDepositEncoder;
import meridian.protocol.sbe.SetLeverageEncoder;
import meridian.protocol.sbe.Side;
import meridian.protocol.sbe.TimeInForce;
import meridian.protocol.sbe.TriggerKind;
import meridian.reference.generate.World.Market;
import meridian.reference.generate.World.Trade;
import meridian.reference.generate.World.Trader;

/** Stories of cluster version 7, each on a book of its own: stop-losses that meet obstacles, and corrections that must not make money. */
final class Safeguards {
    private final Dice dice;
    private final World world;
    private final Tape tape;
    private final Listings listings;
    private final Operators operators;
    private final Traders traders;
    private final Nodes nodes;

    Safeguards(
            Dice dice, World world, Tape tape, Listings listings, Operators operators, Traders traders, Nodes nodes) {
        this.dice = dice;
        this.world = world;
        this.tape = tape;
        this.listings = listings;
        this.operators = operators;
        this.traders = traders;
        this.nodes = nodes;
    }

    /** The position is larger than one turn can close, and the book's status may change between the turns. */
    void stopMeetsDust() {
        onItsOwnBook(market -> {
            Trader owner = operators.openUnlimited(market.notional(2_500, dice.oneOf(2_000, 10_000)));
            open(owner, market, 2_500);
            for (int count = dice.between(1, 3); count > 0; count--) {
                stopLoss(owner, market, dice.oneOf(2_500, 1_500, (int) market.maxQuantity));
            }
            traders.pileUp(
                    operators.openUnlimited(market.notional(10_000)),
                    market,
                    Side.Buy,
                    dice.oneOf(1_001, 2_300),
                    false);
            nodes.jump(market, -20);
            if (dice.oneIn(3)) {
                operators.setStatus(market, InstrumentStatus.Halted);
                tape.sendEmpty(RecordKind.TICK, 0);
                operators.setStatus(market, dice.oneIn(2) ? InstrumentStatus.Open : InstrumentStatus.Delisted);
            }
        });
    }

    /** Another order has used up the margin that the stop needs to reach the best bid. */
    void stopLacksRoom() {
        onItsOwnBook(market -> {
            Trader owner = operators.openUnlimited(market.notional(100, dice.between(2_100, 2_600)));
            open(owner, market, 100);
            stopLoss(owner, market, dice.oneOf(100, (int) market.maxQuantity));
            traders.place(
                    owner, market, Side.Buy, TimeInForce.GoodTillCancel, market.mid * 9 / 10, dice.between(50, 130));
            Trader bidder = operators.openUnlimited(market.notional(1_000));
            nodes.jump(market, 0);
            traders.place(
                    bidder, market, Side.Buy, TimeInForce.GoodTillCancel, market.mid * dice.between(88, 97) / 100, 100);
            nodes.jump(market, -dice.oneOf(20, 100));
        });
    }

    /** The venue pays for one side of a trade, and then takes back the trade that had cost it the money. */
    void bustBothWays() {
        onItsOwnBook(market -> {
            Trader loser = operators.openUnlimited(market.notional(100, dice.between(1_100, 2_500)));
            Trader winner = operators.openUnlimited(market.notional(100, 3_000));
            operators.deposit(0, 1, market.notional(100));
            Trade first = trade(winner, loser, market, market.mid);
            nodes.jump(market, dice.oneOf(500, 900));
            Trade second = trade(loser, winner, market, market.mid);
            operators.withdraw(winner.owner().accountId, 1, market.notional(100, dice.between(2_500, 3_500)));
            List<Trade> trades = dice.oneIn(2) ? List.of(first, second) : List.of(second, first);
            for (Trade trade : trades) {
                nodes.jump(market, dice.oneOf(0, -900, 900));
                bust(trade);
            }
        });
    }

    /** A deposit is reversed after a low leverage has taken it into an isolated pool. */
    void reverseWhatIsIsolated() {
        onItsOwnBook(market -> {
            Trader owner = operators.openUnlimited(market.notional(100, 500));
            operators.deposit(owner.owner().accountId, 1, market.notional(100));
            long reference = operators.lastReference();
            tape.request(
                    owner.sessionId(),
                    tape.start(new SetLeverageEncoder())
                            .instrumentId((short) market.id)
                            .marginMode(MarginMode.Isolated)
                            .leverage(dice.oneOf(100, 200)));
            open(owner, market, 100);
            operators.deposit(0, 1, market.notional(100));
            nodes.jump(market, dice.oneOf(0, -300, 300));
            tape.request(World.OPERATOR, tape.start(new ReverseDepositEncoder()).reference(reference));
        });
    }

    private void onItsOwnBook(Consumer<Market> story) {
        Market market = new Market(true);
        if (listings.list(market)) {
            nodes.riskAlive();
            nodes.jump(market, 0);
            story.accept(market);
            for (int count = 0; count < 3; count++) {
                tape.sendEmpty(RecordKind.TICK, 0);
            }
            operators.setStatus(market, InstrumentStatus.Delisted);
        }
    }

    private void open(Trader owner, Market market, long quantity) {
        Trader other = operators.openUnlimited(market.notional(quantity));
        traders.place(other, market, Side.Sell, TimeInForce.GoodTillCancel, market.mid, quantity);
        traders.place(owner, market, Side.Buy, TimeInForce.ImmediateOrCancel, market.mid, quantity);
    }

    private Trade trade(Trader buyer, Trader seller, Market market, long price) {
        traders.place(seller, market, Side.Sell, TimeInForce.GoodTillCancel, price, 100);
        traders.place(buyer, market, Side.Buy, TimeInForce.ImmediateOrCancel, price, 100);
        return world.lastTrade;
    }

    private void stopLoss(Trader owner, Market market, long quantity) {
        boolean hasLimit = dice.oneIn(3);
        traders.order(market, Side.Sell, hasLimit ? TimeInForce.GoodTillCancel : TimeInForce.ImmediateOrCancel)
                .orderType(hasLimit ? OrderType.Limit : OrderType.Market)
                .price(hasLimit ? market.mid * dice.oneOf(50, 92) / 100 : 0)
                .reduceOnly(Flag.Yes)
                .quantity(quantity);
        tape.request(
                owner.sessionId(),
                tape.extend(new ExtendedOrderEncoder())
                        .triggerKind(TriggerKind.Stop)
                        .triggerPrice(market.mid - 10)
                        .attachTo(dice.oneIn(2) ? Attachment.Position : Attachment.None));
    }

    private void bust(Trade trade) {
        tape.request(
                World.OPERATOR,
                tape.start(new BustTradeEncoder())
                        .executionId(trade.id())
                        .instrumentId((short) trade.book())
                        .price(trade.price())
                        .quantity(trade.quantity())
                        .notional(trade.notional())
                        .buyerId(trade.buyer())
                        .sellerId(trade.seller())
                        .buyerFee(trade.buyerFee())
                        .sellerFee(trade.sellerFee()));
    }
}
