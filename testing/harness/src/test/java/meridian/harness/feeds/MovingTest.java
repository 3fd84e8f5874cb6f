package meridian.harness.feeds;

import static meridian.harness.feeds.Listings.PASSWORD;
import static org.assertj.core.api.Assertions.assertThat;

import java.net.InetSocketAddress;
import java.util.ArrayList;
import java.util.List;
import meridian.client.marketdata.MarketDataClient;
import meridian.marketdata.MarketData;
import meridian.platform.NodeRole;
import meridian.platform.net.Link;
import meridian.platform.net.LinkHandler;
import meridian.platform.net.Wire;
import meridian.protocol.Channel;
import meridian.protocol.sbe.BookView;
import meridian.protocol.soup.LoginRequest;
import meridian.protocol.soup.Notice;
import meridian.protocol.soup.Soup;
import org.agrona.DirectBuffer;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** A subscriber leaves a front end only for a better one, and then soon. */
class MovingTest {
    private final ScriptedVenue venue = new ScriptedVenue(1);
    private final Subscriber subscriber = new Subscriber();
    private List<InetSocketAddress> frontEnds;
    private MarketDataClient client;
    private ScriptedFrontEnd first;

    @BeforeEach
    void subscribe() {
        venue.openTrader(10, 0, 1_000_000_000_000L);
        venue.openTrader(11, 0, 1_000_000_000_000L);
        frontEnds = venue.start(NodeRole.MARKETDATA, MarketData::new);
        client = new MarketDataClient(venue, venue, frontEnds, 10, PASSWORD, subscriber);
        venue.clients.add(client);
        client.subscribe(1, BookView.Orders, 1);
        awaitNews();
        first = venue.frontEndAt(client.replica());
    }

    @AfterEach
    void close() {
        venue.close();
    }

    @Test
    void whileNothingIsSequencedEverybodyIsToldAndKeptAndFewDial() {
        PlainClient plain = new PlainClient();
        venue.clientDials = 0;
        venue.replicas.forEach(replica -> replica.current = replica.certifying = false);
        venue.run(12_000);
        assertThat(plain.notices).containsExactly(Notice.Code.UNAVAILABLE);
        assertThat(venue.clientDials).isLessThan(6);

        venue.replicas.forEach(replica -> replica.current = replica.certifying = true);
        awaitNews();
        venue.run(500);
        assertThat(plain.notices).containsExactly(Notice.Code.UNAVAILABLE, Notice.Code.AVAILABLE);
        assertThat(plain.link.isOpen()).isTrue();
    }

    @Test
    void whenAllFrontEndsAreCutOffTheLibraryStaysUntilOneIsNot() {
        venue.frontEnds.forEach(frontEnd -> frontEnd.network.bytesPerStep = 0);
        venue.run(6_000);
        assertThat(subscriber.disconnections).isEmpty();

        venue.frontEnds.stream()
                .filter(frontEnd -> frontEnd != first)
                .forEach(frontEnd -> frontEnd.network.bytesPerStep = Integer.MAX_VALUE);
        long mendedNanos = venue.nanoTime();
        awaitNews();
        assertThat(venue.nanoTime() - mendedNanos).isLessThan(2_000_000_000L);
        assertThat(client.replica()).isNotEqualTo(first.address());
    }

    @Test
    void aClientThatDoesNotLookAroundIsSentAwayFromAFrontEndThatIsCutOff() {
        PlainClient plain = new PlainClient();
        first.network.bytesPerStep = 0;
        venue.run(1_000);

        assertThat(plain.notices).containsExactly(Notice.Code.CUT_OFF);
        assertThat(plain.link.isOpen()).isFalse();
    }

    @Test
    void butNotWhileAllTheOthersAreCutOffToo() {
        PlainClient plain = new PlainClient();
        venue.frontEnds.forEach(frontEnd -> frontEnd.network.bytesPerStep = 0);
        venue.run(4_000);
        assertThat(plain.notices).containsExactly(Notice.Code.UNAVAILABLE);

        venue.frontEnds.stream()
                .filter(frontEnd -> frontEnd != first)
                .forEach(frontEnd -> frontEnd.network.bytesPerStep = Integer.MAX_VALUE);
        venue.run(1_000);
        assertThat(plain.notices).containsExactly(Notice.Code.UNAVAILABLE, Notice.Code.CUT_OFF);
    }

    @Test
    void aFrozenFrontEndCostsLessThanASecond() {
        first.frozen = true;
        long frozenNanos = venue.nanoTime();
        awaitNews();

        assertThat(venue.nanoTime() - frozenNanos).isLessThan(1_000_000_000L);
    }

    /** A thread that dials for thousands of subscribers at once stalls by doing so. */
    @Test
    void andIsLeftEvenByAClientWhoseOwnThreadKeepsStalling() {
        venue.clients.remove(client);
        first.frozen = true;
        for (int stalls = 0; stalls < 8; stalls++) {
            client.doWork(venue.nanoTime());
            venue.run(400);
        }

        assertThat(client.replica()).isNotEqualTo(first.address());
    }

    /** A front end that is taking in a crowd doubts its own links, and that must not keep the rest of the crowd out. */
    @Test
    void andInTimeForOneThatHasDoubts() {
        venue.frontEnds.forEach(frontEnd -> frontEnd.network.bytesPerStep = 0);
        first.frozen = true;
        venue.run(1_500);

        assertThat(client.replica()).isNotEqualTo(first.address());
    }

    @Test
    void aPauseOfAllFrontEndsMovesNobody() {
        venue.frontEnds.forEach(frontEnd -> frontEnd.frozen = true);
        venue.run(3_000);
        assertThat(subscriber.disconnections).isEmpty();
    }

    @Test
    void aLoginThatTakesLongIsNotAbandoned() {
        venue.replicas.forEach(replica -> replica.lookSteps = 2_000);
        first.stop();
        awaitNews();

        assertThat(subscriber.disconnections).hasSize(1);
    }

    @Test
    void withNoFrontEndAtAllTheLibraryDialsEverMoreSlowly() {
        venue.frontEnds.forEach(ScriptedFrontEnd::stop);
        venue.run(3_000);
        venue.clientDials = 0;
        venue.run(5_000);
        assertThat(venue.clientDials).isLessThanOrEqualTo(4 * 5);

        first.start();
        awaitNews();
    }

    private void awaitNews() {
        venue.churn(10, 1);
        long next = venue.core.lastNumber(Channel.FEED, 1) + 1;
        venue.runUntil("the news", () -> client.nextNumber(1) == next);
    }

    /** It logs in at the library's front end, and only sends heartbeats. */
    private final class PlainClient implements LinkHandler {
        final List<Notice.Code> notices = new ArrayList<>();
        final Link link = venue.connect(first.address(), Wire.SOUP, this);
        private boolean accepted;

        PlainClient() {
            venue.runUntil("the login", () -> accepted);
        }

        @Override
        public void onOpen(Link opened) {
            send(new LoginRequest("11", PASSWORD, "", 0).encode());
        }

        @Override
        public void onFrame(Link from, DirectBuffer packet, int offset, int length) {
            switch (packet.getByte(offset)) {
                case Soup.LOGIN_ACCEPTED -> accepted = true;
                case Soup.DEBUG ->
                    notices.add(Notice.decode(packet, offset, length).code());
                default -> send(Soup.packet(Soup.CLIENT_HEARTBEAT));
            }
        }

        @Override
        public void onClose(Link closed, String reason) {}

        private void send(DirectBuffer packet) {
            link.send(packet, 0, packet.capacity());
            link.flush();
        }
    }
}
