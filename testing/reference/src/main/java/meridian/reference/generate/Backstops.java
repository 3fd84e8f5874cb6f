package meridian.reference.generate;

import meridian.protocol.sbe.SetBackstopEncoder;
import meridian.protocol.sbe.SetFundCapEncoder;
import meridian.reference.generate.World.Owner;

/** An operator who enrols firms and sets the fund's cap. Any liquidation may then be a takeover. */
final class Backstops {
    private final Dice dice;
    private final World world;
    private final Tape tape;
    private final Operators operators;
    private int fundsAccountId;

    Backstops(Dice dice, World world, Tape tape, Operators operators) {
        this.dice = dice;
        this.world = world;
        this.tape = tape;
        this.operators = operators;
    }

    /** Whales are left out, since stories rely on them. Mostly it ends an enrolment, or nobody would be deleveraged. */
    void enrol() {
        enrol(dice.pick(world.owners), dice.oneIn(6) ? dice.scaleUpTo(1_000_000_000_000_000L) : 0);
    }

    void enrolTooMany() {
        world.owners.forEach(owner -> enrol(owner, 1_000));
        world.owners.forEach(owner -> enrol(owner, 0));
    }

    private void enrol(Owner owner, long maxNotional) {
        if (world.whales.stream().noneMatch(whale -> whale.owner() == owner)) {
            tape.request(
                    World.OPERATOR,
                    tape.start(new SetBackstopEncoder())
                            .accountId(dice.spoilInt(owner.accountId))
                            .maxNotional(dice.spoil(maxNotional)));
        }
    }

    void setCap() {
        if (fundsAccountId == 0 || dice.oneIn(100)) {
            fundsAccountId = operators.openIdle();
        }
        tape.request(
                World.OPERATOR,
                tape.start(new SetFundCapEncoder())
                        .accountId(dice.spoilInt(dice.oneIn(10) ? dice.pick(world.owners).accountId : fundsAccountId))
                        .fundCap(dice.spoil(dice.oneIn(2) ? 0 : dice.scaleUpTo(1_000_000_000_000L))));
        operators.withdraw(fundsAccountId, 1, 1);
    }
}
