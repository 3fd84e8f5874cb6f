package meridian.client.session;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;

class VenueTimeTest {
    private final VenueTime time = new VenueTime();

    @Test
    void aReplayedResponseDoesNotTurnTheEstimateBack() {
        time.stampedBefore(1_000, 0);
        time.stampedBefore(200, 10);

        assertThat(time.at(50)).isEqualTo(1_050);
    }

    @Test
    void aTimeNoticeThatWasHeldUpDoesNotUseUpTheNextOrdersLifetime() {
        time.stampedBefore(0, 0);
        time.stampedAt(60_000_000_000L, 63_000_000_000L);

        assertThat(time.at(63_000_000_000L)).isGreaterThan(62_900_000_000L);
    }

    @Test
    void anOutcomeCorrectsALocalClockThatRunsFast() {
        time.stampedBefore(1_000, 0);
        time.stampedAfter(1_090, 100);

        assertThat(time.at(100)).isEqualTo(1_090);
    }
}
