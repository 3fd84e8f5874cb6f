package meridian.harness.feeds;

import static meridian.harness.feeds.Listings.MID;
import static meridian.harness.feeds.Listings.PASSWORD;
import static org.assertj.core.api.Assertions.assertThat;

import java.net.InetSocketAddress;
import java.util.List;
import meridian.client.marketdata.MarketDataClient;
import meridian.marketdata.MarketData;
import meridian.platform.NodeRole;
import meridian.protocol.Channel;
import meridian.protocol.sbe.BookView;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;

/** Who needs history, and who gets a turn at it. The front ends start after the books' last messages. */
class QuietBooksTest {
    private static final int BOOKS = 12;

    private final ScriptedVenue venue = new ScriptedVenue(BOOKS);
    private MarketDataClient client;

    @BeforeEach
    void start() {
        venue.openTrader(10, 0, 1_000_000_000_000L);
        venue.openTrader(11, 0, 1_000_000_000_000L);
        venue.churn(100, 1);
        List<InetSocketAddress> frontEnds = venue.start(NodeRole.MARKETDATA, MarketData::new);
        client = new MarketDataClient(venue, venue, frontEnds, 10, PASSWORD, (book, message, offset, length) -> {});
        venue.clients.add(client);
        venue.runUntil("the login", client::connected);
        venue.run(50);
    }

    @AfterEach
    void close() {
        venue.close();
    }

    @Test
    void booksThatAreQuietOrUnlistedTakeNoTurnsFromABusyOne() {
        venue.replicas.forEach(replica -> replica.replaySteps = 300);
        for (int book = 2; book <= 2 * BOOKS; book++) {
            client.subscribe(book, BookView.Orders, next(book));
        }
        venue.run(1_000);
        assertThat(venue.replicas).allMatch(replica -> replica.replays == 0);

        client.subscribe(1, BookView.Orders, 1);
        venue.runUntil("the busy book", () -> client.nextNumber(1) == next(1));
    }

    @Test
    void historyThatCannotBeHadJustNowDoesNotKeepTheTurns() {
        venue.replicas.forEach(replica -> {
            replica.replaySteps = 300;
            replica.isAtHand = book -> book == 1;
        });
        for (int book = 2; book <= BOOKS; book++) {
            client.subscribe(book, BookView.Orders, 1);
        }
        venue.run(1_000);

        client.subscribe(1, BookView.Orders, 1);
        venue.runUntil("the busy book", () -> client.nextNumber(1) == next(1));

        venue.replicas.forEach(replica -> replica.isAtHand = book -> true);
        venue.runUntil("the others", () -> client.nextNumber(BOOKS) == next(BOOKS));
    }

    @ParameterizedTest
    @EnumSource(names = {"Orders", "Levels"})
    void whoeverComesFromAnotherFrontEndNeedsNoHistoryThoughNobodyHereFollowedItsBooks(BookView view) {
        long[] missedFrom = new long[BOOKS + 1];
        for (int book = 1; book <= BOOKS; book++) {
            missedFrom[book] = next(book);
            venue.trade(10, 11, book, MID, 1);
        }
        venue.run(1_300);
        for (int book = 1; book <= BOOKS; book++) {
            client.subscribe(book, view, missedFrom[book]);
        }
        venue.run(200);

        for (int book = 1; book <= BOOKS; book++) {
            assertThat(client.nextNumber(book)).isEqualTo(next(book));
        }
        assertThat(venue.replicas).allMatch(replica -> replica.replays == 0);
    }

    private long next(int book) {
        return venue.core.lastNumber(Channel.FEED, book) + 1;
    }
}
