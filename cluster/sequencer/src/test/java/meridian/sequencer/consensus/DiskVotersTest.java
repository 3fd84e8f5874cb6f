package meridian.sequencer.consensus;

import static java.util.concurrent.TimeUnit.SECONDS;
import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import org.junit.jupiter.api.Test;

class DiskVotersTest {
    @Test
    void aNewcomerReportsAtOnceAndRaisesTheQuorumOnlyLater() {
        DiskVoters newcomer = new DiskVoters(4);
        newcomer.review(List.of(1, 2, 3), 0);
        assertThat(newcomer.countIfAmongThem()).isZero();

        newcomer.review(List.of(1, 2, 3, 4), SECONDS.toNanos(60));
        assertThat(newcomer.countIfAmongThem()).isEqualTo(3);

        newcomer.review(List.of(1, 2, 3, 4), SECONDS.toNanos(70));
        assertThat(newcomer.countIfAmongThem()).isEqualTo(4);
    }
}
