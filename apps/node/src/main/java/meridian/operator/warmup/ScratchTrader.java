package meridian.operator.warmup;

import static meridian.operator.warmup.ScratchMarket.LOT;
import static meridian.operator.warmup.ScratchMarket.MID;
import static meridian.operator.warmup.ScratchMarket.TICK;

import java.util.SplittableRandom;
import java.util.concurrent.TimeUnit;
import meridian.protocol.Quotes;
import meridian.protocol.sbe.CancelAfterEncoder;
import meridian.protocol.sbe.CancelOrderEncoder;
import meridian.protocol.sbe.ExtendedOrderEncoder;
import meridian.protocol.sbe.Flag;
import meridian.protocol.sbe.MassCancelEncoder;
import meridian.protocol.sbe.MassQuoteEncoder;
import meridian.protocol.sbe.NewOrderEncoder;
import meridian.protocol.sbe.OrderType;
import meridian.protocol.sbe.ReplaceOrderEncoder;
import meridian.protocol.sbe.SelfTradeRule;
import meridian.protocol.sbe.SetProtectionEncoder;
import meridian.protocol.sbe.ShedEncoder;
import meridian.protocol.sbe.Side;
import meridian.protocol.sbe.TimeInForce;
import meridian.protocol.sbe.TriggerKind;
import meridian.protocol.sbe.TriggerSource;
import org.agrona.collections.LongArrayList;

/**
 * Makes requests of every common kind, without looking at their outcomes. The compiler leaves out any branch that it has
 * never seen taken, and starts again when one is, so the rare kinds matter as much as the frequent.
 */
final class ScratchTrader {
    private static final int LEVELS = 200;
    private static final short QUOTED = 2;

    private final SplittableRandom random;
    private final LongArrayList orderRefs = new LongArrayList();

    ScratchTrader(int sessionId) {
        random = new SplittableRandom(sessionId);
    }

    void writeRequest(Message request, long clientOrderId, long nowNanos) {
        int percentile = random.nextInt(100);
        if (oneIn(20)) {
            useRarerTerms(request, clientOrderId, nowNanos);
        } else if (percentile < 46 || orderRefs.isEmpty()) {
            rest(request, clientOrderId);
        } else if (percentile < 78) {
            request.begin(new CancelOrderEncoder()).orderRef(orderRefs.fastUnorderedRemove(anyOrder()));
        } else if (percentile < 92) {
            long orderRef = orderRefs.getLong(anyOrder());
            request.begin(new ReplaceOrderEncoder())
                    .orderRef(orderRef)
                    .price(priceOf(orderRef + (random.nextBoolean() ? 0 : 2 * random.nextInt(LEVELS))))
                    .quantity(lots(12));
        } else if (percentile < 98) {
            take(request);
        } else if (percentile < 99) {
            request.begin(new MassCancelEncoder()).instrumentId(oneIn(20) ? 0 : anyInstrument());
        } else {
            err(request);
        }
        request.setClientOrderId(clientOrderId);
    }

    private void rest(Message request, long clientOrderId) {
        NewOrderEncoder order = limit(request, sideOf(clientOrderId), priceOf(clientOrderId), lots(20));
        if (oneIn(5)) {
            order.timeInForce(TimeInForce.PostOnly);
        }
        if (oneIn(50)) {
            order.displayQuantity(LOT);
        }
        orderRefs.addLong(clientOrderId);
    }

    private void take(Message request) {
        Side side = sideOf(random.nextInt(2));
        long reach = TICK * random.nextInt(-LEVELS / 4, oneIn(2) ? LEVELS : 2);
        NewOrderEncoder order = limit(
                        request, side, side == Side.Buy ? MID + reach : MID - reach, lots(oneIn(100) ? 1_000 : 30))
                .selfTradeRule(SelfTradeRule.get((short) random.nextInt(3)))
                .timeInForce(TimeInForce.get((short) random.nextInt(1, 5)));
        if (oneIn(4)) {
            order.orderType(OrderType.Market)
                    .timeInForce(TimeInForce.ImmediateOrCancel)
                    .price(0);
        }
        if (oneIn(6)) {
            order.reduceOnly(Flag.Yes);
        }
    }

    /** Or the first stop, tag or quote would discard the compiled core, in every replica at the same moment. */
    private void useRarerTerms(Message request, long clientOrderId, long nowNanos) {
        switch (random.nextInt(20)) {
            case 0 -> quote(request);
            case 1 ->
                request.begin(new SetProtectionEncoder()).windowMillis(100).maxFills(3);
            case 2 -> request.begin(new CancelAfterEncoder()).millis(oneIn(20) ? 500 : 0);
            default -> {
                rest(request, clientOrderId);
                addTerms(request.extendTo(new ExtendedOrderEncoder()), clientOrderId, nowNanos);
            }
        }
    }

    private void addTerms(ExtendedOrderEncoder order, long clientOrderId, long nowNanos) {
        if (oneIn(2)) {
            order.tag(Long.toString(clientOrderId));
        }
        if (oneIn(3)) {
            order.expiresAt(nowNanos + TimeUnit.MILLISECONDS.toNanos(random.nextInt(1_000)));
        }
        if (!oneIn(4)) {
            order.triggerKind(oneIn(2) ? TriggerKind.Stop : TriggerKind.TakeProfit)
                    .triggerSource(oneIn(2) ? TriggerSource.Mark : TriggerSource.LastTrade)
                    .triggerPrice(MID + TICK * random.nextInt(-3, 4)) // Near enough to be released.
                    .pairedWith(oneIn(8) ? clientOrderId - 2 : 0)
                    .reduceOnly(oneIn(8) ? Flag.Yes : Flag.No);
            if (oneIn(3)) {
                order.orderType(OrderType.Market)
                        .timeInForce(TimeInForce.ImmediateOrCancel)
                        .price(0);
            }
        }
    }

    private void quote(Message request) {
        short levels = (short) (Quotes.MAX_ENTRIES / 2);
        MassQuoteEncoder quote = request.begin(new MassQuoteEncoder())
                .instrumentId(anyInstrument())
                .bids(levels)
                .asks(levels);
        int nearest = random.nextInt(1, levels);
        for (int entry = 0; entry < Quotes.MAX_ENTRIES; entry++) {
            long offset = TICK * (nearest + entry % levels);
            quote.entries(2 * entry, entry < levels ? MID - offset : MID + offset)
                    .entries(2 * entry + 1, lots(3));
        }
    }

    private void err(Message request) {
        NewOrderEncoder order = limit(request, Side.Buy, MID, LOT);
        switch (random.nextInt(8)) {
            case 0 -> order.price(MID + 1);
            case 1 -> order.quantity(LOT + 1);
            case 2 -> order.instrumentId((short) 0);
            case 3 -> order.side(Side.NULL_VAL);
            case 4 -> order.price(2 * MID);
            case 5 -> order.deadline(1);
            case 6 -> request.begin(new ShedEncoder());
            default -> request.begin(new ReplaceOrderEncoder()).deadline(1);
        }
    }

    private NewOrderEncoder limit(Message request, Side side, long price, long quantity) {
        return request.begin(new NewOrderEncoder())
                .instrumentId(anyInstrument())
                .side(side)
                .orderType(OrderType.Limit)
                .timeInForce(TimeInForce.GoodTillCancel)
                .price(price)
                .quantity(quantity);
    }

    /** Side and price follow from the reference, so that a replace can keep them. */
    private static Side sideOf(long orderRef) {
        return orderRef % 2 == 0 ? Side.Buy : Side.Sell;
    }

    private static long priceOf(long orderRef) {
        long offset = TICK * (orderRef / 2 * 37 % LEVELS);
        return sideOf(orderRef) == Side.Buy ? MID - offset : MID + offset;
    }

    private int anyOrder() {
        return oneIn(4) ? random.nextInt(orderRefs.size()) : orderRefs.size() - 1;
    }

    /** Some books are deep, and some often empty. */
    private short anyInstrument() {
        return (short) (1 + ScratchMarket.INSTRUMENTS * Math.pow(random.nextDouble(), 4));
    }

    private long lots(int most) {
        return LOT * random.nextInt(1, most + 1);
    }

    private boolean oneIn(int chances) {
        return random.nextInt(chances) == 0;
    }
}
