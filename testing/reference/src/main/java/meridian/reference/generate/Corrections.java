package meridian.reference.generate;

import java.util.ArrayList;
import java.util.List;
import meridian.protocol.sbe.BustTradeEncoder;
import meridian.protocol.sbe.ReverseDepositEncoder;
import meridian.reference.generate.World.Trade;

/** Staff who take back deposits and trades, at once or long after. */
final class Corrections {
    private final Dice dice;
    private final World world;
    private final Tape tape;
    private final Operators operators;
    private final List<Trade> trades = new ArrayList<>();

    Corrections(Dice dice, World world, Tape tape, Operators operators) {
        this.dice = dice;
        this.world = world;
        this.tape = tape;
        this.operators = operators;
    }

    /** The oldest references are left alone, since stories rely on the whales' deposits. */
    void reverse() {
        World.Owner owner = dice.pick(world.owners);
        int assetId = dice.oneOf(1, 1, 2, 3);
        long amount = dice.scaleUpTo(1L << 30);
        boolean spends = dice.oneIn(2);
        int accountId = spends && dice.oneIn(2) ? operators.openIdle() : owner.accountId;
        operators.deposit(accountId, assetId, amount);
        long reference = operators.lastReference() - (dice.oneIn(8) ? dice.between(1, 3) : 0);
        if (spends) {
            operators.withdraw(accountId, assetId, dice.scaleUpTo(amount));
            operators.deposit(0, assetId, dice.scaleUpTo(2 * amount));
        }
        for (int count = dice.oneOf(1, 1, 2); count > 0; count--) {
            tape.request(World.OPERATOR, tape.start(new ReverseDepositEncoder()).reference(dice.spoil(reference)));
        }
    }

    /** Now and then an account that has nothing stands in for a side. */
    void bust() {
        trades.add(world.lastTrade);
        Trade trade = dice.oneIn(2) ? world.lastTrade : dice.pick(trades);
        int buyer = dice.oneIn(6) ? operators.openIdle() : trade.buyer();
        int seller = dice.oneIn(12) ? operators.openIdle() : trade.seller();
        if (dice.oneIn(2)) {
            operators.deposit(0, dice.between(1, Listings.ASSETS), dice.scaleUpTo(1L << 44));
        }
        tape.request(
                World.OPERATOR,
                tape.start(new BustTradeEncoder())
                        .executionId(dice.spoil(trade.id()))
                        .instrumentId(dice.spoilShort(trade.book()))
                        .price(dice.spoil(trade.price()))
                        .quantity(dice.spoil(trade.quantity()))
                        .notional(dice.spoil(trade.notional()))
                        .buyerId(dice.spoilInt(buyer))
                        .sellerId(dice.spoilInt(seller))
                        .buyerFee(dice.spoil(trade.buyerFee()))
                        .sellerFee(dice.spoil(trade.sellerFee()))
                        .markPrice(
                                world.newestVersion() < 7 || dice.oneIn(3)
                                        ? 0
                                        : dice.spoil(trade.price() / 100 * dice.between(90, 110))));
    }
}
