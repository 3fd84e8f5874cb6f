package meridian.frontend.web;

import static org.assertj.core.api.Assertions.assertThat;

import meridian.protocol.Envelope;
import meridian.protocol.sbe.BookTradeEncoder;
import meridian.protocol.sbe.InstrumentStatus;
import meridian.protocol.sbe.InstrumentUpdateEncoder;
import meridian.protocol.sbe.MessageHeaderEncoder;
import meridian.protocol.sbe.Side;
import org.agrona.concurrent.UnsafeBuffer;
import org.junit.jupiter.api.Test;

class LiveBookTest {
    private final LiveBook book = new LiveBook();
    private final UnsafeBuffer message = new UnsafeBuffer(new byte[256]);

    /** Neither has an order ID. */
    @Test
    void anAuctionSetsTheLastPriceAndDeleveragingDoesNot() {
        tradeWhile(InstrumentStatus.Uncrossing, 100);
        tradeWhile(InstrumentStatus.Open, 90);
        assertThat(book.view(1).lastPrice()).isEqualTo(100);
    }

    private void tradeWhile(InstrumentStatus status, long price) {
        Envelope.begin(new InstrumentUpdateEncoder(), new MessageHeaderEncoder(), message, 0)
                .number(book.number() + 1)
                .status(status);
        book.apply(message, 0, message.capacity());
        Envelope.begin(new BookTradeEncoder(), new MessageHeaderEncoder(), message, 0)
                .number(book.number() + 1)
                .orderId(0)
                .side(Side.Buy)
                .price(price)
                .quantity(1)
                .levelQuantity(0);
        book.apply(message, 0, message.capacity());
    }
}
