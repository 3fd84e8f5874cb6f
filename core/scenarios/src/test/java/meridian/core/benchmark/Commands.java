package meridian.core.benchmark;

import exchange.core2.core.common.OrderAction;
import exchange.core2.core.common.OrderType;
import exchange.core2.core.common.cmd.CommandResultCode;
import exchange.core2.core.common.cmd.OrderCommand;
import exchange.core2.core.common.cmd.OrderCommandType;
import java.util.HashMap;
import java.util.Map;
import java.util.function.IntConsumer;
import meridian.core.fixture.Sender;
import meridian.core.fixture.Tape;
import meridian.protocol.RecordKind;
import meridian.protocol.sbe.CancelOrderDecoder;
import meridian.protocol.sbe.MessageHeaderDecoder;
import meridian.protocol.sbe.NewOrderDecoder;
import meridian.protocol.sbe.ReplaceOrderDecoder;
import meridian.protocol.sbe.Side;
import meridian.protocol.sbe.TimeInForce;
import org.agrona.DirectBuffer;

/** A tape's orders, cancels and replaces in exchange-core's terms, worked out beforehand so that this is not timed. */
final class Commands {
    // One for each record. The type is null where exchange-core has no use for the record.
    private final OrderCommandType[] types;
    private final OrderAction[] actions;
    private final OrderType[] orderTypes;
    private final int[] orderIds;
    private final int[] accounts;
    private final int[] books;
    private final long[] prices;
    private final long[] quantities;

    private final Case shape;
    private final Map<Integer, Long> requests = new HashMap<>();
    private final Map<Long, Order> orders = new HashMap<>();
    private final MessageHeaderDecoder header = new MessageHeaderDecoder();

    private record Order(int id, int book, long quantity) {}

    Commands(Case shape, Tape tape) {
        int size = tape.records() + 1;
        this.shape = shape;
        types = new OrderCommandType[size];
        actions = new OrderAction[size];
        orderTypes = new OrderType[size];
        orderIds = new int[size];
        accounts = new int[size];
        books = new int[size];
        prices = new long[size];
        quantities = new long[size];
        tape.player().play(size, (sequence, time, kind, session, payload, offset, length) -> {
            if (kind == RecordKind.REQUEST && session != Sender.OPERATOR) {
                translate((int) sequence, session, payload, offset);
            }
        });
        orders.clear();
    }

    /** Returns what plays the next so many records. */
    IntConsumer player(Rival rival) {
        OrderCommand command = new OrderCommand();
        int[] played = {0};
        return count -> {
            for (int index = played[0] + 1; index <= played[0] + count; index++) {
                if (types[index] != null) {
                    rival.submit(fill(command, index));
                }
            }
            played[0] += count;
            rival.drain();
        };
    }

    private OrderCommand fill(OrderCommand command, int index) {
        command.command = types[index];
        command.action = actions[index];
        command.orderType = orderTypes[index];
        command.orderId = orderIds[index];
        command.uid = accounts[index];
        command.symbol = books[index];
        command.price = prices[index];
        command.reserveBidPrice = 2 * Traffic.MID;
        command.size = quantities[index];
        command.resultCode = CommandResultCode.NEW;
        command.matcherEvent = null;
        return command;
    }

    private void translate(int index, int session, DirectBuffer payload, int offset) {
        long clientOrderId = requests.merge(session, 1L, Long::sum);
        accounts[index] = Traffic.account(shape, session);
        switch (header.wrap(payload, offset).templateId()) {
            case NewOrderDecoder.TEMPLATE_ID ->
                place(
                        index,
                        Traffic.key(session, clientOrderId),
                        new NewOrderDecoder().wrapAndApplyHeader(payload, offset, header));
            case ReplaceOrderDecoder.TEMPLATE_ID ->
                replace(index, session, new ReplaceOrderDecoder().wrapAndApplyHeader(payload, offset, header));
            default -> {
                long orderRef = new CancelOrderDecoder()
                        .wrapAndApplyHeader(payload, offset, header)
                        .orderRef();
                aim(index, OrderCommandType.CANCEL_ORDER, orders.remove(Traffic.key(session, orderRef)));
            }
        }
    }

    private void place(int index, long key, NewOrderDecoder request) {
        orders.put(key, new Order(index, request.instrumentId(), request.quantity()));
        aim(index, OrderCommandType.PLACE_ORDER, orders.get(key));
        actions[index] = request.side() == Side.Buy ? OrderAction.BID : OrderAction.ASK;
        orderTypes[index] = request.timeInForce() == TimeInForce.GoodTillCancel ? OrderType.GTC : OrderType.IOC;
        prices[index] = request.price();
        quantities[index] = request.quantity();
    }

    /** The shared traffic changes either the price or the quantity, and only ever lowers the quantity. */
    private void replace(int index, int session, ReplaceOrderDecoder request) {
        Order order = orders.get(Traffic.key(session, request.orderRef()));
        orders.put(Traffic.key(session, request.orderRef()), new Order(order.id(), order.book(), request.quantity()));
        aim(
                index,
                request.quantity() < order.quantity() ? OrderCommandType.REDUCE_ORDER : OrderCommandType.MOVE_ORDER,
                order);
        prices[index] = request.price();
        quantities[index] = order.quantity() - request.quantity();
    }

    private void aim(int index, OrderCommandType type, Order order) {
        types[index] = type;
        orderIds[index] = order.id();
        books[index] = order.book();
    }
}
