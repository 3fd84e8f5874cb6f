package meridian.sequencer.simulation;

import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** The leader's disk has damaged an entry that it no longer has in memory, and a follower that was away needs it. */
class DamagedEntryTest {
    private static final long MISSED_ENTRIES = 300;

    /** With 0 the damage is in the follower's last entry, from which the leader reads the stamp of its probe. */
    @ParameterizedTest
    @CsvSource({"0, false", "1, false", "50, false", "0, true", "50, true"})
    void theLeaderGoesOnAndTheFollowerTakesACheckpoint(int beyondTheFollower, boolean isBehindTheCheckpoint) {
        Run run = new Run(1);
        run.group.found();
        run.oweAnswers(Run.PROMISED_NANOS);
        offerInput(run);
        run.awaitAnswer();
        run.group.addSpares();
        run.awaitAnswer();
        run.awaitWhole();
        Member leader = run.group.leader().orElseThrow();
        long term = leader.term();
        Machine away = run.group.voters().stream()
                .filter(machine -> machine != leader.machine)
                .findFirst()
                .orElseThrow();

        away.kill();
        long lastIndex = away.disk.entries.size() - 1L;
        run.require(
                run.runUntil(Run.PROMISED_NANOS * 10, () -> leader.appliedIndex > lastIndex + MISSED_ENTRIES),
                "no input");
        if (isBehindTheCheckpoint) {
            leader.compact(10 * MISSED_ENTRIES);
        }
        leader.disk.damagedIndex = lastIndex + beyondTheFollower;
        away.start();
        run.awaitWhole();

        assertThat(run.group.leader()).containsSame(leader);
        assertThat(leader.term()).isEqualTo(term);
        assertThat(away.disk.checkpointIndex).isGreaterThan(leader.disk.damagedIndex);
    }

    private static void offerInput(Run run) {
        run.group.members().forEach(member -> member.offer(1));
        run.chance.after(MILLISECONDS.toNanos(5), () -> offerInput(run));
    }
}
