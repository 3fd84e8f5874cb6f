package meridian.backup.take;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import meridian.backup.take.RollCall.Head;
import meridian.backup.take.RollCall.Word;
import meridian.stream.block.HistoryEnd;
import meridian.stream.block.Timelines;
import org.junit.jupiter.api.Test;

class RollCallTest {
    private static final Timelines FIRST = Timelines.NONE.then(7, 1, 0);
    private static final Timelines PROMOTED = FIRST.then(-8, 51, 0);
    private static final Word LEADER = new Word(1, false, new HistoryEnd(FIRST, 99), List.of(1, 2, 3), true);

    @Test
    void theFurthestOfAMajorityOutranksALaggingRelay() {
        assertThat(RollCall.headBy(List.of(relay(FIRST, 40), LEADER, follower(2)), false))
                .contains(new Head(new HistoryEnd(FIRST, 100), true));
    }

    @Test
    void aLeaderAloneMayHaveBeenDeposed() {
        assertThat(RollCall.headBy(List.of(relay(FIRST, 40), LEADER), false))
                .contains(new Head(new HistoryEnd(FIRST, 40), false));
    }

    @Test
    void votersWithoutALeaderCountOnlyIfNoSequencerIsSilent() {
        List<Word> words = List.of(relay(FIRST, 100), follower(2), follower(3));

        assertThat(RollCall.headBy(words, false).map(Head::isCertain)).contains(false);
        assertThat(RollCall.headBy(words, true).map(Head::isCertain)).contains(true);
    }

    @Test
    void oneRelayOfThePromotedSiteOutranksAllOfTheOldOne() {
        assertThat(RollCall.headBy(List.of(relay(FIRST, 100), LEADER, follower(2), relay(PROMOTED, 60)), false))
                .contains(new Head(new HistoryEnd(PROMOTED, 60), false));
    }

    private static Word follower(int id) {
        return new Word(id, false, new HistoryEnd(FIRST, 100), LEADER.voters(), false);
    }

    private static Word relay(Timelines timelines, long sequence) {
        return new Word(9, true, new HistoryEnd(timelines, sequence), List.of(), false);
    }
}
