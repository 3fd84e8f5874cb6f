package meridian.sequencer;

import java.io.IOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.Random;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Overlapping faults on any number of members, of whom only a minority loses data. Try {@code -Drounds=100 -Dseed=N}. */
@Tag("slow")
class RandomFaultsTest {
    private static final int ROUNDS = Integer.getInteger("rounds", 3);
    private static final int MAX_PAUSE_MILLIS = 400;

    private final Random random = new Random(Long.getLong("seed", 1));

    private interface Repair {
        void run() throws IOException;
    }

    @ParameterizedTest
    @ValueSource(ints = {3, 5})
    void whateverWasAcknowledgedIsThereOnce(int members, @TempDir Path directory) throws Exception {
        try (Cluster cluster = Cluster.of(directory, members)) {
            run(cluster, members);
        }
    }

    @Test
    void alsoWhenOnlyProcessesRestart(@TempDir Path directory) throws Exception {
        try (Cluster cluster = Cluster.of(directory, 3)) {
            cluster.stayOnOneBoot(directory.resolve("memory"));
            run(cluster, 3);
        }
    }

    private void run(Cluster cluster, int members) throws Exception {
        cluster.traders().forEach(Trader::keepSending);
        for (int round = 0; round < ROUNDS; round++) {
            List<String> names = new ArrayList<>(cluster.names());
            Collections.shuffle(names, random);
            List<Repair> repairs = new ArrayList<>();
            for (String victim : names.subList(0, 1 + random.nextInt(members))) {
                repairs.add(harm(cluster, victim, repairs.size() < members / 2));
                Cluster.pause(random.nextInt(MAX_PAUSE_MILLIS));
            }
            Collections.shuffle(repairs, random);
            for (Repair repair : repairs) {
                repair.run();
                Cluster.pause(random.nextInt(MAX_PAUSE_MILLIS));
            }
            cluster.awaitAllReady();
            cluster.awaitProgress();
        }
        cluster.stopAndCheckStreams();
    }

    private Repair harm(Cluster cluster, String victim, boolean mayLoseData) throws Exception {
        int fault = random.nextInt(mayLoseData ? 6 : 3);
        switch (fault) {
            case 0 -> {
                cluster.isolate(victim, true);
                return () -> cluster.isolate(victim, false);
            }
            case 1 -> cluster.stop(victim);
            case 2 -> cluster.crash(victim);
            case 3 -> {
                cluster.post(victim, "/fault/corrupt", Map.of());
                return () -> {};
            }
            default -> {
                cluster.crash(victim);
                cluster.wipe(victim);
            }
        }
        return () -> cluster.start(victim);
    }
}
