package meridian.frontend.orders;

import static meridian.frontend.orders.BareClient.loggedIn;
import static meridian.frontend.orders.SteppedVenue.ALICE;
import static meridian.frontend.orders.SteppedVenue.BOB;
import static org.assertj.core.api.Assertions.assertThat;

import meridian.client.Response;
import meridian.protocol.Credential;
import meridian.protocol.sbe.ChangeCredentialEncoder;
import meridian.protocol.sbe.DepositEncoder;
import meridian.protocol.sbe.RejectReason;
import meridian.protocol.sbe.SessionKind;
import meridian.protocol.soup.Notice.Code;
import org.agrona.DirectBuffer;
import org.junit.jupiter.api.Test;

/** A session that is disabled, or whose password is changed, while somebody is using it. */
class EndedAccessTest {
    private static final int OPERATOR = 99;

    private final SteppedVenue venue = new SteppedVenue();

    @Test
    void anOperatorWhosePasswordIsChangedMovesNoMoreMoneyAndHearsNoMore() {
        BareClient operator = operator();
        venue.frontEnd(1).downlink.cut = true; // So that it takes her deposit before it knows.
        venue.changePassword(OPERATOR, "brand.new");
        operator.request(deposit(1));
        venue.runMillis(10);
        venue.frontEnd(1).downlink.cut = false;
        venue.runMillis(10);

        assertThat(operator.closed).isTrue();
        assertThat(operator.responses).hasExactlyElementsOfTypes(Response.LoggedIn.class, Response.LoggedOut.class);

        BareClient successor = new BareClient(venue, 2).logIn(OPERATOR, "brand.new", 3);
        venue.runMillis(10);
        assertThat(((Response.Rejected) successor.responses.get(0)).reason()).isEqualTo(RejectReason.LoginEnded);
        successor.request(deposit(2));
        venue.runMillis(10);
        assertThat(successor.last()).isInstanceOf(Response.Done.class);
    }

    @Test
    void anOperatorWhoChangesHerOwnPasswordHearsDoneFirst() {
        BareClient operator = operator();
        operator.request(Messages.of(
                new ChangeCredentialEncoder(),
                change -> change.clientOrderId(1)
                        .sessionId(OPERATOR)
                        .putCredential(Credential.of("brand.new"), 0, Credential.LENGTH)));
        venue.runMillis(10);

        assertThat(operator.responses)
                .hasExactlyElementsOfTypes(Response.LoggedIn.class, Response.Done.class, Response.LoggedOut.class);
        assertThat(operator.closed).isTrue();
    }

    @Test
    void aDisabledSessionHearsOfItsCancelledOrdersAndGivesUp() {
        LibraryClient alice = new LibraryClient(venue, ALICE);
        LibraryClient bob = new LibraryClient(venue, BOB);
        alice.order();
        venue.runMillis(10);

        venue.disableSession(ALICE, true);
        venue.runMillis(1_000);

        assertThat(alice.responses)
                .hasExactlyElementsOfTypes(
                        Response.LoggedIn.class,
                        Response.OrderAccepted.class,
                        Response.OrderCancelled.class,
                        Response.LoggedOut.class);
        assertThat(alice.failure).isEqualTo("the session is disabled");
        assertThat(venue.core().session(ALICE).epoch()).isOne();
        assertThat(bob.logins).isOne();

        venue.disableSession(ALICE, false);
        assertThat(loggedIn(venue, 1, ALICE, 0).accepted).isTrue();
    }

    @Test
    void onlyWhoeverHasThePasswordIsToldThatTheSessionIsDisabled() {
        venue.disableSession(ALICE, true);
        BareClient owner = loggedIn(venue, 1, ALICE, 0);
        BareClient stranger = new BareClient(venue, 2).logIn(ALICE, "guess", 0);
        venue.runMillis(600);

        assertThat(owner.rejection).isEqualTo('A');
        assertThat(owner.lastNotice().text()).contains("disabled");
        assertThat(stranger.lastNotice().text()).doesNotContain("disabled");
    }

    @Test
    void aLaggingFrontEndGivesADisabledSessionNothing() {
        loggedIn(venue, 1, ALICE, 0).orders(1, 10);
        venue.runMillis(10);
        venue.holdBackReplicasOf(2);
        venue.disableSession(ALICE, true);
        BareClient late = loggedIn(venue, 2, ALICE, 0);
        venue.releaseReplicas();
        venue.runMillis(20);

        assertThat(late.accepted).isFalse();
        assertThat(late.codes()).containsExactly(Code.TRY_AGAIN);
    }

    @Test
    void aLaggingFrontEndDoesNotTellASessionThatHasBeenEnabledToGiveUp() {
        venue.disableSession(ALICE, true);
        for (int tenth = 1; tenth <= 13; tenth++) {
            venue.lagReplicasOf(1, 50L * tenth);
            venue.runMillis(100);
        }
        venue.disableSession(ALICE, false);
        BareClient alice = loggedIn(venue, 1, ALICE, 0);
        venue.runMillis(600);

        assertThat(alice.codes()).containsExactly(Code.TRY_AGAIN);
    }

    private BareClient operator() {
        venue.openSession(OPERATOR, SessionKind.Operator);
        return loggedIn(venue, 1, OPERATOR, 0);
    }

    private static DirectBuffer deposit(long clientOrderId) {
        return Messages.of(
                new DepositEncoder(),
                deposit -> deposit.clientOrderId(clientOrderId)
                        .accountId(1)
                        .assetId((short) 1)
                        .amount(100)
                        .reference(1_000 + clientOrderId));
    }
}
