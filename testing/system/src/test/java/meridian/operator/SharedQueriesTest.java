package meridian.operator;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.util.Optional;
import meridian.client.query.GuestQueries;
import meridian.client.query.QueryException;
import meridian.operator.cluster.Await;
import meridian.operator.venue.ExampleVenue;
import meridian.operator.venue.Venue;
import org.junit.jupiter.api.Test;

/** The web server asks for all of its keys over one such connection. */
class SharedQueriesTest extends HistoryScene {
    @Test
    void aConnectionFromBeforeARestartOfTheVenueAnswersInTheNewTimeline() {
        create(layout());
        form();
        String password = cluster.passwords().of(ExampleVenue.ALICE);
        try (SharedConnection shared =
                new SharedConnection(Venue.queryPorts(cluster.cluster()), ExampleVenue.ALICE, password)) {
            long before = presentTimeline();
            awaitAnswer(shared, password, before);

            cluster.process("sequencer-1").kill();
            cluster.start("sequencer-1");
            cluster.awaitReady(PATIENCE);
            long after = presentTimeline();

            assertThat(after).isNotEqualTo(before);
            try (GuestQueries late = shared.guest(ExampleVenue.ALICE, password, before)) {
                assertThatThrownBy(() -> late.account(ExampleVenue.ALICE))
                        .as("an answer from the new timeline, on a connection that names the old")
                        .isInstanceOf(QueryException.class);
            }
            awaitAnswer(shared, password, after);
        }
    }

    private long presentTimeline() {
        long now = cluster.venue().presentSequence();
        return cluster.venue()
                .query(client -> client.atLeast(now).reference())
                .timelines()
                .present();
    }

    private static void awaitAnswer(SharedConnection shared, String password, long timeline) {
        Await.until("an answer", PATIENCE, () -> {
            try (GuestQueries guest = shared.guest(ExampleVenue.ALICE, password, timeline)) {
                guest.account(ExampleVenue.ALICE);
                return Optional.empty();
            } catch (QueryException e) {
                return Optional.of(e.getMessage());
            }
        });
    }
}
