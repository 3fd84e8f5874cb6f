package meridian.sequencer;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.concurrent.Future;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

/** Elections, deaths and slow disks in the middle of a change of members. */
@Timeout(180)
@Tag("slow")
class MemberChangeTest {
    /** After this long a silent link has been given up, and nothing waits in it for the peer's return. */
    private static final int LINKS_GIVEN_UP_MILLIS = 1_200;

    @TempDir
    Path directory;

    @Test
    void anElectionDoesNotLetTheNewMembersCommitWithoutTheOld() throws Exception {
        try (Cluster cluster = Cluster.of(directory, 5)) {
            String leader = cluster.leader();
            List<String> followers = cluster.followers();
            String slow = followers.get(0);
            cluster.stall(slow, 180_000);
            cluster.await("entries to wait", () -> cluster.gauge(slow, "raft_unsynced") > 0);
            cutOffForAWhile(cluster, slow); // Over its new link it is sent nothing more, but still votes.
            Cluster.pause(500);
            followers.subList(2, 4).forEach(name -> cluster.isolate(name, true));

            beginChange(cluster, leader, List.of(leader, slow, followers.get(1)));
            cutOffForAWhile(cluster, leader);
            Trader trader = cluster.traders().get(0);
            trader.send(10);
            Cluster.pause(2_500);

            assertThat(trader.acknowledged()).as("on two disks of five").isZero();
            cluster.stall(slow, 0);
            followers.forEach(name -> cluster.isolate(name, false));
            cluster.awaitAcknowledged();
        }
    }

    @Test
    void membersLeaveOneAtATimeAndTheLeaderLast() throws Exception {
        try (Cluster cluster = Cluster.withSteadyLeader(directory, 5)) {
            cluster.traders().forEach(Trader::keepSendingFew);
            List<String> staying = cluster.followers().subList(0, 3);
            List<String> all = cluster.names();

            cluster.changeMembers(staying);

            assertThat(cluster.status(cluster.leader()).get("members")).isEqualTo(staying);
            assertThat(all.stream()
                            .map(name -> cluster.status(name).get("events").toString()))
                    .anyMatch(events -> events.matches(".*now \\[(sequencer-., ){3}sequencer-.].*"));
            all.stream().filter(name -> !staying.contains(name)).forEach(cluster::crash);
            cluster.stopAndCheckStreams();
        }
    }

    @Test
    void aSetThatCouldNotWorkIsRefused() throws Exception {
        try (Cluster cluster = Cluster.of(directory, 5)) {
            String leader = cluster.leader();
            List<String> dead = cluster.followers().subList(0, 2);
            dead.forEach(cluster::crash);
            Cluster.pause(500);

            assertThatThrownBy(() -> ask(cluster, List.of(leader))).hasMessageContaining("at least three");
            assertThatThrownBy(() -> ask(cluster, List.of(leader, dead.get(0), dead.get(1))))
                    .hasMessageContaining("no majority");

            assertThat(cluster.gauge(cluster.leader(), "voters")).isEqualTo(5);
            cluster.trade(100);
        }
    }

    @Test
    void theLeaverStillVotesWhenTheLeaderDiesInTheMiddle() throws Exception {
        try (Cluster cluster = Cluster.of(directory, 4)) {
            String leader = leadWith(cluster, "sequencer-4");
            List<String> slow = List.of("sequencer-2", "sequencer-3");
            slow.forEach(name -> cluster.stall(name, 180_000));

            beginChange(cluster, leader, List.of("sequencer-2", "sequencer-3", leader));
            cluster.crash(leader);
            Cluster.pause(LINKS_GIVEN_UP_MILLIS);
            slow.forEach(name -> cluster.stall(name, 0));

            cluster.trade(100);
        }
    }

    @Test
    void theLeaverNeverHasALogThatNobodyWhoMayStandCanMatch() throws Exception {
        try (Cluster cluster = Cluster.of(directory, 4)) {
            String leader = cluster.leader();
            List<String> staying = cluster.followers().subList(0, 2);
            String leaver = cluster.followers().get(2);
            staying.forEach(name -> cluster.isolate(name, true));

            beginChange(cluster, leader, List.of(leader, staying.get(0), staying.get(1)));
            cluster.crash(leader);
            Cluster.pause(LINKS_GIVEN_UP_MILLIS);
            assertThat(cluster.gauge(leaver, "voters"))
                    .as("by the leaver's log")
                    .isEqualTo(4);
            staying.forEach(name -> cluster.isolate(name, false));

            cluster.trade(100);
        }
    }

    @Test
    void aMemberThatMissedANewcomersAdmissionVotesForIt() throws Exception {
        try (Cluster cluster = Cluster.of(directory, 5)) {
            String newcomer = removeAndWipeAFollower(cluster);
            String leader = cluster.leader();
            List<String> others = cluster.followers().stream()
                    .filter(name -> !name.equals(newcomer))
                    .toList();
            cluster.isolate(others.get(0), true);
            Cluster.pause(LINKS_GIVEN_UP_MILLIS);
            cluster.changeMembers(cluster.names());
            cluster.isolate(others.get(1), true);
            Cluster.pause(LINKS_GIVEN_UP_MILLIS);
            cluster.trade(100); // Of the three that will be left, only the newcomer has these.

            cluster.crash(leader);
            cluster.crash(others.get(2));
            others.subList(0, 2).forEach(name -> cluster.isolate(name, false));

            cluster.trade(100);
            cluster.stopAndCheckStreams();
        }
    }

    /** P11. The admission is not committed, and all three who are left are needed. */
    @Test
    void theLeaderDiesWhenOneOldMemberHasTheAdmissionAndTheOtherHasNot() throws Exception {
        try (Cluster cluster = Cluster.of(directory, 4)) {
            String newcomer = removeAndWipeAFollower(cluster);
            String leader = cluster.leader();
            List<String> old = cluster.followers().stream()
                    .filter(name -> !name.equals(newcomer))
                    .toList();
            cluster.isolate(old.get(0), true);
            Cluster.pause(LINKS_GIVEN_UP_MILLIS);
            cluster.stall(old.get(1), 180_000);
            beginChange(cluster, leader, cluster.names());
            cluster.await("the admission to spread", () -> cluster.gauge(old.get(1), "voters") == 4);
            cluster.isolate(old.get(1), true);
            cluster.traders().get(0).send(10);
            Cluster.pause(LINKS_GIVEN_UP_MILLIS);

            cluster.crash(leader);
            cluster.stall(old.get(1), 0);
            old.forEach(name -> cluster.isolate(name, false));

            cluster.trade(100);
            assertThat(cluster.gauge(cluster.leader(), "voters")).isEqualTo(4);
            cluster.stopAndCheckStreams();
        }
    }

    @Test
    void aSlowNewcomerIsReportedAsSuchAndDoesNotPinTheLead() throws Exception {
        try (Cluster cluster = Cluster.of(directory, 4)) {
            String newcomer = removeAndWipeAFollower(cluster);
            String leader = cluster.leader();
            cluster.stall(newcomer, 180_000);
            Future<Map<?, ?>> answer = cluster.askForMembers(leader, cluster.names());
            Cluster.pause(500);

            cluster.stall(leader, 180_000);
            cluster.trade(100);

            assertThat(answer.get().get("done")).isEqualTo(false);
            cluster.stall(leader, 0);
            cluster.stall(newcomer, 0);
            cluster.changeMembers(cluster.names());
            assertThat(cluster.gauge(cluster.leader(), "voters")).isEqualTo(4);
            cluster.stopAndCheckStreams();
        }
    }

    @Test
    void aBusyLeaderGivesUpOnANewcomerThatDiesWhileCatchingUp() throws Exception {
        try (Cluster cluster = Cluster.of(directory, 4)) {
            String newcomer = removeAndWipeAFollower(cluster);
            List<String> all = cluster.names();
            cluster.traders().forEach(Trader::keepSendingFew);
            cluster.stall(newcomer, 180_000);
            Future<Map<?, ?>> answer = cluster.askForMembers(cluster.leader(), all);
            cluster.await("it to be fed", () -> answer.isDone() || cluster.gauge(newcomer, "raft_unsynced") > 0);

            cluster.crash(newcomer);

            assertThatThrownBy(() -> {
                        for (int request = 0; request < 3; request++) {
                            ask(cluster, all);
                        }
                    })
                    .hasMessageContaining(newcomer);
            cluster.changeMembers(cluster.names());
            cluster.stopAndCheckStreams();
        }
    }

    private static void ask(Cluster cluster, List<String> members) throws Exception {
        cluster.post(cluster.leader(), "/admin/members", Map.of("set", String.join(",", members)));
    }

    /** Returns when the change is in the leader's log and has had time to spread, or has been refused. */
    private static void beginChange(Cluster cluster, String leader, List<String> members) {
        long before = cluster.gauge(leader, "voters");
        Future<?> answer = cluster.askForMembers(leader, members);
        cluster.await("the change to begin", () -> answer.isDone() || cluster.gauge(leader, "voters") != before);
        Cluster.pause(50);
    }

    private static void cutOffForAWhile(Cluster cluster, String name) {
        cluster.isolate(name, true);
        Cluster.pause(LINKS_GIVEN_UP_MILLIS);
        cluster.isolate(name, false);
    }

    private static String leadWith(Cluster cluster, String name) throws Exception {
        if (!cluster.leader().equals(name)) {
            cluster.post(cluster.leader(), "/admin/transfer", Map.of("to", name));
        }
        cluster.awaitAllReady();
        return cluster.leader();
    }

    private static String removeAndWipeAFollower(Cluster cluster) throws Exception {
        String removed = cluster.followers().get(0);
        cluster.crash(removed);
        cluster.changeMembers(cluster.names());
        cluster.awaitAllApplied();
        cluster.wipe(removed);
        cluster.start(removed);
        cluster.await("it to wait", () -> cluster.whyNotReady(removed).contains("not a member"));
        return removed;
    }
}
