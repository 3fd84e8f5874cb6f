package meridian.reference.generate;

import meridian.protocol.sbe.CancelAfterEncoder;
import meridian.protocol.sbe.MassQuoteEncoder;
import meridian.protocol.sbe.SetProtectionEncoder;
import meridian.reference.generate.World.Market;
import meridian.reference.generate.World.Trader;

/** Mass quotes, protection and timers. */
final class MarketMakers {
    private static final int MAX_ENTRIES = 20;

    private final Dice dice;
    private final World world;
    private final Tape tape;
    private final Traders traders;

    MarketMakers(Dice dice, World world, Tape tape, Traders traders) {
        this.dice = dice;
        this.world = world;
        this.tape = tape;
        this.traders = traders;
    }

    /** Sizes and gaps repeat, so that many quotes stay. */
    void quote() {
        Market market = dice.favourite(world.markets);
        int bids = dice.oneIn(10) ? dice.between(0, 20) : dice.between(0, 4);
        int asks = dice.oneIn(10) ? MAX_ENTRIES - bids : Math.min(MAX_ENTRIES - bids, dice.between(0, 4));
        MassQuoteEncoder request = tape.start(new MassQuoteEncoder())
                .deadline(traders.deadline())
                .instrumentId(dice.spoilShort(market.id))
                .bids(dice.spoilShort(bids))
                .asks(dice.spoilShort(asks));
        long ticksAway = 0;
        for (int index = 0; index < bids + asks; index++) {
            ticksAway = index == 0 || index == bids ? dice.between(-1, 4) : ticksAway + dice.oneOf(1, 1, 1, 2);
            long quantity = dice.oneIn(4) ? traders.quantity(market) : market.lot * Math.max(1, market.usualLots / 8);
            request.entries(2 * index, dice.spoil(market.mid + market.tick * (index < bids ? -ticksAway : ticksAway)))
                    .entries(2 * index + 1, dice.spoil(quantity));
        }
        if (bids + asks < MAX_ENTRIES && dice.spoils()) {
            request.entries(2 * MAX_ENTRIES - 1, -1);
        }
        tape.leaveOff(dice.oneIn(4) ? 0 : 2 * Long.BYTES * (MAX_ENTRIES - bids - asks));
        tape.request(anyMaker().sessionId(), request);
    }

    /** Ten lots on each side, a tick apart. */
    void quoteInFull(Trader trader, Market market) {
        MassQuoteEncoder request = tape.start(new MassQuoteEncoder())
                .instrumentId((short) market.id)
                .bids((short) 10)
                .asks((short) 10);
        for (int index = 0; index < MAX_ENTRIES; index++) {
            request.entries(2 * index, market.mid + market.tick * (index < 10 ? -1 - index : index - 9))
                    .entries(2 * index + 1, market.lot);
        }
        tape.request(trader.sessionId(), request);
    }

    void protect() {
        Market market = dice.favourite(world.markets);
        boolean on = !dice.oneIn(5);
        tape.request(
                anyMaker().sessionId(),
                tape.start(new SetProtectionEncoder())
                        .windowMillis(dice.spoilInt(on ? dice.oneOf(1, 5, 100, 3_000, 60_000, 60_001) : 0))
                        .maxFills(dice.spoilInt(on ? dice.oneOf(0, 0, 1, 2, 5, 20) : 0))
                        .maxNotional(dice.spoil(on && dice.oneIn(2) ? market.notional(traders.quantity(market)) : 0))
                        .assetId(dice.spoilShort(market.quoteAssetId)));
    }

    void protect(Trader trader, int maxFills) {
        tape.request(
                trader.sessionId(),
                tape.start(new SetProtectionEncoder()).windowMillis(1_000).maxFills(maxFills));
    }

    void setTimer() {
        setTimer(dice.pick(world.traders), dice.oneOf(0, 0, 499, 500, 500, 501, 2_000, 600_000, 600_001));
    }

    void setTimer(Trader trader, int millis) {
        tape.request(trader.sessionId(), tape.start(new CancelAfterEncoder()).millis(dice.spoilInt(millis)));
    }

    private Trader anyMaker() {
        return dice.oneIn(4) ? dice.pick(world.traders) : dice.favourite(world.traders);
    }
}
