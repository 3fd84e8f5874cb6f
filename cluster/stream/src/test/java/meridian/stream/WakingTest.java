package meridian.stream;

import java.nio.file.Path;
import java.util.concurrent.atomic.AtomicLong;
import meridian.platform.net.Link;
import meridian.platform.net.LinkHandler;
import meridian.platform.net.LinkMessages;
import meridian.platform.net.Wire;
import meridian.protocol.links.Feed;
import meridian.protocol.links.StreamNoticeDecoder;
import meridian.protocol.links.StreamSubscriptionEncoder;
import org.agrona.DirectBuffer;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;

@Timeout(120)
class WakingTest {
    @Test
    void aReaderSleepsLongOnlyWhileItsRelayWouldWakeIt(@TempDir Path directory) {
        try (var cluster = new StreamCluster(directory, 3, 1)) {
            RelayTail tail = ((RelayTail) cluster.tail()).wokenByRelays(true);
            long watchingNanos = tail.idleNanos();
            for (int life = 0; life < 2; life++) {
                cluster.await("the first notice", () -> tail.idleNanos() > watchingNanos);
                cluster.stop("relay-1");
                cluster.await("it watches the memory again", () -> tail.idleNanos() == watchingNanos);
                cluster.start("relay-1");
            }
        }
    }

    @ParameterizedTest
    @EnumSource(names = {"NOTICES", "PACED_NOTICES"})
    void aNoticeFollowsTheLastBlockOfEveryBurst(Feed feed, @TempDir Path directory) {
        try (var cluster = new StreamCluster(directory, 3, 1)) {
            LinkMessages messages = new LinkMessages();
            AtomicLong storedAtLastNotice = new AtomicLong();
            cluster.network().connect(cluster.config("relay-1").peerAddress(), Wire.PEER, new LinkHandler() {
                @Override
                public void onOpen(Link link) {
                    messages.begin(new StreamSubscriptionEncoder()).feed(feed);
                    messages.sendAndFlush(link);
                }

                @Override
                public void onFrame(Link link, DirectBuffer frame, int offset, int length) {
                    if (messages.read(frame, offset, length) == StreamNoticeDecoder.TEMPLATE_ID) {
                        storedAtLastNotice.set(cluster.number("relay-1", "sequence"));
                    }
                }

                @Override
                public void onClose(Link link, String reason) {}
            });
            for (int burst = 1; burst <= 20; burst++) {
                long last = burst * 1_000L;
                cluster.commit(1_000);
                cluster.await("a notice after " + last, () -> storedAtLastNotice.get() == last);
            }
        }
    }
}
