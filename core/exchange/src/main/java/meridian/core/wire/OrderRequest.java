package meridian.core.wire;

import java.util.function.Function;
import java.util.function.IntFunction;
import java.util.stream.IntStream;
import meridian.protocol.sbe.Flag;
import meridian.protocol.sbe.NewOrderDecoder;
import meridian.protocol.sbe.OrderType;
import meridian.protocol.sbe.SelfTradeRule;
import meridian.protocol.sbe.Side;
import meridian.protocol.sbe.TimeInForce;

/** A {@code NewOrder}. */
public final class OrderRequest extends Request {
    private static final Side[] SIDES = meanings(Side::get, Side[]::new);
    private static final OrderType[] ORDER_TYPES = meanings(OrderType::get, OrderType[]::new);
    private static final TimeInForce[] TIMES_IN_FORCE = meanings(TimeInForce::get, TimeInForce[]::new);
    private static final SelfTradeRule[] SELF_TRADE_RULES = meanings(SelfTradeRule::get, SelfTradeRule[]::new);
    private static final Flag[] FLAGS = meanings(Flag::get, Flag[]::new);

    public OrderRequest(byte[] bytes) {
        super(bytes);
    }

    public long clientOrderId() {
        return int64(NewOrderDecoder.clientOrderIdEncodingOffset());
    }

    public long deadline() {
        return int64(NewOrderDecoder.deadlineEncodingOffset());
    }

    public int instrumentId() {
        return int16(NewOrderDecoder.instrumentIdEncodingOffset());
    }

    public Side side() {
        return SIDES[uint8(NewOrderDecoder.sideEncodingOffset())];
    }

    public OrderType orderType() {
        return ORDER_TYPES[uint8(NewOrderDecoder.orderTypeEncodingOffset())];
    }

    public TimeInForce timeInForce() {
        return TIMES_IN_FORCE[uint8(NewOrderDecoder.timeInForceEncodingOffset())];
    }

    public SelfTradeRule selfTradeRule() {
        return SELF_TRADE_RULES[uint8(NewOrderDecoder.selfTradeRuleEncodingOffset())];
    }

    public Flag reduceOnly() {
        return FLAGS[uint8(NewOrderDecoder.reduceOnlyEncodingOffset())];
    }

    public long price() {
        return int64(NewOrderDecoder.priceEncodingOffset());
    }

    public long quantity() {
        return int64(NewOrderDecoder.quantityEncodingOffset());
    }

    public long displayQuantity() {
        return int64(NewOrderDecoder.displayQuantityEncodingOffset());
    }

    /** What each value of a byte means. Looking it up takes no branch, as the generated switch does. */
    private static <E> E[] meanings(Function<Short, E> decoder, IntFunction<E[]> array) {
        return IntStream.range(0, 1 << Byte.SIZE)
                .mapToObj(value -> decoder.apply((short) value))
                .toArray(array);
    }
}
