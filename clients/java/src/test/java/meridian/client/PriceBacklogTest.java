package meridian.client;

import static org.assertj.core.api.Assertions.assertThat;

import java.net.InetSocketAddress;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.BlockingQueue;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.LinkedBlockingQueue;
import meridian.protocol.Envelope;
import meridian.protocol.sbe.IndexPriceDecoder;
import meridian.protocol.soup.Soup;
import org.agrona.DirectBuffer;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;

class PriceBacklogTest extends SilentVenue {
    private final BlockingQueue<Integer> templatesSent = new LinkedBlockingQueue<>();

    @Test
    @Timeout(60)
    void anOutagePilesUpNoMoreThanAThousandPricesAndRefusesNothingElse() throws InterruptedException {
        var config = new SessionConfig(List.of(InetSocketAddress.createUnresolved("orders", 1)), 7, "password");
        try (OperatorClient feed = OperatorClient.connect(config.over(() -> this), Duration.ofMinutes(1))) {
            feed.indexPrice(1, 100);
            Thread.sleep(2_100);
            CompletableFuture<?> newest = null;
            for (int count = 0; count < 5_000; count++) {
                newest = feed.indexPrice(1, 100);
            }
            feed.blockAccount(1, true);

            int prices = 0;
            while (templatesSent.take() == IndexPriceDecoder.TEMPLATE_ID) {
                prices++;
            }
            assertThat(prices).isEqualTo(1_024);
            assertThat(newest.handle((done, failure) -> RejectedException.isRefusal(failure)))
                    .isCompletedWithValue(true);
        }
    }

    @Override
    void onSent(DirectBuffer packet) {
        if (packet.getByte(0) == Soup.UNSEQUENCED_DATA) {
            templatesSent.add(Envelope.templateId(packet, 1));
        }
    }
}
