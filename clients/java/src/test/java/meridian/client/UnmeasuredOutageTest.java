package meridian.client;

import static java.util.concurrent.TimeUnit.DAYS;
import static java.util.concurrent.TimeUnit.SECONDS;
import static org.assertj.core.api.Assertions.assertThat;

import java.net.InetSocketAddress;
import java.util.List;
import java.util.LongSummaryStatistics;
import meridian.client.session.Session;
import meridian.client.session.SessionListener;
import meridian.platform.Clock;
import meridian.protocol.sbe.IndexPriceDecoder;
import meridian.protocol.sbe.IndexPriceEncoder;
import meridian.protocol.sbe.MessageHeaderDecoder;
import meridian.protocol.sbe.MessageHeaderEncoder;
import meridian.protocol.soup.OrderEntry;
import org.agrona.DirectBuffer;
import org.agrona.concurrent.UnsafeBuffer;
import org.junit.jupiter.api.Test;

/** The venue's last word was at time 0, and a feed goes on for two days (M1). {@code VenueClockTest} has the venue's half. */
class UnmeasuredOutageTest extends SilentVenue implements Clock, SessionListener {
    private final LongSummaryStatistics observations = new LongSummaryStatistics();
    private long nowNanos;

    @Test
    void noPriceFromAnyMomentOfItIsStampedLateEnoughToLookNewAfterwards() {
        var config = new SessionConfig(List.of(InetSocketAddress.createUnresolved("orders", 1)), 7, "password");
        Session feed = new Session(this, this, config, this);
        feed.doWork(nowNanos);
        poll(0);
        UnsafeBuffer price =
                new UnsafeBuffer(new byte[MessageHeaderEncoder.ENCODED_LENGTH + IndexPriceEncoder.BLOCK_LENGTH]);
        new IndexPriceEncoder().wrapAndApplyHeader(price, 0, new MessageHeaderEncoder());

        while (nowNanos < DAYS.toNanos(2)) {
            nowNanos += SECONDS.toNanos(4);
            feed.send(price, 0, price.capacity());
        }

        assertThat(observations.getMin()).isEqualTo(SECONDS.toNanos(4));
        assertThat(observations.getMax()).isEqualTo(OrderEntry.LONGEST_GUESS_NANOS);
    }

    @Override
    public void onRequest(DirectBuffer request, int offset, int length, long madeNanos) {
        observations.accept(new IndexPriceDecoder()
                .wrapAndApplyHeader(request, offset, new MessageHeaderDecoder())
                .observedAt());
    }

    @Override
    public void onResponse(long number, DirectBuffer message, int offset, int length) {}

    @Override
    public void onFailed(String reason) {
        throw new AssertionError(reason);
    }

    @Override
    public long nanoTime() {
        return nowNanos;
    }

    @Override
    public long epochNanos() {
        return nowNanos;
    }
}
