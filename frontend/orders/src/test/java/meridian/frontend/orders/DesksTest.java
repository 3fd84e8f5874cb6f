package meridian.frontend.orders;

import static meridian.frontend.orders.BareClient.loggedIn;
import static meridian.frontend.orders.SteppedVenue.ALICE;
import static meridian.frontend.orders.SteppedVenue.FIRST_OF_CROWD;
import static meridian.frontend.orders.SteppedVenue.LAST_OF_CROWD;
import static meridian.frontend.orders.SteppedVenue.PASSWORD;
import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import java.util.stream.IntStream;
import meridian.protocol.RecordKind;
import meridian.protocol.soup.Notice.Code;
import org.junit.jupiter.api.Test;

/** Front ends with three desks, which take new connections in turn. */
class DesksTest {
    private static final int CONNECTIONS = 30;

    private final SteppedVenue venue = new SteppedVenue(CONNECTIONS, 3);

    @Test
    void aSessionMovesFromDeskToDeskWithoutLosingAResponseOrBeingTakenForAbandoned() {
        BareClient previous = loggedIn(venue, 1, ALICE, 1);
        for (int move = 1; move <= 4; move++) {
            previous.orders(move, move);
            venue.runMillis(10);
            BareClient next = loggedIn(venue, 1, ALICE, 1);
            venue.runMillis(100);
            assertThat(previous.lastNotice().code()).isEqualTo(Code.REPLACED);
            previous = next;
        }
        venue.restart(
                2); // Once its last life has been silent for long enough, every replica looks for abandoned sessions.
        previous.orders(5, 5);
        venue.runMillis(4_000);

        assertThat(previous.outcomes()).containsExactly(1L, 2L, 3L, 4L, 5L);
        assertThat(previous.link.isOpen()).isTrue();
        assertThat(venue.frontEnd(1).gauge("sessions")).isEqualTo(1);
    }

    @Test
    void ofLoginsThatRaceAtDifferentDesksOneIsLeft() {
        List<BareClient> rivals =
                IntStream.range(0, 3).mapToObj(desk -> new BareClient(venue, 1)).toList();
        rivals.forEach(rival -> rival.logIn(ALICE, PASSWORD, 0));
        venue.runMillis(200);

        assertThat(rivals).filteredOn(rival -> rival.link.isOpen()).hasSize(1);
        // Each login had a turn of its own: no two desks took the same one for theirs.
        assertThat(venue.count(RecordKind.LOGIN, ALICE)).isEqualTo(3);
    }

    @Test
    void theDesksShareTheFrontEndsLimitAndReportAsOne() {
        for (int session = FIRST_OF_CROWD; session <= LAST_OF_CROWD; session++) {
            new BareClient(venue, 1).logIn(session, PASSWORD, 0);
            venue.runMillis(10);
        }

        assertThat(venue.frontEnd(1).gauge("sessions")).isEqualTo(CONNECTIONS);
    }
}
