package meridian.client;

import static org.assertj.core.api.Assertions.assertThat;

import java.net.InetSocketAddress;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.BlockingQueue;
import java.util.concurrent.LinkedBlockingQueue;
import meridian.protocol.Envelope;
import meridian.protocol.sbe.IndexPriceDecoder;
import meridian.protocol.sbe.MessageHeaderDecoder;
import meridian.protocol.soup.Soup;
import org.agrona.DirectBuffer;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;

/** A price is as old as the call that gave it, however long it then waits in the library, as it does for room in an outage (M1). */
class ObservedAtTest extends SilentVenue {
    private static final Duration WAIT = Duration.ofMillis(200);

    private final BlockingQueue<Long> observations = new LinkedBlockingQueue<>();
    private final Object sessionsTurn = new Object();

    @Test
    @Timeout(60)
    void aPriceThatWaitsInTheLibraryKeepsItsAge() throws InterruptedException {
        var config = new SessionConfig(List.of(InetSocketAddress.createUnresolved("orders", 1)), 7, "password");
        try (OperatorClient feed = OperatorClient.connect(config.over(() -> this), Duration.ofMinutes(1))) {
            synchronized (sessionsTurn) {
                feed.indexPrice(1, 100);
                feed.indexPrice(1, 101);
                Thread.sleep(WAIT.toMillis());
                feed.indexPrice(1, 102);
            }

            observations.take();
            long waitingNanos = observations.take();
            assertThat(observations.take() - waitingNanos).isGreaterThan(WAIT.toNanos() / 2);
        }
    }

    /** The first price holds the session's thread up, so that the others wait together. */
    @Override
    void onSent(DirectBuffer packet) {
        if (packet.getByte(0) == Soup.UNSEQUENCED_DATA
                && Envelope.templateId(packet, 1) == IndexPriceDecoder.TEMPLATE_ID) {
            synchronized (sessionsTurn) {
                observations.add(new IndexPriceDecoder()
                        .wrapAndApplyHeader(packet, 1, new MessageHeaderDecoder())
                        .observedAt());
            }
        }
    }
}
