package meridian.reference.generate;

import meridian.protocol.RecordKind;
import meridian.protocol.sbe.ExtendedOrderEncoder;
import meridian.protocol.sbe.FinaliseVersionEncoder;
import meridian.protocol.sbe.OnceEncoder;
import meridian.protocol.sbe.ShedTaggedEncoder;
import meridian.reference.generate.World.Trader;
import org.agrona.sbe.MessageEncoderFlyweight;

/** Copies of tagged orders under cluster version 6, of any age, while the venue's memory of tags is large and while it is tiny. */
final class Copies {
    private final Dice dice;
    private final World world;
    private final Tape tape;
    private final Nodes nodes;
    private final ExtendedOrders orders;
    private final FixEngines engines;

    Copies(Dice dice, World world, Tape tape, Nodes nodes, ExtendedOrders orders, FixEngines engines) {
        this.dice = dice;
        this.world = world;
        this.tape = tape;
        this.nodes = nodes;
        this.orders = orders;
        this.engines = engines;
    }

    void any() {
        send(dice.favourite(world.traders));
    }

    void overflowTheMemory() {
        nodes.announceHeap(dice.oneOf(1, 1, 2, 4, 33));
        boolean evenly = dice.oneIn(2);
        for (int count = 0; count < 1_500; count++) {
            tape.nowNanos += dice.between(0, 1) * Tape.MILLISECOND;
            if (dice.oneIn(200)) {
                tape.sendEmpty(RecordKind.TICK, 0);
            } else if (dice.oneIn(4) && world.uses(Feature.FIX)) {
                engines.act();
            } else {
                send(evenly ? world.traders.get(count % world.traders.size()) : dice.favourite(world.traders));
            }
        }
        nodes.announceHeap(4_096);
    }

    /** Orders are renamed on both sides of that record. */
    void finaliseAmidFixOrders() {
        engines.renameAround(() -> tape.request(
                World.OPERATOR, tape.start(new FinaliseVersionEncoder()).clusterVersion(6)));
    }

    private void send(Trader trader) {
        byte[] tag = dice.oneIn(3) ? orders.earlierTag() : orders.newTag();
        MessageEncoderFlyweight request;
        if (dice.oneIn(8)) {
            request = tape.start(new ShedTaggedEncoder()).putTag(tag, 0);
        } else {
            ExtendedOrderEncoder order = orders.compose(trader, dice.favourite(world.markets));
            request = order.putTag(tag, 0);
        }
        if (dice.oneIn(3)) {
            long ageMillis = dice.oneIn(2) ? dice.between(-2, 2) : dice.scaleUpTo(100_000);
            request = tape.carry(request, new OnceEncoder())
                    .nonce(-tape.sequence / 2)
                    .madeAt(dice.spoil(tape.nowNanos / Tape.MILLISECOND - ageMillis));
        }
        tape.request(trader.sessionId(), request);
    }
}
