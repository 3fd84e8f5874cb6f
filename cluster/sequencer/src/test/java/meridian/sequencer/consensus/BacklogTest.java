package meridian.sequencer.consensus;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import java.util.Set;
import meridian.sequencer.peer.Lives;
import meridian.sequencer.rejoin.Membership;
import meridian.sequencer.rejoin.Position;
import meridian.sequencer.rejoin.Report;
import meridian.sequencer.rejoin.Report.Flag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;

class BacklogTest {
    private static final int SELF = 1;
    private static final int PEER = 2;

    private final Backlog backlog = new Backlog();

    @Test
    void aFollowerThatKeepsUpDoesNotChaseTheLeadersNewestEntry() {
        backlog.review(report(SELF, 1, 100), List.of(report(PEER, 1, 100, Flag.LEADS)));
        backlog.review(report(SELF, 1, 110), List.of(report(PEER, 1, 112, Flag.LEADS)));

        assertThat(backlog.isClearedAt(108)).isTrue();
    }

    /** It wakes as a leader, and next hears of its successor, so it never finds itself without one. */
    @Test
    void aLeaderThatWasPausedHasMissedWhatItsSuccessorSequenced() {
        backlog.review(report(SELF, 1, 100, Flag.LEADS), List.of());
        backlog.review(report(SELF, 2, 100), List.of(report(PEER, 2, 110, Flag.LEADS)));

        assertClearedOnlyAt(110);
    }

    /** Its questions go over a link of its own, and touch no disk. */
    @ParameterizedTest
    @EnumSource(names = {"LEADERLESS", "DISK_STUCK"})
    void aFollowerCanBeAwayWhileTheLeaderAnswersIt(Flag trouble) {
        backlog.review(report(SELF, 1, 100), List.of(report(PEER, 1, 100, Flag.LEADS)));
        backlog.review(report(SELF, 1, 100, trouble), List.of(report(PEER, 1, 105, Flag.LEADS)));
        backlog.review(report(SELF, 1, 100), List.of(report(PEER, 1, 110, Flag.LEADS)));

        assertClearedOnlyAt(110);
    }

    @Test
    void aLaterLeadersLogMayEndSooner() {
        backlog.review(report(SELF, 1, 90), List.of(report(PEER, 1, 110, Flag.LEADS)));
        backlog.review(report(SELF, 2, 90), List.of(report(PEER, 2, 105, Flag.LEADS)));

        assertClearedOnlyAt(105);
    }

    private void assertClearedOnlyAt(long index) {
        assertThat(backlog.isClearedAt(index - 1)).isFalse();
        assertThat(backlog.isClearedAt(index)).isTrue();
    }

    private static Report report(int id, long term, long lastIndex, Flag... flags) {
        Membership members = Membership.of(List.of(1, 2, 3));
        return new Report(id, term, new Position(term, lastIndex), members, Set.of(flags), 0, 0, 0, 0, Lives.UNKNOWN);
    }
}
