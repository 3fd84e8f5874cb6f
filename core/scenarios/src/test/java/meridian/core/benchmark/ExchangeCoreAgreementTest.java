package meridian.core.benchmark;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.List;
import meridian.core.Core;
import meridian.core.fixture.Tape;
import meridian.protocol.sbe.BookTradeDecoder;
import meridian.protocol.sbe.MessageHeaderDecoder;
import org.junit.jupiter.api.Test;

/** Limit and immediate-or-cancel orders, cancels, moves and reductions mean the same on exchange-core 0.5.3. */
class ExchangeCoreAgreementTest {
    private record Fill(long restingOrderId, long price, long quantity) {}

    @Test
    void everyFillIsTheSame() {
        Case shape = new Case(40, 4, 2_000, 300_000, 0, true, 0.05);
        Tape tape = Recording.of(shape).tape();
        List<Fill> ours = new ArrayList<>();
        List<Fill> theirs = new ArrayList<>();
        MessageHeaderDecoder header = new MessageHeaderDecoder();
        BookTradeDecoder trade = new BookTradeDecoder();

        tape.player().play(tape.records(), new Core((channel, key, number, message, offset, length) -> {
            if (header.wrap(message, offset).templateId() == BookTradeDecoder.TEMPLATE_ID) {
                trade.wrapAndApplyHeader(message, offset, header);
                ours.add(new Fill(trade.orderId(), trade.price(), trade.quantity()));
            }
        }));
        Rival rival = new InlineRival(shape, fill -> theirs.add(new Fill(fill.matchedOrderId, fill.price, fill.size)));
        new Commands(shape, tape).player(rival).accept(tape.records());

        assertThat(ours.size()).isGreaterThan(30_000);
        assertThat(ours).isEqualTo(theirs);
    }
}
