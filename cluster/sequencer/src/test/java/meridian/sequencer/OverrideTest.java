package meridian.sequencer;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

/** An operator has read where history would end, and then the sequencer that holds it falls silent. */
@Timeout(180)
@Tag("slow")
class OverrideTest {
    private static final String SURVIVOR = "sequencer-1";
    private static final List<String> LOST = List.of("sequencer-2", "sequencer-3");

    /** Longer than a link lasts in silence, and than an election takes. */
    private static final int SILENCE_MILLIS = 1_200;

    @TempDir
    Path directory;

    @Test
    void theSurvivorsHistoryIsNotGivenUpBecauseItIsSilentForAMoment() throws Exception {
        try (Cluster cluster = Cluster.of(directory, 3)) {
            loseTwoDisksAndCutOffTheSurvivor(cluster);

            for (String member : LOST) {
                override(cluster, member);
            }
            Cluster.pause(SILENCE_MILLIS);

            assertThat(cluster.leaders()).isEmpty();
            overrideBesideTheSurvivor(cluster);
        }
    }

    @Test
    void norByMembersThatHaveRestartedSinceTheyHeardIt() throws Exception {
        try (Cluster cluster = Cluster.of(directory, 3)) {
            loseTwoDisksAndCutOffTheSurvivor(cluster);
            for (String member : LOST) {
                cluster.crash(member);
                cluster.start(member);
            }

            for (String member : LOST) {
                cluster.await("it to wait", () -> cluster.whyNotReady(member).contains("sequencers [1]:"));
                assertThatThrownBy(() -> override(cluster, member)).hasMessageContaining("[1] have not answered");
            }

            overrideBesideTheSurvivor(cluster);
        }
    }

    @Test
    void aSurvivorThatIsGoneForGoodCanBeReplacedByAnEmptyOne() throws Exception {
        try (Cluster cluster = Cluster.of(directory, 3)) {
            loseTwoDisksAndCutOffTheSurvivor(cluster);
            cluster.crash(SURVIVOR);
            cluster.wipe(SURVIVOR);
            cluster.start(SURVIVOR);
            awaitAllToSay(cluster, "only sequencers []");

            for (String member : LOST) {
                override(cluster, member);
            }

            cluster.leader();
        }
    }

    @Test
    void thoseThatWereOverriddenBeforeItWasReplacedAskForTheOperatorAgain() throws Exception {
        try (Cluster cluster = Cluster.of(directory, 3)) {
            loseTwoDisksAndCutOffTheSurvivor(cluster);
            for (String member : LOST) {
                override(cluster, member);
            }
            cluster.crash(SURVIVOR);
            cluster.wipe(SURVIVOR);
            cluster.start(SURVIVOR);

            awaitAllToSay(cluster, "waiting for an operator: only sequencers []");

            assertThat(cluster.leaders()).isEmpty();
            for (String member : LOST) {
                override(cluster, member);
            }
            cluster.leader();
        }
    }

    private static void loseTwoDisksAndCutOffTheSurvivor(Cluster cluster) throws IOException {
        cluster.trade(100);
        cluster.awaitAllApplied();
        List<String> members = cluster.names();
        members.forEach(cluster::crash);
        for (String member : LOST) {
            cluster.wipe(member);
        }
        for (String member : members) {
            cluster.start(member);
        }
        awaitAllToSay(cluster, "only sequencers [1]");
        cluster.isolate(SURVIVOR, true);
        Cluster.pause(SILENCE_MILLIS);
    }

    private static void overrideBesideTheSurvivor(Cluster cluster) {
        cluster.isolate(SURVIVOR, false);
        for (String member : List.of(LOST.get(0), SURVIVOR)) {
            cluster.await("the override to be taken", () -> isTaken(cluster, member));
        }
        cluster.trade(100);
        cluster.stopAndCheckStreams();
    }

    private static boolean isTaken(Cluster cluster, String member) {
        try {
            override(cluster, member);
            return true;
        } catch (Exception refused) {
            return refused.getMessage().contains("not waiting");
        }
    }

    private static void awaitAllToSay(Cluster cluster, String words) {
        cluster.await(
                "all to say why",
                () -> cluster.names().stream()
                        .allMatch(name -> cluster.whyNotReady(name).contains(words)));
    }

    private static void override(Cluster cluster, String member) throws Exception {
        cluster.post(member, "/admin/override", Map.of("reason", "two disks lost"));
    }
}
