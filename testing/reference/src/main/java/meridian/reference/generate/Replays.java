package meridian.reference.generate;

import meridian.protocol.sbe.Attachment;
import meridian.protocol.sbe.CancelAccountOrderEncoder;
import meridian.protocol.sbe.ExtendedOrderEncoder;
import meridian.protocol.sbe.FixRequestEncoder;
import meridian.protocol.sbe.MassCancelEncoder;
import meridian.protocol.sbe.OnceEncoder;
import meridian.protocol.sbe.ReplaceAccountOrderEncoder;
import meridian.protocol.sbe.SetLeverageEncoder;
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

    /** Few terms, so that they meet again, made in any order. */
    void withTerms() {
        Trader trader = dice.favourite(world.traders);
        short instrumentId = (short) dice.favourite(world.markets).id;
        MessageEncoderFlyweight cargo = switch (dice.between(0, 3)) {
            case 0 -> tape.start(new CancelAccountOrderEncoder()).instrumentId(instrumentId);
            case 1 ->
                tape.start(new SetLeverageEncoder()).instrumentId(instrumentId).leverage(dice.oneOf(99, 500));
            case 2 ->
                tape.start(new ReplaceAccountOrderEncoder())
                        .instrumentId(instrumentId)
                        .deadline(dice.between(0, 1));
            default ->
                tape.start(new ExtendedOrderEncoder())
                        .instrumentId(instrumentId)
                        .deadline(dice.between(0, 1))
                        .attachTo(dice.oneIn(4) ? Attachment.Order : Attachment.Position);
        };
        made++;
        tape.request(
                trader.sessionId(),
                tape.carry(cargo, new OnceEncoder()).nonce(made).madeAt(made / 2 + dice.between(-20, 20)));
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
