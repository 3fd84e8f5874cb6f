package meridian.sequencer.raft;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;

class OneShortTest {
    private final OneShort follower = new OneShort();

    @Test
    void anEntryIsCommittedWhenBothFactsAreInWhicheverComesFirst() {
        assertThat(follower.onOneShort(1, 10)).isEqualTo(OneShort.NOTHING);
        assertThat(follower.onWritten(1, 12)).isEqualTo(10);
        assertThat(follower.onOneShort(1, 15)).isEqualTo(12);
    }

    @Test
    void whatOneLeaderSaidIsNeverPairedWithWhatAnotherWrote() {
        follower.onOneShort(1, 10);
        assertThat(follower.onWritten(2, 10)).isEqualTo(OneShort.NOTHING);
        assertThat(follower.onOneShort(1, 10)).isEqualTo(OneShort.NOTHING);

        assertThat(follower.onOneShort(3, 10)).isEqualTo(OneShort.NOTHING);
        assertThat(follower.onWritten(2, 11)).isEqualTo(OneShort.NOTHING);
    }
}
