package meridian.harness.gateway;

import static meridian.protocol.soup.Soup.LOGIN_ACCEPTED;
import static meridian.protocol.soup.Soup.SEQUENCED_DATA;
import static meridian.protocol.soup.Soup.UNSEQUENCED_DATA;
import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.util.List;
import java.util.concurrent.Future;
import meridian.client.Response;
import meridian.client.SessionConfig;
import meridian.harness.gateway.ClientUnderTest.Report;
import meridian.operator.venue.Venue;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/**
 * What every client must do when it loses its connection. Each order rests at a price of its own, by which the client's
 * report is compared with what the venue really did.
 */
abstract class ReconnectScenarios {
    private static final int BITCOIN = 1;
    private static final long HUNDREDTH = 1_000_000;
    private static final long FIRST = 5_900_100;
    private static final long SECOND = 5_900_200;
    private static final long RIVALS = 5_900_900;

    private FaultyProxy proxy;
    private ClientUnderTest client;
    private long firstResponse;

    /** A session without cancel-on-disconnect, at a venue that lists {@link #BITCOIN} near 60,000.00. */
    abstract SessionConfig session();

    abstract ClientUnderTest start(SessionConfig config) throws IOException;

    abstract Venue operator();

    @BeforeEach
    void logInThroughTheProxy() throws IOException {
        try (NassauClient before = anotherClient(0)) {
            firstResponse = before.ownLogin().number() + 1;
        }
        proxy = new FaultyProxy(session().gateways());
        client = start(new SessionConfig(
                proxy.addresses(), session().sessionId(), session().password()));
    }

    @AfterEach
    void stop() {
        proxy.close();
        if (client != null) {
            client.close();
        }
    }

    @Test
    void anOrderThatWasLostIsSentAgain() throws Exception {
        buyUntil(proxy.cutAt(UNSEQUENCED_DATA), FIRST);
        proxy.mend();
        buy(SECOND);

        expectAcceptedOnce(FIRST, SECOND);
    }

    @Test
    void anOrderWhoseOutcomeWasLostExecutesOnce() throws Exception {
        buyUntil(proxy.cutAt(SEQUENCED_DATA), FIRST);
        proxy.mend();
        buy(SECOND);

        expectAcceptedOnce(FIRST, SECOND);
    }

    @Test
    void aLoginWhoseAnswerWasLostIsNoRival() throws Exception {
        buyUntil(proxy.cutAt(SEQUENCED_DATA), FIRST);
        Future<?> loginLost = proxy.cutAt(LOGIN_ACCEPTED);
        proxy.mend();
        loginLost.get();
        proxy.mend();
        buy(SECOND);

        expectAcceptedOnce(FIRST, SECOND);
    }

    @Test
    void aSilentGatewayIsLeft() throws Exception {
        buyUntil(proxy.freezeAt(SEQUENCED_DATA), FIRST);
        buy(SECOND);

        expectAcceptedOnce(FIRST, SECOND);
    }

    @Test
    void anotherLoginThatSentNothingDoesNoHarm() throws Exception {
        proxy.cut();
        anotherClient(0).close();
        proxy.mend();
        buy(FIRST);

        expectAcceptedOnce(FIRST);
    }

    @Test
    void anIdleClientStopsIfAnotherHasTraded() throws Exception {
        proxy.cut();
        aRivalBuys();
        proxy.mend();
        buy(FIRST);

        expectItStopsHavingReported();
        assertThat(acceptedByTheVenue()).containsExactly(RIVALS);
    }

    @Test
    void anothersOutcomeIsNotTakenForThatOfALostOrder() throws Exception {
        buyUntil(proxy.cutAt(UNSEQUENCED_DATA), FIRST);
        aRivalBuys();
        proxy.mend();

        expectItStopsHavingReported();
        assertThat(acceptedByTheVenue()).containsExactly(RIVALS);
    }

    @Test
    void itsOwnOutcomeIsReportedBeforeItStopsAtAnothers() throws Exception {
        buyUntil(proxy.cutAt(SEQUENCED_DATA), FIRST);
        aRivalBuys();
        proxy.mend();
        buy(SECOND);

        expectItStopsHavingReported(FIRST);
        assertThat(acceptedByTheVenue()).containsExactly(FIRST, RIVALS);
    }

    @Test
    void aClientWhoseSessionIsDisabledStopsTrying() throws Exception {
        setDisabled(true);
        try {
            buy(FIRST);

            Report report = client.finish();
            assertThat(report.acceptedPrices()).isEmpty();
            assertThat(report.error()).contains("the session is disabled");
        } finally {
            setDisabled(false);
        }
        assertThat(acceptedByTheVenue()).isEmpty();
    }

    private void setDisabled(boolean disabled) {
        operator().request(operator -> operator.disableSession(session().sessionId(), disabled));
    }

    private void buy(long price) {
        client.buy(BITCOIN, price, HUNDREDTH);
    }

    private void buyUntil(Future<?> fault, long price) throws Exception {
        buy(price);
        fault.get();
    }

    private void aRivalBuys() throws IOException {
        try (NassauClient rival = anotherClient(0)) {
            long id = rival.ownLogin().nextClientOrderId();
            rival.buy(id, BITCOIN, RIVALS, HUNDREDTH);
            rival.readUntil(() -> rival.responses.stream().anyMatch(response -> response.clientOrderId() == id));
        }
    }

    private void expectAcceptedOnce(Long... prices) throws Exception {
        assertThat(client.finish()).isEqualTo(new Report(List.of(prices), ""));
        assertThat(acceptedByTheVenue()).containsExactly(prices);
    }

    private void expectItStopsHavingReported(Long... prices) throws Exception {
        Report report = client.finish();
        assertThat(report.acceptedPrices()).containsExactly(prices);
        assertThat(report.error()).contains("another client has used client order ID");
    }

    private List<Long> acceptedByTheVenue() throws IOException {
        client.close();
        long end;
        try (NassauClient after = anotherClient(0)) {
            end = after.ownLogin().number();
        }
        try (NassauClient replay = anotherClient(firstResponse)) {
            replay.readUntil(() -> firstResponse + replay.responses.size() > end);
            return replay.responses.stream()
                    .filter(Response.OrderAccepted.class::isInstance)
                    .map(accepted -> ((Response.OrderAccepted) accepted).price())
                    .toList();
        }
    }

    private NassauClient anotherClient(long fromResponse) throws IOException {
        SessionConfig session = session();
        return new NassauClient(session.gateways().get(0), session.sessionId(), session.password(), fromResponse);
    }
}
