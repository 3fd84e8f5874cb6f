package meridian.frontend.orders;

import static meridian.frontend.orders.BareClient.loggedIn;
import static meridian.frontend.orders.SteppedVenue.ALICE;
import static org.assertj.core.api.Assertions.assertThat;

import meridian.protocol.soup.Notice.Code;
import org.junit.jupiter.api.Test;

class HaltTest {
    private final SteppedVenue venue = new SteppedVenue();

    @Test
    void aTraderIsToldOnceThatTradingIsHaltedAndLaterGetsTheOutcome() {
        BareClient alice = loggedIn(venue, 1, ALICE, 0);
        for (SteppedReplica replica : venue.replicas()) {
            replica.cutFromStream = true;
            replica.haltedAt = venue.sequence.entries.size() + 1L;
        }

        alice.orders(1, 1);
        venue.runMillis(5_000);
        assertThat(alice.codes())
                .containsSubsequence(Code.UNAVAILABLE, Code.HALTED)
                .containsOnlyOnce(Code.HALTED);
        assertThat(alice.outcomes()).isEmpty();

        venue.releaseReplicas();
        venue.runMillis(2_000);
        assertThat(alice.codes()).containsSubsequence(Code.HALTED, Code.AVAILABLE);
        assertThat(alice.outcomes()).containsExactly(1L);
    }
}
