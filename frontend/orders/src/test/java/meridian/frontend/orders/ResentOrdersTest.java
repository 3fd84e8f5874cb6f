package meridian.frontend.orders;

import static meridian.frontend.orders.SteppedVenue.ALICE;
import static org.assertj.core.api.Assertions.assertThat;

import meridian.client.Response;
import meridian.protocol.sbe.RejectReason;
import meridian.protocol.soup.Soup;
import org.agrona.concurrent.UnsafeBuffer;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;
import org.junitpioneer.jupiter.ExpectedToFail;

/** A resend gives an order no new life, although its deadline is 0 (TG3). */
class ResentOrdersTest {
    private final SteppedVenue venue = SteppedVenue.onTheNewestVersion();
    private final BareClient first;

    ResentOrdersTest() {
        venue.startTimeline(0);
        venue.runMillis(20);
        first = BareClient.loggedIn(venue, 1, ALICE, 0);
    }

    @Test
    void anOrderWithoutADeadlineGetsNoFreshOneWhenItIsResent() {
        venue.runMillis(5_000);
        BareClient second = resume(first, 2);

        expectLate(outcome(second, Messages.order(1)));

        venue.runMillis(1_100);
        assertThat(outcome(second, Messages.order(2))).isInstanceOf(Response.OrderAccepted.class);
    }

    @Test
    void howeverLongAfterTheLoginThatIs() {
        BareClient second = resume(first, 2);
        venue.runMillis(5_000);

        expectLate(outcome(second, Messages.order(1)));
    }

    @Test
    void evenIfTheClientHasHungUpMeanwhile() {
        BareClient second = resume(first, 2);
        venue.runMillis(5_000);
        second.link.close();
        venue.runMillis(20);

        expectLate(outcome(resume(second, 1), Messages.order(1)));
    }

    @Test
    void norDoesOneThatHasWaitedInTheSocketOfAFrontEndThatStoodStill() {
        venue.frontEnd(1).frozen = true;
        first.request(Messages.order(1));
        venue.runMillis(2_500);
        venue.frontEnd(1).wakeBeforeReading();
        venue.runMillis(50);

        expectLate(first.last());
    }

    /** The later ones stand for what the first reads have left in the socket. */
    @Test
    void howeverManyReadsItTakesToReachIt() {
        afterAStall(4, 100, 80);

        expectLate(first.last());
    }

    @ParameterizedTest
    @CsvSource({"2, 10", "12, 100"})
    void butASessionThatGoesOnSendingBurstsIsNotLateForEver(int bursts, int orders) {
        afterAStall(bursts, orders, 250);

        assertThat(first.last()).isInstanceOf(Response.OrderAccepted.class);
    }

    private void afterAStall(int bursts, int orders, int apartMillis) {
        venue.frontEnd(1).frozen = true;
        venue.runMillis(2_500);
        venue.frontEnd(1).wakeBeforeReading();
        for (long id = 1; id <= (long) bursts * orders; id++) {
            first.request(Messages.order(id));
            venue.runMillis(id % orders == 0 ? apartMillis : 0);
        }
    }

    @Test
    void aRestartedProgramThatAsksForNoOldResponseTradesAtOnce() {
        first.reset.run();
        venue.runMillis(5_000);

        assertThat(outcome(BareClient.loggedIn(venue, 2, ALICE, 0), Messages.order(1)))
                .isInstanceOf(Response.OrderAccepted.class);
    }

    @Test
    void norAfterAnOutageInWhichItsFrontEndDied() {
        outcome(first, Messages.order(1));
        venue.quorum = false;
        first.request(Messages.order(2));
        venue.runMillis(8_000);
        venue.frontEnd(1).kill();
        venue.quorum = true;
        venue.runMillis(300);

        expectLate(outcome(resume(first, 2), Messages.order(2)));
    }

    @Test
    void norAfterAConnectionOnWhichNothingWasResent() {
        venue.runMillis(5_000);
        BareClient second = resume(first, 2);
        second.link.close();
        venue.runMillis(20);

        expectLate(outcome(resume(second, 1), Messages.order(1)));
    }

    @Test
    void norAfterAConnectionThatWasReset() {
        first.reset.run();
        venue.runMillis(5_000);

        expectLate(outcome(resume(first, 2), Messages.order(1)));
    }

    @Test
    void butAQuickMoveCostsItNothing() {
        venue.runMillis(5_000);
        outcome(first, Messages.order(1));
        venue.runMillis(800);

        assertThat(outcome(resume(first, 2), Messages.order(2))).isInstanceOf(Response.OrderAccepted.class);
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void andAProgramMayConnectForEachOrder(boolean saysGoodbye) {
        BareClient client = first;
        for (int id = 1; id <= 4; id++) {
            if (saysGoodbye) {
                client.send(Soup.packet(Soup.LOGOUT_REQUEST));
            } else {
                client.link.close();
            }
            venue.runMillis(5_000);
            client = resume(client, 1 + id % 2);

            assertThat(outcome(client, Messages.order(id))).isInstanceOf(Response.OrderAccepted.class);
        }
    }

    @Test
    @ExpectedToFail(value = "TG3: it has the bytes of such a program", withExceptions = AssertionError.class)
    void anOrderThatAProxySwallowedBeforeItHungUpGetsNoFreshDeadline() {
        first.link.close();
        venue.runMillis(5_000);

        expectLate(outcome(resume(first, 2), Messages.order(1)));
    }

    private BareClient resume(BareClient earlier, int frontEnd) {
        BareClient client =
                BareClient.loggedIn(venue, frontEnd, ALICE, earlier.last().number() + 1);
        assertThat(client.accepted).isTrue();
        return client;
    }

    private Response outcome(BareClient client, UnsafeBuffer order) {
        client.request(order);
        venue.runMillis(10);
        return client.last();
    }

    private static void expectLate(Response outcome) {
        assertThat(outcome)
                .isInstanceOfSatisfying(
                        Response.Rejected.class,
                        rejected -> assertThat(rejected.reason()).isEqualTo(RejectReason.DeadlinePassed));
    }
}
