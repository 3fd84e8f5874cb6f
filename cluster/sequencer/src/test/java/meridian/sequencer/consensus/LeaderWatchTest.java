package meridian.sequencer.consensus;

import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import meridian.sequencer.peer.Lives;
import meridian.sequencer.raft.Candidacy;
import meridian.sequencer.rejoin.Membership;
import meridian.sequencer.rejoin.Position;
import meridian.sequencer.rejoin.Report;
import meridian.sequencer.rejoin.Report.Flag;
import org.junit.jupiter.api.Test;

/** Member 1 of three, in term 1 throughout: every attempt that it makes is declined. */
class LeaderWatchTest implements Candidacy {
    private final LeaderWatch watch = new LeaderWatch(this, MILLISECONDS.toNanos(250), 0);
    private final List<Long> stoodAtMillis = new ArrayList<>();
    private Report peer = report(2, 10, Flag.LEADERLESS);
    private boolean hungUp;
    private long leaderMessages;
    private long millis;
    private long term = 1;

    @Test
    void anAttemptDuringTheElectionOfATermDoesNotUseUpTheOneThatEndsIt() {
        runMillis(10, true);
        runMillis(1_000, false);
        runMillis(10, true);

        assertThat(stoodAtMillis).containsExactly(1L, 1_011L);
    }

    @Test
    void aDeclinedAttemptIsRepeated() {
        runMillis(120, true);

        assertThat(stoodAtMillis).containsExactly(1L, 51L, 101L);
    }

    @Test
    void itLeavesTheLeadToAPeerWithMoreLogOrOneThatStillHearsTheLeader() {
        peer = report(2, 11, Flag.LEADERLESS);
        runMillis(100, true);
        peer = report(2, 10, Flag.CURRENT);
        runMillis(100, true);

        assertThat(stoodAtMillis).isEmpty();
    }

    @Test
    void aLeaderThatHasLatelyBeenLateIsGivenTwiceAsLong() {
        runMillis(100, false);
        assertThat(patienceMillis()).isEqualTo(250);
        term++;
        runMillis(100, false);

        silenceFor(180);
        runMillis(9_000, false);
        assertThat(patienceMillis()).isEqualTo(362);
        term++;
        runMillis(1_000, false);

        assertThat(patienceMillis()).isEqualTo(250);
    }

    @Test
    void butNeverOverTwoTimeoutsAndNotAfterARealFault() {
        runMillis(100, false);
        silenceFor(2_000);
        runMillis(100, false);
        assertThat(patienceMillis()).isEqualTo(250);
        silenceFor(200);
        runMillis(100, false);

        assertThat(patienceMillis()).isEqualTo(500);
    }

    private void silenceFor(int duration) {
        for (int step = 0; step < duration; step++) {
            watch.watch(MILLISECONDS.toNanos(++millis));
        }
    }

    private long patienceMillis() {
        long start = millis;
        while (!watch.isLeaderless()) {
            silenceFor(1);
        }
        return millis - start;
    }

    private void runMillis(int duration, boolean withoutLeader) {
        hungUp = withoutLeader;
        for (int step = 0; step < duration; step++) {
            long nowNanos = MILLISECONDS.toNanos(++millis);
            leaderMessages += withoutLeader ? 0 : 1;
            watch.watch(nowNanos);
            watch.standIfFittest(report(1, 10, Flag.LEADERLESS), since -> List.of(peer), nowNanos);
        }
    }

    private static Report report(int id, long lastIndex, Flag flag) {
        return new Report(
                id,
                1,
                new Position(1, lastIndex),
                new Membership(List.of(1, 2, 3), List.of()),
                Set.of(Flag.SURVEYED, Flag.TRUSTED, flag),
                0,
                0,
                0,
                Report.NO_FINGERPRINT,
                Lives.UNKNOWN);
    }

    @Override
    public boolean leads() {
        return false;
    }

    @Override
    public long term() {
        return term;
    }

    @Override
    public long leaderMessages() {
        return leaderMessages;
    }

    @Override
    public boolean leaderHungUp() {
        return hungUp;
    }

    @Override
    public void stand(long afterTerm) {
        stoodAtMillis.add(millis);
    }
}
