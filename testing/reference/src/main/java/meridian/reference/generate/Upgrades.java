package meridian.reference.generate;

import meridian.protocol.RecordKind;
import meridian.protocol.sbe.FinaliseVersionEncoder;
import meridian.protocol.sbe.PrepareRollbackEncoder;
import meridian.protocol.sbe.ProceedEncoder;
import meridian.protocol.sbe.SetVersionEncoder;

/** Activating the newest cluster version, rolling it back with orders open, and making it final. */
final class Upgrades {
    private final Dice dice;
    private final World world;
    private final Tape tape;
    private final Nodes nodes;

    Upgrades(Dice dice, World world, Tape tape, Nodes nodes) {
        this.dice = dice;
        this.world = world;
        this.tape = tape;
        this.nodes = nodes;
    }

    /** Mostly the venue is left on the newest. */
    void act(Runnable traffic) {
        if (world.version < world.newestVersion()) {
            nodes.allAlive();
            setVersion(world.newestVersion());
        } else if (world.version > 4 && dice.oneIn(8)) {
            setVersion(world.version - 1);
        } else if (dice.oneIn(8)) {
            rollBack(traffic);
        }
    }

    void proceed() {
        tape.send(RecordKind.SERVICE, dice.spoilInt(dice.between(1, 3)), tape.start(new ProceedEncoder()));
    }

    /** Now and then the operator thinks better of it half way. */
    void rollBack(Runnable traffic) {
        if (dice.oneIn(3) && setVersion(3)) {
            return;
        }
        if (!tape.request(World.OPERATOR, tape.start(new PrepareRollbackEncoder()))) {
            world.versionIsFinal |= world.version == 4 && !setVersion(3);
            return;
        }
        for (int count = dice.oneOf(1, 30, 30); count > 0; count--) {
            for (int action = dice.between(0, 30); action > 0; action--) {
                traffic.run();
            }
            if (setVersion(3)) {
                return;
            }
            tape.sendEmpty(RecordKind.TICK, 0);
        }
        if (dice.oneIn(10)) {
            tape.request(
                    World.OPERATOR, tape.start(new FinaliseVersionEncoder()).clusterVersion(4));
        }
        setVersion(4);
    }

    private boolean setVersion(int version) {
        return tape.request(World.OPERATOR, tape.start(new SetVersionEncoder()).clusterVersion(version));
    }
}
