package meridian.replica.snapshot;

import static meridian.replica.snapshot.SnapshotOnDemand.NONE;
import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;

class SnapshotOnDemandTest {
    private static final long SECOND = 1_000_000_000;

    private final SnapshotOnDemand demand = new SnapshotOnDemand(1_000);

    @Test
    void askersShareOneNewSnapshotWhenTheLastIsOld() {
        demand.update(0, true, 1_300, 1_000);
        assertThat(demand.wantsMarker(1_000)).isFalse();

        var first = demand.ask(0);
        assertThat(demand.wantsMarker(1_000)).isTrue();
        demand.update(SECOND, false, 1_310, 1_000);
        var second = demand.ask(SECOND);
        assertThat(demand.wantsMarker(1_310)).isFalse();
        assertThat(first).isNotDone();
        demand.update(2 * SECOND, true, 1_320, 1_310);

        assertThat(first).isCompletedWithValue(1_310L);
        assertThat(second).isCompletedWithValue(1_310L);
    }

    @Test
    void nobodyWaitsWhenTheLastIsRecentOrNoneCouldBeCertified() {
        demand.update(0, true, 1_200, 1_000);
        assertThat(demand.ask(0)).isCompletedWithValue(NONE);

        demand.update(0, false, 1_900, 1_000);
        assertThat(demand.ask(0)).isCompletedWithValue(NONE);
    }

    @Test
    void aSnapshotThatNeverComesIsGivenUp() {
        demand.update(0, true, 1_900, 1_000);
        var answer = demand.ask(0);

        demand.update(5 * SECOND, true, 1_950, 1_000);

        assertThat(answer).isCompletedWithValue(NONE);
    }
}
