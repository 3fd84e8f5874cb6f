package meridian.reference.generate;

import meridian.protocol.sbe.MarginMode;
import meridian.protocol.sbe.SetLeverageEncoder;
import meridian.protocol.sbe.SetPositionLimitEncoder;
import meridian.reference.generate.World.Market;
import meridian.reference.generate.World.Trader;

/** Traders who choose a leverage or a margin mode. All else that they do then goes through their pools. */
final class LeverageChoices {
    private final Dice dice;
    private final World world;
    private final Tape tape;

    LeverageChoices(Dice dice, World world, Tape tape) {
        this.dice = dice;
        this.world = world;
        this.tape = tape;
    }

    void any() {
        Trader trader = dice.pick(world.traders);
        Market market = dice.pick(world.markets);
        boolean forAll = dice.oneIn(8);
        MarginMode mode = MarginMode.get((short) dice.oneOf(0, 0, 1, 2, 2));
        int leverage = forAll || dice.oneIn(4) ? 0 : dice.oneOf(99, 100, 333, 500, 1_000, 1_000, 2_000, 5_000, 10_000);
        tape.request(
                trader.sessionId(),
                tape.start(new SetLeverageEncoder())
                        .instrumentId(dice.spoilShort(forAll ? 0 : market.id))
                        .leverage(dice.spoilInt(leverage))
                        .marginMode(dice.spoils() ? MarginMode.NULL_VAL : mode));
    }

    /** Whales have none, since stories rely on them. */
    void limitPosition() {
        World.Owner owner = dice.pick(world.owners);
        Market market = dice.pick(world.markets);
        if (world.whales.stream().noneMatch(whale -> whale.owner() == owner)) {
            tape.request(
                    World.OPERATOR,
                    tape.start(new SetPositionLimitEncoder())
                            .accountId(dice.spoilInt(owner.accountId))
                            .instrumentId(dice.spoilShort(market.id))
                            .maxQuantity(dice.spoil(
                                    dice.oneIn(2) ? -1 : market.lot * market.usualLots * dice.oneOf(0, 1, 3, 10))));
        }
    }

    /** For a newcomer, which has nothing open yet. */
    static void isolateAll(Tape tape, Trader trader) {
        tape.request(trader.sessionId(), tape.start(new SetLeverageEncoder()).marginMode(MarginMode.Isolated));
    }
}
