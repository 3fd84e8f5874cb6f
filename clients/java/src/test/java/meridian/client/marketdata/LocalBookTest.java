package meridian.client.marketdata;

import static org.assertj.core.api.Assertions.assertThat;

import meridian.protocol.Envelope;
import meridian.protocol.sbe.ConflatedLevelsEncoder;
import meridian.protocol.sbe.InstrumentStatus;
import meridian.protocol.sbe.MessageHeaderEncoder;
import meridian.protocol.sbe.Side;
import org.agrona.concurrent.UnsafeBuffer;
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
