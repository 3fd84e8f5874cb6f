package meridian.operator.warmup;

import meridian.protocol.RecordKind;
import meridian.protocol.sbe.MassCancelEncoder;
import meridian.protocol.sbe.NewOrderEncoder;
import meridian.protocol.sbe.OrderType;
import meridian.protocol.sbe.Side;
import meridian.protocol.sbe.TimeInForce;

/** Has many orders and searches them so often that the core gives it rings, which every order has a branch for (journal/415). */
final class ScratchHoarder {
    private static final int ORDERS = 520;
    private static final int CANCELS_PER_RECORD = 10_000;
    private static final int SEARCHES = 80;
    private static final int ORDERS_WITH_RINGS = 100;
    private static final short BOOK = 1;

    private final int sessionId;
    private final Message message = new Message();
    private long requests;

    ScratchHoarder(int sessionId) {
        this.sessionId = sessionId;
    }

    void takeTurn(ScratchMarket.Sequence sequence, boolean pastOneRecordsCancels) {
        place(sequence, ORDERS + (pastOneRecordsCancels ? CANCELS_PER_RECORD : 0));
        message.begin(new MassCancelEncoder()).instrumentId((short) (BOOK + 1));
        send(sequence, SEARCHES);
        place(sequence, ORDERS_WITH_RINGS);
        message.begin(new MassCancelEncoder());
        send(sequence, 1);
    }

    private void place(ScratchMarket.Sequence sequence, int orders) {
        message.begin(new NewOrderEncoder())
                .instrumentId(BOOK)
                .side(Side.Buy)
                .orderType(OrderType.Limit)
                .timeInForce(TimeInForce.GoodTillCancel)
                .price(ScratchMarket.MID / 2)
                .quantity(ScratchMarket.LOT)
                .deadline(Long.MAX_VALUE);
        send(sequence, orders);
    }

    private void send(ScratchMarket.Sequence sequence, int times) {
        for (int sent = 0; sent < times; sent++) {
            message.setClientOrderId(++requests);
            sequence.append(RecordKind.REQUEST, sessionId, message);
        }
    }
}
