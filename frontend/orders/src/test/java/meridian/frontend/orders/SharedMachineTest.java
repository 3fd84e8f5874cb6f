package meridian.frontend.orders;

import static meridian.frontend.orders.BareClient.loggedIn;
import static meridian.frontend.orders.SteppedVenue.ALICE;
import static meridian.frontend.orders.SteppedVenue.FIRST_OF_CROWD;
import static meridian.frontend.orders.SteppedVenue.LAST_OF_CROWD;
import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** What a desk hears from its own machine does not show that it can hear the others. Two front ends share one here. */
@Tag("slow")
class SharedMachineTest {
    private static final String SHARED = "10.0.3.1";

    private final SteppedVenue venue = SteppedVenue.onMachines(SHARED, SHARED, "10.0.3.2", "10.0.3.3");
    private final List<SteppedFrontEnd> neighbours = venue.frontEnds().subList(0, 2);

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void whenTheMachineIsCutOffBothLoseTheirStockClients(boolean withTheLeader) {
        List<BareClient> stock = List.of(loggedIn(venue, 1, ALICE, 0), loggedIn(venue, 2, FIRST_OF_CROWD, 0));
        venue.runMillis(1_000);
        cutOff(withTheLeader);
        venue.runMillis(1_600);

        assertThat(stock).allMatch(client -> client.closed);
    }

    /** A leader that has lost its followers takes a while to say so, and longer on a busy machine. */
    @Test
    void norDoesALeaderThatIsCutOffWithItKeepThem() {
        BareClient stock = loggedIn(venue, 1, ALICE, 0);
        venue.frontEnd(2).kill();
        venue.runMillis(1_000);
        cutOff(true);
        venue.runMillis(1_600);

        assertThat(stock.closed).isTrue();
    }

    @Test
    void whenItsLinkIsNarrowBothAreLeftInTime() {
        venue.setSocketBytes(1 << 20);
        List<LibraryClient> busy = IntStream.rangeClosed(FIRST_OF_CROWD, LAST_OF_CROWD)
                .mapToObj(id -> new LibraryClient(venue, id))
                .filter(client -> neighbours.contains(client.frontEnd()))
                .toList();
        venue.runMillis(1_000);
        for (SteppedFrontEnd narrow : neighbours) {
            narrow.downlink.bytesPerMilli = 66;
            part(narrow);
        }
        for (int order = 0; order < 7_000 * 4; order++) {
            busy.get(order % busy.size()).order();
            venue.runMillis(order % 4 == 0 ? 1 : 0);
        }
        venue.runMillis(2_000);

        assertThat(busy).allMatch(client -> client.worstWaitMillis() < 2_000);
    }

    /** One replica still answers their pings, but its stream stands still. */
    private void cutOff(boolean withTheLeader) {
        SteppedReplica beside = venue.frontEnd(1).replicas().stream()
                .filter(venue.frontEnd(2).replicas()::contains)
                .findFirst()
                .orElseThrow();
        beside.cutFromStream = true;
        for (SteppedFrontEnd alone : neighbours) {
            part(alone);
            alone.cutFromSequencers = !withTheLeader;
            alone.entrances.forEach(entrance -> entrance.mostPerPoll = 0);
            for (SteppedReplica replica : venue.replicas()) {
                if (replica != beside) {
                    replica.host.cutWayTo(alone.host);
                    alone.host.cutWayTo(replica.host);
                }
            }
        }
    }

    private static void part(SteppedFrontEnd frontEnd) {
        frontEnd.downlink.partedFromFrontEnds = true;
        frontEnd.downlink.stillReached = SHARED;
    }
}
