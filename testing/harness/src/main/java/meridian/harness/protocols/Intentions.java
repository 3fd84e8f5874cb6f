package meridian.harness.protocols;

import java.util.ArrayList;
import java.util.List;
import java.util.SplittableRandom;
import meridian.harness.traffic.Market;
import meridian.harness.workload.Mix;
import meridian.protocol.sbe.Side;
import meridian.protocol.sbe.TimeInForce;

/** Turns one trader's kinds of request into instructions. Like most bots, it learns that an order has gone when a cancel is rejected. */
public final class Intentions {
    private static final int MOST_OPEN = 40;

    /** What all the traders of a thread have in common. */
    public record Desk(Market market, int bookLevels, SplittableRandom random) {}

    private final List<Instruction> open = new ArrayList<>(0);
    private long lastId;

    /** A cancel that names no order. Its answer shows that the session is logged in, and comes behind all earlier ones. */
    public Instruction idle() {
        return new Instruction(Instruction.Kind.CANCEL, ++lastId, 0, 1, Side.Buy, TimeInForce.GoodTillCancel, 0, 0);
    }

    /** The kinds that these traders lack become the nearest that they have. */
    public Instruction next(Mix.Kind kind, int instrumentId, double priceFactor, Desk desk) {
        Side side = desk.random().nextBoolean() ? Side.Buy : Side.Sell;
        if (kind.isAggressive()) {
            TimeInForce life = kind == Mix.Kind.FOK ? TimeInForce.FillOrKill : TimeInForce.ImmediateOrCancel;
            return draw(Instruction.Kind.ORDER, lastId + 1, instrumentId, side, life, priceFactor, desk);
        }
        boolean adds = kind == Mix.Kind.LIMIT || kind == Mix.Kind.STOP;
        if (open.isEmpty() || (adds && open.size() < MOST_OPEN)) {
            Instruction order = draw(
                    Instruction.Kind.ORDER,
                    lastId + 1,
                    instrumentId,
                    side,
                    TimeInForce.GoodTillCancel,
                    priceFactor,
                    desk);
            open.add(order);
            return order;
        }
        int place = desk.random().nextInt(open.size());
        boolean replaces = kind == Mix.Kind.REPLACE || kind == Mix.Kind.QUOTE;
        Instruction order = replaces ? open.get(place) : open.remove(place);
        return draw(
                replaces ? Instruction.Kind.REPLACE : Instruction.Kind.CANCEL,
                order.order(),
                order.instrumentId(),
                order.side(),
                order.life(),
                priceFactor,
                desk);
    }

    private Instruction draw(
            Instruction.Kind kind,
            long order,
            int instrumentId,
            Side side,
            TimeInForce life,
            double priceFactor,
            Desk desk) {
        double depth = desk.random().nextDouble();
        long ticksBehindMid = life == TimeInForce.GoodTillCancel ? 1 + (long) (depth * depth * desk.bookLevels()) : -2;
        long price = desk.market().mid(instrumentId, priceFactor)
                + (side == Side.Buy ? -1 : 1) * ticksBehindMid * Market.TICK;
        long quantity = (1 + desk.random().nextInt(2 * Market.MEAN_ORDER_LOTS - 1)) * Market.LOT;
        return new Instruction(kind, ++lastId, order, instrumentId, side, life, price, quantity);
    }
}
