package meridian.frontend.orders;

import static meridian.frontend.orders.BareClient.loggedIn;
import static meridian.frontend.orders.SteppedVenue.ALICE;
import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import java.util.Objects;
import meridian.protocol.soup.Soup;
import org.agrona.ExpandableArrayBuffer;
import org.agrona.concurrent.UnsafeBuffer;
import org.junit.jupiter.api.Test;
import org.junitpioneer.jupiter.ExpectedToFail;

/** What a desk tells the archive that it may drop first. */
class DeliveryReportTest {
    /** And too few for their client to be dropped as a slow reader. */
    private static final int ORDERS_THAT_FILL_A_SOCKET = 1_000;

    private final SteppedVenue venue = new SteppedVenue();

    @Test
    void responsesCountAsDeliveredOnceTheirConnectionHasOutlivedThem() {
        BareClient alice = loggedIn(venue, 1, ALICE, 1);
        alice.orders(1, 10);
        stay(alice, 41);

        assertThat(reported()).containsOnly(List.of(1L, 11L));
    }

    @Test
    void whatWasWrittenToAConnectionThatThenFellSilentDoesNot() {
        BareClient alice = loggedIn(venue, 1, ALICE, 1);
        stay(alice, 19);
        alice.orders(1, 10);
        venue.runMillis(25_000);

        assertThat(alice.closed).isTrue();
        assertThat(reported()).isEmpty();
    }

    @Test
    void norDoesWhatALoginThatStartsFromNowHasPassedOver() {
        BareClient earlier = loggedIn(venue, 1, ALICE, 1);
        earlier.orders(1, 10);
        venue.runMillis(100);
        BareClient alice = loggedIn(venue, 1, ALICE, 0);
        long first = alice.last().header().number();
        stay(alice, 41);

        assertThat(reported()).containsOnly(List.of(first, first));
    }

    @Test
    void norDoesWhatTheSocketHasNotTaken() {
        BareClient alice = loggedIn(venue, 1, ALICE, 1);
        alice.link.pauseReading(true);
        alice.orders(1, ORDERS_THAT_FILL_A_SOCKET);
        stay(alice, 61);

        assertThat(venue.frontEnd(1).gauge("closed_slow_reader")).isZero();
        assertThat(reported()).allMatch(run -> run.get(1) <= ORDERS_THAT_FILL_A_SOCKET);
    }

    @Test
    @ExpectedToFail(
            value = "K5: a client acknowledges no response, so what waits in its socket passes for delivered",
            withExceptions = AssertionError.class)
    void norDoesWhatAClientThatStillSendsHeartbeatsHasNotRead() {
        BareClient alice = loggedIn(venue, 1, ALICE, 1);
        alice.link.pauseReading(true);
        alice.orders(1, 10);
        stay(alice, 41);

        assertThat(reported()).allMatch(run -> run.get(1) == 1);
    }

    private void stay(BareClient client, int seconds) {
        ExpandableArrayBuffer packet = new ExpandableArrayBuffer();
        int length = Soup.data(packet, Soup.CLIENT_HEARTBEAT, packet, 0, 0);
        for (int second = 0; second < seconds; second++) {
            client.send(new UnsafeBuffer(packet, 0, length));
            venue.runMillis(1_000);
        }
    }

    private List<List<Long>> reported() {
        return venue.replicas().stream()
                .map(replica -> replica.delivered.get(ALICE))
                .filter(Objects::nonNull)
                .toList();
    }
}
