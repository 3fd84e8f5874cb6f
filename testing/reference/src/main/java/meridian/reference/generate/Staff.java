package meridian.reference.generate;

import meridian.protocol.sbe.SetAccountTierEncoder;
import meridian.protocol.sbe.SetFeeTierEncoder;
import meridian.protocol.sbe.SetRolesEncoder;

/** Operators with roles, and fee tiers. */
final class Staff {
    /** Above the clearing firms' sessions. */
    private static final int FIRST_CLERK = 4_100;

    private final Dice dice;
    private final World world;
    private final Tape tape;
    private final Operators operators;

    Staff(Dice dice, World world, Tape tape, Operators operators) {
        this.dice = dice;
        this.world = world;
        this.tape = tape;
        this.operators = operators;
    }

    /** For a while a clerk sends all that the administrator would have. */
    void delegate(Runnable traffic) {
        int clerk = FIRST_CLERK + dice.between(0, 2);
        operators.openClerk(clerk);
        setRoles(dice.between(1, 8));
        if (!setRoles(clerk)) {
            return;
        }
        tape.operator = clerk;
        for (int count = 0; count < 150; count++) {
            traffic.run();
        }
        int colleague = FIRST_CLERK + dice.between(0, 3);
        switch (dice.between(0, 9)) {
            case 0 -> operators.changeCredential(colleague);
            case 1 -> operators.disable(colleague, false);
            case 2 -> operators.openClerk(colleague);
            case 3 -> setRoles(colleague);
            default -> operators.setRetention();
        }
        tape.operator = World.OPERATOR;
    }

    void defineTier() {
        int spot = dice.oneOf(0, 2, 20, 1_000);
        int perpetual = dice.oneOf(0, 2, 20, 1_000);
        tape.request(
                World.OPERATOR,
                tape.start(new SetFeeTierEncoder())
                        .tier(anyTier())
                        .spotMakerBps(makerBps(spot))
                        .spotTakerBps(dice.spoilShort(spot))
                        .perpetualMakerBps(makerBps(perpetual))
                        .perpetualTakerBps(dice.spoilShort(perpetual))
                        .spotMakerDiscount(dice.discount(world, 5))
                        .spotTakerDiscount(dice.discount(world, 5))
                        .perpetualMakerDiscount(dice.discount(world, 5))
                        .perpetualTakerDiscount(dice.discount(world, 5)));
    }

    void assignTier() {
        tape.request(
                World.OPERATOR,
                tape.start(new SetAccountTierEncoder())
                        .accountId(dice.spoilInt(dice.favourite(world.owners).accountId))
                        .tier(anyTier()));
    }

    private boolean setRoles(int sessionId) {
        return tape.request(
                World.OPERATOR,
                tape.start(new SetRolesEncoder())
                        .sessionId(sessionId)
                        .roles(dice.oneIn(4) ? dice.between(0, 32) : 1 << dice.between(0, 4)));
    }

    private short makerBps(int takerBps) {
        return dice.spoilShort(dice.oneOf(-1_000, -3, 0, takerBps, takerBps + 1));
    }

    private short anyTier() {
        return dice.spoilShort(dice.oneOf(0, 1, 1, 2, 15, 16));
    }
}
