package meridian.sequencer;

import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Random;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/**
 * Changes of members with slow disks, which hold open windows that are otherwise milliseconds long, and an election in the
 * middle. Try {@code -Drounds=100 -Dseed=N}.
 */
@Tag("slow")
class RandomMemberChangesTest {
    private static final int ROUNDS = Integer.getInteger("rounds", 4);
    private static final int SEQUENCERS = 5;
    private static final int MAX_PAUSE_MILLIS = 1_500;

    private final Random random = new Random(Long.getLong("seed", 1));

    @Test
    void whateverWasAcknowledgedIsThereOnce(@TempDir Path directory) throws Exception {
        try (Cluster cluster = Cluster.of(directory, SEQUENCERS)) {
            List<String> all = cluster.names();
            cluster.traders().forEach(Trader::keepSendingFew);
            for (int round = 0; round < ROUNDS; round++) {
                List<String> target = some(all, 3 + random.nextInt(3));
                interruptAChange(cluster, target);
                cluster.awaitProgress();
                awaitReadyOrOutside(cluster);
                cluster.changeMembers(target);
                awaitReadyOrOutside(cluster);
            }
            cluster.changeMembers(all);
            cluster.stopAndCheckStreams();
        }
    }

    private void interruptAChange(Cluster cluster, List<String> target) throws Exception {
        String leader = cluster.leader();
        List<String> slow = some(cluster.names(), random.nextInt(4));
        List<String> cutOff = some(cluster.followers(), random.nextInt(3));
        boolean crash = random.nextBoolean();

        slow.forEach(name -> cluster.stall(name, 60_000));
        var answer = cluster.askForMembers(leader, target);
        Cluster.pause(random.nextInt(30));
        cutOff.forEach(name -> cluster.isolate(name, true));
        Cluster.pause(random.nextInt(100));
        if (crash) {
            cluster.crash(leader);
        } else {
            cluster.isolate(leader, true);
        }
        Cluster.pause(random.nextInt(MAX_PAUSE_MILLIS));
        if (crash) {
            cluster.start(leader);
        }
        cluster.isolate(leader, false);
        Cluster.pause(random.nextInt(MAX_PAUSE_MILLIS));
        cutOff.forEach(name -> cluster.isolate(name, false));
        slow.forEach(name -> cluster.stall(name, 0));
        cluster.await("an answer", answer::isDone);
    }

    private static void awaitReadyOrOutside(Cluster cluster) {
        cluster.await(
                "the members to be ready",
                () -> cluster.names().stream()
                        .map(cluster::whyNotReady)
                        .allMatch(reason -> reason.isEmpty() || reason.contains("not a member")));
    }

    private List<String> some(List<String> names, int count) {
        List<String> shuffled = new ArrayList<>(names);
        Collections.shuffle(shuffled, random);
        return shuffled.subList(0, count);
    }
}
