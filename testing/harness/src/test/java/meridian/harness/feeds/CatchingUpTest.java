package meridian.harness.feeds;

import static meridian.harness.feeds.Listings.MID;
import static meridian.harness.feeds.Listings.PASSWORD;
import static org.assertj.core.api.Assertions.assertThat;

import java.net.InetSocketAddress;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.TimeUnit;
import java.util.function.BooleanSupplier;
import java.util.stream.IntStream;
import meridian.client.dropcopy.DropCopyClient;
import meridian.client.marketdata.MarketDataClient;
import meridian.client.marketdata.MarketDataListener;
import meridian.dropcopy.DropCopy;
import meridian.marketdata.MarketData;
import meridian.platform.NodeRole;
import meridian.platform.net.NettyNetwork;
import meridian.platform.net.Network;
import meridian.protocol.Channel;
import meridian.protocol.sbe.BookView;
import meridian.protocol.sbe.SessionKind;
import org.agrona.DirectBuffer;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** Readers that are far behind, when history is two loaded links away. Time is the scripted venue's. */
class CatchingUpTest {
    private static final int FIRM = 2;
    private static final int BOOKS = 500;
    private static final int REPORTS = 150_000;
    private static final int READ_MILLIS = 30;

    private final ScriptedVenue venue = new ScriptedVenue(BOOKS);

    @BeforeEach
    void openAccounts() {
        venue.openSession(FIRM, SessionKind.Clearing);
        venue.openTrader(10, FIRM, 1_000_000_000_000L);
        venue.openTrader(11, 0, 1_000_000_000_000L);
    }

    @AfterEach
    void close() {
        venue.close();
    }

    /** In a crash of 600,000 requests a second, each of the benchmark's firms gets about 80,000 reports a second. */
    @Test
    void aFirmCatchesUpAtFourTimesTheRateOfACrashAndLittleIsReadTwice() {
        assertThat(millisForAllReports(Integer.MAX_VALUE)).isLessThan(REPORTS / 320);
        assertThat(messagesReadAgain()).isLessThan(REPORTS * 3 / 2);
    }

    /** That of release 0.3.0 ends an answer at 256 KB. */
    @Test
    void andAtTwiceThatFromAnArchiveThatAnswersInParts() {
        assertThat(millisForAllReports(1_680)).isLessThan(REPORTS / 160);
    }

    @Test
    void aSubscriberThatIsBehindOnEveryBookIsBackInTime() {
        IntStream.rangeClosed(1, BOOKS).forEach(book -> venue.trade(10, 11, book, MID, 1));
        var frontEnds = venue.start(NodeRole.MARKETDATA, MarketData::new);
        var client = new MarketDataClient(venue, venue, frontEnds, 10, PASSWORD, (book, message, offset, length) -> {});
        venue.clients.add(client);
        IntStream.rangeClosed(1, BOOKS).forEach(book -> client.subscribe(book, BookView.Orders, 1));

        assertThat(millisUntil(() -> IntStream.rangeClosed(1, BOOKS)
                        .allMatch(book -> client.nextNumber(book) > venue.core.lastNumber(Channel.FEED, book))))
                .isLessThan(750);
    }

    /** With 1,700 subscribers on one thread, cycles have been that long. The busiest book of a crash has 200,000 messages a second. */
    @Test
    void aSubscriberOfTheBusiestBookKeepsUpThoughCyclesTakeTenMilliseconds() {
        var frontEnds = venue.start(NodeRole.MARKETDATA, MarketData::new);
        var client = new MarketDataClient(venue, venue, frontEnds, 10, PASSWORD, (book, message, offset, length) -> {});
        venue.clients.add(client);
        client.subscribe(1, BookView.Orders, 1);
        venue.run(100);

        for (int millis = 0; millis < 1_000; millis++) {
            for (int trades = 0; trades < 100; trades++) {
                venue.trade(10 + trades % 2, 11 - trades % 2, 1, MID, 1);
            }
            for (ScriptedFrontEnd frontEnd : venue.frontEnds) {
                frontEnd.frozen = millis % 10 != 0;
            }
            venue.run(1);
        }

        assertThat(venue.core.lastNumber(Channel.FEED, 1) - client.nextNumber(1))
                .isLessThan(50 * 200);
    }

    /** The two newest runs of a book hold about 200,000 messages. */
    @Test
    void subscribersThatFallFarBehindOnABusyBookNeedNoReplay() {
        venue.keepToRealTime();
        var frontEnds = venue.start(NodeRole.MARKETDATA, MarketData::new);
        try (Network unread = new NettyNetwork()) {
            List<String> disconnections = new ArrayList<>();
            var client = new MarketDataClient(unread, venue, frontEnds, 10, PASSWORD, new MarketDataListener() {
                @Override
                public void onMessage(int book, DirectBuffer message, int offset, int length) {}

                @Override
                public void onDisconnected(InetSocketAddress replica, String reason) {
                    disconnections.add(reason);
                }
            });
            client.subscribe(1, BookView.Orders, 1);
            BooleanSupplier hasAll = () -> {
                client.doWork(venue.nanoTime());
                for (int polls = 0; polls < 8; polls++) {
                    unread.poll(0);
                }
                return client.nextNumber(1) > venue.core.lastNumber(Channel.FEED, 1);
            };
            venue.runUntil("the subscriber", hasAll);
            long readBefore = messagesReadAgain();

            for (int millis = 0; millis < 500; millis++) {
                for (int trades = 0; trades < 500; trades++) {
                    venue.trade(10 + trades % 2, 11 - trades % 2, 1, MID, 1);
                }
                venue.run(1);
            }
            venue.runUntil("the subscriber", hasAll);

            assertThat(disconnections).isEmpty();
            assertThat(messagesReadAgain()).isEqualTo(readBefore);
        }
    }

    private long messagesReadAgain() {
        return venue.replicas.stream()
                .mapToLong(replica -> replica.messagesRead)
                .sum();
    }

    private long millisForAllReports(int longestAnswer) {
        for (int count = 0; count < REPORTS; count++) {
            venue.trade(10 + count % 2, 11 - count % 2, 1, MID, 1);
        }
        var frontEnds = venue.start(NodeRole.DROPCOPY, DropCopy::new);
        venue.replicas.forEach(replica -> replica.longestAnswer = longestAnswer);
        long[] last = {1};
        venue.clients.add(new DropCopyClient(
                venue,
                venue,
                frontEnds,
                FIRM,
                PASSWORD,
                1,
                (number, fill, offset, length) -> assertThat(number).isEqualTo(++last[0])));
        return millisUntil(() -> last[0] > REPORTS);
    }

    private long millisUntil(BooleanSupplier hasCaughtUp) {
        venue.replicas.forEach(replica -> replica.replaySteps = READ_MILLIS);
        long startNanos = venue.nanoTime();
        venue.runUntil("the reader", hasCaughtUp);

        return TimeUnit.NANOSECONDS.toMillis(venue.nanoTime() - startNanos);
    }
}
