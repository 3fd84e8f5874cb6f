package meridian.reference.generate;

import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import meridian.protocol.sbe.CancelOrderEncoder;
import meridian.protocol.sbe.ExtendedOrderEncoder;
import meridian.protocol.sbe.FixRequestEncoder;
import meridian.protocol.sbe.FixRequestKind;
import meridian.protocol.sbe.MassCancelEncoder;
import meridian.protocol.sbe.NewOrderDecoder;
import meridian.protocol.sbe.ReplaceStopEncoder;
import meridian.protocol.sbe.SetLeverageEncoder;
import meridian.protocol.sbe.ShedEncoder;
import meridian.protocol.sbe.Side;
import meridian.protocol.sbe.TimeInForce;
import meridian.reference.check.Messages;
import meridian.reference.generate.World.Market;
import meridian.reference.generate.World.Quote;
import meridian.reference.generate.World.Trader;

/** A few traders' FIX engines. Their sessions go on sending other requests too. */
final class FixEngines {
    private final Dice dice;
    private final World world;
    private final Tape tape;
    private final ClearingFirms clearingFirms;
    private final ExtendedOrders extendedOrders;
    private final Map<Integer, List<Sent>> sentBySession = new HashMap<>();

    @SuppressWarnings("ArrayRecordComponent") // They are never compared.
    private record Sent(byte[] tag, Side side, Quote terms) {}

    FixEngines(Dice dice, World world, Tape tape, ClearingFirms clearingFirms, ExtendedOrders extendedOrders) {
        this.dice = dice;
        this.world = world;
        this.tape = tape;
        this.clearingFirms = clearingFirms;
        this.extendedOrders = extendedOrders;
    }

    void act() {
        Trader trader = dice.favourite(world.traders);
        List<Sent> sent = sentBySession.computeIfAbsent(trader.sessionId(), first -> new ArrayList<>());
        if (dice.oneIn(world.clearingLogons.containsKey(trader.sessionId()) ? 60 : 8)) {
            clearingFirms.connect(trader.sessionId());
        } else if (dice.oneIn(60)) {
            send(
                    trader,
                    tape.carry(tape.start(new MassCancelEncoder()).instrumentId((short) dice.pick(world.markets).id)),
                    FixRequestKind.MassCancel,
                    extendedOrders.newTag());
        } else if (world.newestVersion() >= 6 && dice.oneIn(30)) {
            send(
                    trader,
                    tape.carry(tape.start(new SetLeverageEncoder())
                            .instrumentId((short) dice.pick(world.markets).id)
                            .leverage(dice.oneOf(99, 500, 1_000))),
                    FixRequestKind.Leverage,
                    extendedOrders.newTag());
        } else if (sent.isEmpty() || dice.oneIn(2)) {
            newOrder(trader, sent);
        } else {
            referTo(dice.oneIn(30) ? dice.pick(trader.owner().sessions) : trader, sent);
        }
    }

    /** Renames a few new orders before the event, and again after it. */
    void renameAround(Runnable event) {
        Trader trader = dice.pick(world.whales);
        clearingFirms.connect(trader.sessionId());
        List<Sent> sent = sentBySession.computeIfAbsent(trader.sessionId(), first -> new ArrayList<>());
        List<Sent> orders = new ArrayList<>();
        for (Market market : world.markets) {
            byte[] tag = extendedOrders.newTag();
            long price = market.mid - 3 * market.tick;
            ExtendedOrderEncoder order = extendedOrders
                    .oneLot(market, Side.Buy, TimeInForce.GoodTillCancel, price)
                    .putTag(tag, 0);
            if (send(trader, tape.carry(order), FixRequestKind.NewOrder, tag)) {
                orders.add(rename(trader, new Sent(tag, Side.Buy, new Quote(0, market, price, market.lot))));
            }
        }
        event.run();
        orders.forEach(order -> sent.add(rename(trader, order)));
    }

    private Sent rename(Trader trader, Sent old) {
        FixRequestEncoder request = tape.carry(tape.start(new ReplaceStopEncoder())
                        .price(old.terms().price())
                        .quantity(old.terms().quantity()))
                .putOrigClOrdId(old.tag(), 0)
                .instrumentId((short) old.terms().market().id)
                .code((byte) '1');
        byte[] tag = extendedOrders.newTag();
        return send(trader, request, FixRequestKind.Replace, tag) ? new Sent(tag, old.side(), old.terms()) : old;
    }

    private void newOrder(Trader trader, List<Sent> sent) {
        Market market = dice.favourite(world.markets);
        byte[] tag = anyTag(sent);
        ExtendedOrderEncoder cargo = extendedOrders.compose(trader, market).putTag(tag, 0);
        NewOrderDecoder order = Messages.read(new NewOrderDecoder(), cargo.buffer());
        Sent next = new Sent(tag, order.side(), new Quote(dice.between(0, 1), market, order.price(), order.quantity()));
        if (send(trader, tape.carry(cargo), FixRequestKind.NewOrder, tag)) {
            sent.add(next);
        }
    }

    private void referTo(Trader trader, List<Sent> sent) {
        Sent old = recent(sent);
        FixRequestKind kind = dice.pick(
                List.of(FixRequestKind.Cancel, FixRequestKind.Replace, FixRequestKind.Replace, FixRequestKind.Status));
        FixRequestEncoder request = switch (kind) {
            case Cancel -> tape.carry(tape.start(new CancelOrderEncoder()));
            case Replace -> tape.carry(dice.oneIn(40) ? tape.start(new ShedEncoder()) : replacing(old));
            default -> tape.start(new FixRequestEncoder());
        };
        request.putOrigClOrdId(old.tag(), 0)
                .instrumentId(dice.spoilShort(old.terms().market().id))
                .code((byte) dice.spoil('0' + old.side().value()))
                .displayQuantity(dice.oneIn(20) ? old.terms().market().lot : 0)
                .expiresAt(dice.spoil(dice.oneOf(0, 0, -1)))
                .postOnly(dice.flag(dice.oneIn(12)))
                .reduceOnly(dice.flag(dice.oneIn(12)));
        byte[] tag = anyTag(sent);
        if (send(trader, request, kind, tag) && kind == FixRequestKind.Replace) {
            sent.add(new Sent(tag, old.side(), old.terms()));
        }
    }

    private ReplaceStopEncoder replacing(Sent old) {
        ReplaceStopEncoder cargo = extendedOrders.replacing(old.terms());
        if (world.newestVersion() < 5) {
            return cargo;
        }
        long ruledOut = dice.oneIn(4) ? 1 : 0;
        while (dice.oneIn(2)) {
            ruledOut |= 1L << (Byte.SIZE * dice.between(0, 4) + dice.between(0, dice.oneOf(1, 4)));
        }
        return cargo.orderRef(ruledOut);
    }

    private boolean send(Trader trader, FixRequestEncoder request, FixRequestKind kind, byte[] tag) {
        return tape.request(
                trader.sessionId(),
                request.logon(dice.spoil(world.clearingLogons.getOrDefault(trader.sessionId(), 0L))
                                * (world.newestVersion() >= 7 && dice.oneIn(20) ? -1 : 1))
                        .msgSeqNum(dice.oneIn(50) ? dice.between(0, 9) : tape.sequence)
                        .kind(dice.spoils() ? FixRequestKind.get((short) dice.between(0, 6)) : kind)
                        .faultyTag(dice.oneIn(50) ? 44 : 0)
                        .resent(dice.flag(dice.oneIn(3)))
                        .symbol(dice.oneIn(2) ? "" : "M-1")
                        .putClOrdId(tag, 0));
    }

    private byte[] anyTag(List<Sent> sent) {
        return !sent.isEmpty() && dice.oneIn(15) ? recent(sent).tag() : extendedOrders.newTag();
    }

    private Sent recent(List<Sent> sent) {
        return sent.get(sent.size() - (int) dice.scaleUpTo(dice.oneIn(4) ? sent.size() : Math.min(3, sent.size())));
    }
}
