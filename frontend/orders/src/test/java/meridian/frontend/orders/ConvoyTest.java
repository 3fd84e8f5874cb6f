package meridian.frontend.orders;

import static meridian.frontend.orders.SteppedVenue.LAST_OF_CROWD;
import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;
import meridian.protocol.sbe.SessionKind;
import org.junit.jupiter.api.Test;

/** Lasting overload, where what cannot keep up is the gateways' replicas, and some are slower than others. */
class ConvoyTest {
    private final SteppedVenue venue = new SteppedVenue();
    private final List<LibraryClient> all = new ArrayList<>();
    private int sent;

    @Test
    void theQuietKeepUpAtTheSlowestGatewayTooAndNobodyMoves() {
        List<LibraryClient> quiet = connect(90);
        List<LibraryClient> loud = connect(90);
        setSpeeds(8, 10, 11);

        long mostBehind = 0;
        for (int millis = 0; millis < 15_000; millis++) {
            send(quiet, 2);
            send(loud, 22);
            venue.runMillis(1);
            mostBehind = Math.max(mostBehind, behind(1));
        }
        finish();

        assertThat(longestWaitMillis(quiet)).isLessThan(2_000);
        assertThat(mostBehind).as("records, of which it applies 8,000 a second").isLessThan(2 * 8_000);
        assertThat(all).allMatch(client -> client.logins == 1 && client.session.unanswered() == 0);
    }

    @Test
    void aGatewayFarSlowerThanTheRestGivesUpItsClientsInsteadOfSettingThePace() {
        List<LibraryClient> loud = connect(90);
        setSpeeds(3, 12, 12);
        flood(loud, 6_000);

        long before = venue.gateway(2).certified();
        flood(loud, 2_000);

        assertThat(venue.gateway(2).certified() - before).isGreaterThan(2_000 * 12 * 9 / 10);
        assertThat(all).allMatch(client -> client.gateway() != venue.gateway(1));
    }

    @Test
    void nobodyGoesOnWaitingForAGatewayThatHasFrozen() {
        List<LibraryClient> loud = connect(90);
        setSpeeds(9, 12, 12);
        flood(loud, 5_000);
        assertThat(venue.gateway(1).gauge("sets_the_pace")).isOne();
        assertThat(venue.gateway(2).gauge("sets_the_pace")).isZero();
        venue.gateway(1).frozen = true;
        flood(loud, 500);

        long before = venue.gateway(2).certified();
        flood(loud, 1_000);

        assertThat(venue.gateway(2).certified() - before).isGreaterThan(1_000 * 12 * 9 / 10);
    }

    /** Two requests from each of so many sessions would be three seconds of queue. */
    @Test
    void theQuietKeepUpWhenTheLoadComesFromVeryManySessions() {
        List<LibraryClient> quiet = connect(60);
        List<LibraryClient> loud = connect(3_000);
        setSpeeds(2, 2, 2);

        for (int millis = 0; millis < 10_000; millis++) {
            send(quiet, millis % 50 == 0 ? 1 : 0);
            send(loud, 6);
            venue.runMillis(1);
            if (millis == 5_000) { // By now it is known who is quiet.
                quiet.forEach(client -> client.longestWaitMillis = 0);
            }
        }
        finish();

        assertThat(longestWaitMillis(quiet)).isLessThan(2_000);
        assertThat(all).allMatch(client -> client.logins == 1 && client.session.unanswered() == 0);
    }

    @Test
    void aPriceFeedIsNotHeldBackAlthoughItIsTheLoudestOfAll() {
        List<LibraryClient> traders = connect(90);
        venue.openSession(9_999, SessionKind.PriceFeed);
        LibraryClient feed = LibraryClient.connecting(venue, 9_999);
        venue.runMillis(100);
        setSpeeds(10, 10, 10);

        for (int millis = 0; millis < 6_000; millis++) {
            feed.order(); // Any request will do.
            flood(traders, 1);
        }
        finish();

        assertThat(feed.longestWaitMillis).isLessThan(2_000);
        assertThat(longestWaitMillis(traders)).isGreaterThan(2_000);
    }

    /** The feed alone sends more than its gateway's part of what the venue can carry. */
    @Test
    void aPriceFeedDoesNotUseUpTheTurnsOfTheTradersBesideIt() {
        List<LibraryClient> quiet = connect(90);
        List<LibraryClient> loud = connect(90);
        venue.openSession(9_999, SessionKind.PriceFeed);
        LibraryClient feed = LibraryClient.connecting(venue, 9_999);
        venue.runMillis(100);
        setSpeeds(8, 10, 11);
        for (int millis = 0; millis < 15_000; millis++) {
            send(List.of(feed), 4);
            send(quiet, millis % 5 == 0 ? 1 : 0);
            send(loud, 22);
            venue.runMillis(1);
        }
        finish();

        assertThat(feed.longestWaitMillis).isLessThan(2_000);
        assertThat(longestWaitMillis(quiet)).isLessThan(2_000);
    }

    /** In order of arrival the backlog takes 1.5 s. If new requests could pass it, the last of it would wait for 2.5 s. */
    @Test
    void theBacklogOfAnOutageGoesBeforeWhatIsSentAfterIt() {
        List<LibraryClient> small = connect(900);
        List<LibraryClient> busy = connect(30);
        setSpeeds(100, 100, 100);
        Map<LibraryClient, Long> firstAfterOutage = new HashMap<>();

        for (int millis = -5_750; millis < 2_000; millis++) {
            venue.quorum = millis < -3_750 || millis >= 0;
            if (millis == 0) {
                all.forEach(client -> firstAfterOutage.put(client, client.session.nextClientOrderId()));
            }
            send(small, 20);
            send(busy, 20);
            venue.runMillis(1);
        }
        assertThat(all).allMatch(client -> client.outcomes().size() + 1 >= firstAfterOutage.get(client));
    }

    private List<LibraryClient> connect(int count) {
        venue.setSocketBytes(1 << 20);
        int firstId = LAST_OF_CROWD + 1 + all.size();
        IntStream.range(firstId, firstId + count).forEach(venue::openSession);
        venue.runMillis(1);
        List<LibraryClient> clients = IntStream.range(firstId, firstId + count)
                .mapToObj(id -> LibraryClient.connecting(venue, id))
                .toList();
        all.addAll(clients);
        venue.runMillis(1_000);
        return clients;
    }

    private void setSpeeds(int... recordsPerMilli) {
        for (int i = 0; i < recordsPerMilli.length; i++) {
            venue.gateway(i + 1).recordsPerCycle = recordsPerMilli[i];
        }
    }

    private void send(List<LibraryClient> clients, int orders) {
        for (int i = 0; i < orders; i++) {
            clients.get(Math.floorMod(++sent * 0x9E3779B9 >> 8, clients.size())).order();
        }
    }

    private void flood(List<LibraryClient> clients, int millis) {
        for (int elapsed = 0; elapsed < millis; elapsed++) {
            send(clients, 30);
            venue.runMillis(1);
        }
    }

    private void finish() {
        setSpeeds(1_000, 1_000, 1_000);
        venue.runMillis(1_000);
    }

    private long behind(int gateway) {
        return venue.sequence.entries.size() - venue.gateway(gateway).certified();
    }

    private static long longestWaitMillis(List<LibraryClient> clients) {
        return clients.stream()
                .mapToLong(client -> client.longestWaitMillis)
                .max()
                .orElseThrow();
    }
}
