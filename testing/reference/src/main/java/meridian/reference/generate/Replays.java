package meridian.reference.generate;

import meridian.protocol.sbe.FixRequestEncoder;
import meridian.protocol.sbe.MassCancelEncoder;
import meridian.protocol.sbe.OnceEncoder;
import meridian.protocol.sbe.ShedEncoder;
import meridian.reference.generate.World.Trader;
import org.agrona.sbe.MessageEncoderFlyweight;

/** Requests that are to act once, of which some repeat a nonce and some come late. */
final class Replays {
    private final Dice dice;
    private final World world;
    private final Tape tape;
    private final ExtendedOrders orders;
    private final Nodes nodes;
    private long made;

    Replays(Dice dice, World world, Tape tape, ExtendedOrders orders, Nodes nodes) {
        this.dice = dice;
        this.world = world;
        this.tape = tape;
        this.orders = orders;
        this.nodes = nodes;
    }

    void any() {
        Trader trader = dice.favourite(world.traders);
        MessageEncoderFlyweight cargo = switch (dice.between(0, 19)) {
            case 0 -> tape.start(new OnceEncoder());
            case 1 -> tape.start(new FixRequestEncoder());
            case 2 -> tape.start(new ShedEncoder());
            case 3 -> tape.start(new MassCancelEncoder()).instrumentId((short) dice.pick(world.markets).id);
            default -> orders.compose(trader, dice.favourite(world.markets));
        };
        send(trader, tape.carry(cargo, new OnceEncoder()));
    }

    /** A tiny heap remembers few. */
    void outnumberTheQueue() {
        nodes.announceHeap(dice.between(1, 4));
        for (int count = 0; count < 600; count++) {
            send(dice.favourite(world.traders), tape.start(new OnceEncoder()));
        }
        nodes.announceHeap(4_096);
    }

    private void send(Trader trader, OnceEncoder once) {
        long nonce = dice.oneIn(3) ? made + 1 - dice.scaleUpTo(made + 1) : ++made;
        tape.request(trader.sessionId(), once.nonce(dice.spoil(nonce)).madeAt(nonce / 2));
    }
}
