package meridian.core;

import static meridian.core.fixture.Crowd.PRICE;
import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.List;
import meridian.core.fixture.Exchange;
import meridian.core.fixture.Sender;
import meridian.protocol.Channel;
import meridian.protocol.Envelope;
import meridian.protocol.sbe.ClearingFillDecoder;
import meridian.protocol.sbe.InstrumentKind;
import meridian.protocol.sbe.InstrumentStatus;
import meridian.protocol.sbe.MessageHeaderDecoder;
import meridian.protocol.sbe.SessionKind;
import meridian.protocol.sbe.Side;
import org.agrona.DirectBuffer;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** A firm keeps its orders by their IDs, so no two that the venue makes for its accounts may share one. */
class ImposedOrdersTest {
    private static final int BOOK = 1;
    private static final int LONG = 3;
    private static final int SHORT = 4;

    private final List<Long> orderIds = new ArrayList<>();
    private final Sender send = new Sender(new Core(this::onOutput));

    @BeforeEach
    void twoAccountsOfOneFirmTrade() {
        send.genesis(2);
        send.openSession(Exchange.CLEARING, SessionKind.Clearing, 0);
        send.listAsset(Exchange.DOLLARS, 0);
        send.listing(BOOK, InstrumentKind.Perpetual, 0, PRICE);
        send.request(Sender.OPERATOR);
        for (int trader : List.of(LONG, SHORT)) {
            send.openAccount(trader, Exchange.CLEARING, 10);
            send.deposit(trader, Exchange.DOLLARS, 1_100);
            send.openSession(trader, SessionKind.Trader, trader);
            send.order(BOOK, trader == LONG ? Side.Buy : Side.Sell, PRICE, 100);
            send.request(trader);
        }
    }

    @Test
    void aLiquidationAndItsDeleveragingAreTwoOrders() {
        send.index(BOOK, 90);

        send.liquidate(LONG, BOOK, 0, SHORT);

        assertThat(orderIds).hasSize(4).doesNotHaveDuplicates();
    }

    @Test
    void soAreTwoSettlements() {
        send.setStatus(BOOK, InstrumentStatus.Delisted);

        send.tick();

        assertThat(orderIds).hasSize(4).doesNotHaveDuplicates();
    }

    private void onOutput(Channel channel, int key, long number, DirectBuffer message, int offset, int length) {
        if (Envelope.templateId(message, offset) == ClearingFillDecoder.TEMPLATE_ID) {
            orderIds.add(new ClearingFillDecoder()
                    .wrapAndApplyHeader(message, offset, new MessageHeaderDecoder())
                    .orderId());
        }
    }
}
