package meridian.frontend.orders;

import static meridian.frontend.orders.BareClient.loggedIn;
import static meridian.frontend.orders.SteppedVenue.ALICE;
import static org.assertj.core.api.Assertions.assertThat;

import java.nio.charset.StandardCharsets;
import java.util.List;
import java.util.Objects;
import meridian.delivery.DeliveryReport;
import meridian.protocol.soup.Receipt;
import meridian.protocol.soup.Soup;
import org.agrona.ExpandableArrayBuffer;
import org.agrona.concurrent.UnsafeBuffer;
import org.junit.jupiter.api.Test;

/** What a desk tells the archive that it may drop first. */
class DeliveryReportTest {
    /** And too few for their client to be dropped as a slow reader. */
    private static final int ORDERS_THAT_FILL_A_SOCKET = 1_000;

    private final SteppedVenue venue = new SteppedVenue();

    @Test
    void responsesCountAsDeliveredOnceTheirClientSaysThatItHasThem() {
        BareClient alice = loggedIn(venue, 1, ALICE, 1);
        alice.orders(1, 10);
        stay(alice, 1);
        alice.send(Receipt.encode(1, 9));
        stay(alice, 40);

        assertThat(reported()).containsOnly(List.of(1L, 9L));
    }

    @Test
    void aReceiptThatCannotBeTrueIsIgnored() {
        BareClient alice = loggedIn(venue, 1, ALICE, 1);
        for (String text : List.of("1 2", "0 1", "-1 1", "1", "1 ", "", "1 1 1", "1 18446744073709551617")) {
            alice.send(new UnsafeBuffer(("+received " + text).getBytes(StandardCharsets.US_ASCII)));
        }
        alice.orders(1, 10);
        stay(alice, 41);

        assertThat(alice.closed).isFalse();
        assertThat(reported()).isEmpty();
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
        LibraryClient alice = new LibraryClient(venue, ALICE);
        venue.runMillis(41_000);
        long first = alice.responses.get(0).header().number();
        assertThat(reported()).containsOnly(List.of(first, first));

        alice.session.changeGateway();
        venue.runMillis(41_000);
        assertThat(reported()).anyMatch(run -> run.get(1) > first).allMatch(run -> run.get(0) == first);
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
    void norDoesWhatAClientThatStillSendsHeartbeatsHasNotRead() {
        BareClient alice = loggedIn(venue, 1, ALICE, 1);
        alice.link.pauseReading(true);
        alice.orders(1, 10);
        stay(alice, 41);

        assertThat(reported()).allMatch(run -> run.get(1) == 1);
    }

    @Test
    void aFrontEndIsNotBelievedAboutWhatDoesNotExistYet() {
        loggedIn(venue, 1, ALICE, 1);

        forge(1, Long.MAX_VALUE);
        assertThat(reported()).isEmpty();
        forge(1, 1);
        assertThat(reported()).containsOnly(List.of(1L, 1L));
    }

    /** A change of password logs a session out, and so ends what a thief can do with the old one. */
    @Test
    void norAboutASessionThatHasLeft() {
        loggedIn(venue, 1, ALICE, 1).link.close();
        venue.runMillis(100);

        forge(1, 2);

        assertThat(reported()).isEmpty();
    }

    private void forge(long from, long through) {
        DeliveryReport report = new DeliveryReport(venue.frontEnd(1).seizeLinksToReplicas(), 0);
        report.add(ALICE, from, through);
        report.send();
        venue.runMillis(100);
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
