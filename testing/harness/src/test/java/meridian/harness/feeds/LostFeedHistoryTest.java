package meridian.harness.feeds;

import static meridian.harness.feeds.Listings.PASSWORD;
import static org.assertj.core.api.Assertions.assertThat;

import java.net.InetSocketAddress;
import java.util.List;
import meridian.client.marketdata.MarketDataClient;
import meridian.marketdata.MarketData;
import meridian.platform.NodeRole;
import meridian.protocol.Channel;
import meridian.protocol.sbe.BookView;
import meridian.protocol.sbe.TimelineCause;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;

/** U3: a subscriber does not splice a restored feed onto messages that the venue has lost. */
class LostFeedHistoryTest {
    private final ScriptedVenue venue = new ScriptedVenue(1);
    private final Subscriber subscriber = new Subscriber();
    private MarketDataClient client;

    @BeforeEach
    void openMarket() {
        venue.startTimelineWithPrice(0xA);
        venue.openTrader(10, 0, 1_000_000_000_000L);
        venue.openTrader(11, 0, 1_000_000_000_000L);
        venue.churn(300, 1);
        List<InetSocketAddress> frontEnds = venue.start(NodeRole.MARKETDATA, MarketData::new);
        client = new MarketDataClient(venue, venue, frontEnds, 10, PASSWORD, subscriber);
        venue.clients.add(client);
        venue.runUntil("the login", client::connected);
    }

    @AfterEach
    void close() {
        venue.close();
    }

    @ParameterizedTest
    @EnumSource(names = {"Orders", "Levels"})
    void aSubscriberGoesOnThroughRestartsThatLoseNothing(BookView view) {
        client.subscribe(1, view, MarketDataClient.FROM_SNAPSHOT);
        for (long timeline = 0x11; timeline <= 0x18; timeline++) {
            venue.startTimelineWithPrice(timeline);
            venue.churn(100, 1);
            venue.runUntil("the end of the feed", () -> client.nextNumber(1) == last() + 1);
        }

        assertThat(subscriber.refusals).isEmpty();
        assertThat(client.timeline(1)).isEqualTo("0000000018");
    }

    @ParameterizedTest
    @EnumSource(names = {"Orders", "Levels", "Conflated"})
    void oneThatIsBeyondTheEndOfItsTimelineIsRefusedThoughTheNumberExistsAgain(BookView view) {
        client.subscribe(1, view, MarketDataClient.FROM_SNAPSHOT);
        venue.runUntil("a book to go on from", () -> client.nextNumber(1) == last() + 1);
        client.unsubscribe(1);
        venue.run(10);
        long end = restart();

        assertThat(refusal(view, end + 2, "000000000A")).isEqualTo("1 HistoryLost 0");
        assertThat(refusal(view, end, "00000BEEF0")).isEqualTo("1 HistoryLost 0");
        client.subscribe(1, view, end + 1, "000000000A");
        venue.runUntil("the feed", () -> client.nextNumber(1) > end + 1);
    }

    @ParameterizedTest
    @EnumSource(names = {"Orders", "Levels", "Conflated"})
    void oneThatNamesNoTimelineIsRefusedIfItIsAheadOfTheVenue(BookView view) {
        restart();

        assertThat(refusal(view, last() + 2, "")).isEqualTo("1 NoLongerRetained 0");
    }

    @ParameterizedTest
    @EnumSource(names = {"Orders", "Levels", "Conflated"})
    void afterALossItIsRefusedThoughTheNumberExistsAgain(BookView view) {
        long end = followAndLeave(view);
        venue.startTimeline(0xC, TimelineCause.Restored);
        restart();
        venue.run(1_000);
        venue.runUntil("a new connection", client::connected);

        assertThat(refusal(view, end + 2, "")).isEqualTo("1 NoLongerRetained 0");
        client.subscribe(1, view, end + 1, "");
        venue.runUntil("the feed", () -> client.nextNumber(1) > end + 1);
    }

    @ParameterizedTest
    @EnumSource(names = {"Orders", "Levels"})
    void withoutALossItResumesInTheNewTimeline(BookView view) {
        restart();
        long next = followAndLeave(view) + 1;
        venue.churn(100, 1);

        client.subscribe(1, view, next, "");
        venue.runUntil("the feed", () -> client.nextNumber(1) == last() + 1);
        assertThat(subscriber.refusals).isEmpty();
    }

    private long followAndLeave(BookView view) {
        client.subscribe(1, view, MarketDataClient.FROM_SNAPSHOT);
        venue.runUntil("a book to go on from", () -> client.nextNumber(1) == last() + 1);
        client.unsubscribe(1);
        venue.run(10);
        return last();
    }

    private long restart() {
        long end = last();
        venue.startTimelineWithPrice(0xB);
        venue.churn(300, 1);
        return end;
    }

    private String refusal(BookView view, long from, String timeline) {
        client.subscribe(1, view, from, timeline);
        venue.runUntil("a refusal", () -> !subscriber.refusals.isEmpty());
        return subscriber.refusals.remove(0);
    }

    private long last() {
        return venue.core.lastNumber(Channel.FEED, 1);
    }
}
