package meridian.frontend.orders;

import static org.assertj.core.api.Assertions.assertThat;

import meridian.protocol.soup.Notice.Code;
import meridian.protocol.soup.Soup;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** T3: however far a login has got when an outage begins, waiting as the protocol asks is no error. */
@Tag("slow")
class LoginInAnOutageTest {
    private final SteppedVenue venue = new SteppedVenue();

    @ParameterizedTest
    @ValueSource(ints = {0, 1, 2, 3, 4, 5, 6})
    void aLoginIsAcceptedOrToldToTryAgain(int millisBeforeTheOutage) {
        BareClient client = new BareClient(venue, 1).logIn(SteppedVenue.ALICE, SteppedVenue.PASSWORD, 0);
        venue.runMillis(millisBeforeTheOutage);
        venue.quorum = false;

        for (int second = 1; second <= 70 && !client.closed; second++) {
            client.send(Soup.packet(Soup.CLIENT_HEARTBEAT));
            venue.runMillis(1_000);
            assertThat(client.accepted || client.closed || second < 3).isTrue();
        }

        assertThat(client.accepted ? !client.closed : client.lastNotice().code() == Code.TRY_AGAIN)
                .isTrue();
        venue.quorum = true;
        venue.runMillis(300);
        assertThat(BareClient.loggedIn(venue, 2, SteppedVenue.ALICE, 0).accepted)
                .isTrue();
    }
}
