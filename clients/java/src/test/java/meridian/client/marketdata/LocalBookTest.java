package meridian.client.marketdata;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.util.List;
import meridian.protocol.Envelope;
import meridian.protocol.sbe.BookOrderAddedEncoder;
import meridian.protocol.sbe.BookOrderReducedEncoder;
import meridian.protocol.sbe.ConflatedLevelsEncoder;
import meridian.protocol.sbe.InstrumentStatus;
import meridian.protocol.sbe.MessageHeaderEncoder;
import meridian.protocol.sbe.Side;
import org.agrona.concurrent.UnsafeBuffer;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class LocalBookTest {
    private final LocalBook book = new LocalBook();

    /** The number is the same if the book has been quiet, and lower after a loss of history. */
    @ParameterizedTest
    @ValueSource(longs = {9, 4})
    void aNewSubscriptionToTheConflatedViewStartsTheBookAfresh(long firstNumber) {
        receiveBestBid(9, 100);

        receiveBestBid(firstNumber, 99);

        assertThat(book.number()).isEqualTo(firstNumber);
        assertThat(book.levels(Side.Buy, 5)).containsExactly(new LocalBook.Level(99, 1));
    }

    @Test
    void aBookOfLevelsFollowsTheOrdersAndKeepsNone() {
        LocalBook levels = LocalBook.ofLevels();

        for (LocalBook each : List.of(book, levels)) {
            changeBid(each, 1, 100, 5, 5);
            changeBid(each, 2, 100, 2, 7);
            changeBid(each, 3, 102, 1, 1);
            changeBid(each, 4, 101, 4, 4);
            changeBid(each, 3, 102, -1, 0);
            changeBid(each, 1, 100, -5, 2);
            assertThat(each.levels(Side.Buy, 5))
                    .containsExactly(new LocalBook.Level(101, 4), new LocalBook.Level(100, 2));
        }

        assertThat(book.orders(Side.Buy))
                .containsExactly(new LocalBook.RestingOrder(4, 101, 4), new LocalBook.RestingOrder(2, 100, 2));
        assertThat(levels.orders(Side.Buy)).isEmpty();
        assertThatThrownBy(() -> changeBid(levels, 5, 100, 1, 9)).hasMessageContaining("another total");
    }

    private static void changeBid(LocalBook book, long orderId, long price, long change, long total) {
        UnsafeBuffer message = new UnsafeBuffer(new byte[Envelope.HEADER_BYTES + BookOrderAddedEncoder.BLOCK_LENGTH]);
        MessageHeaderEncoder header = new MessageHeaderEncoder();
        new BookOrderAddedEncoder()
                .wrapAndApplyHeader(message, 0, header)
                .number(book.number() + 1)
                .side(Side.Buy)
                .orderId(orderId)
                .price(price)
                .quantity(Math.abs(change))
                .levelQuantity(total);
        header.templateId(change > 0 ? BookOrderAddedEncoder.TEMPLATE_ID : BookOrderReducedEncoder.TEMPLATE_ID);
        book.apply(message, 0, message.capacity());
    }

    private void receiveBestBid(long number, long price) {
        UnsafeBuffer message = new UnsafeBuffer(new byte[Envelope.HEADER_BYTES + ConflatedLevelsEncoder.BLOCK_LENGTH]);
        new ConflatedLevelsEncoder()
                .wrapAndApplyHeader(message, 0, new MessageHeaderEncoder())
                .number(number)
                .status(InstrumentStatus.Halted)
                .bidPrices(0, price)
                .bidQuantities(0, 1);
        book.apply(message, 0, message.capacity());
    }
}
