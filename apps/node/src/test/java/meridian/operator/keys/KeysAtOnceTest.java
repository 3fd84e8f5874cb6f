package meridian.operator.keys;

import static org.assertj.core.api.Assertions.assertThat;

import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.concurrent.Callable;
import java.util.concurrent.CyclicBarrier;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import java.util.stream.IntStream;
import meridian.platform.ClusterConfig;
import meridian.platform.NodeRole;
import meridian.platform.config.ClusterLayout;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** In an incident, several operators revoke keys at the same moment. */
class KeysAtOnceTest {
    @Test
    void everyRevocationIsListed(@TempDir Path directory) throws Exception {
        ClusterConfig cluster = new ClusterLayout(directory)
                .nodes(NodeRole.SEQUENCER, 1)
                .nodes(NodeRole.RELAY, 1)
                .nodes(NodeRole.MATCHING, 1)
                .withKeys()
                .build();
        List<String> names = IntStream.range(0, 16).mapToObj(i -> "thief" + i).toList();
        KeyMaker.makeMissing(cluster, names);

        CyclicBarrier together = new CyclicBarrier(names.size());
        List<Callable<Path>> revocations = names.stream()
                .<Callable<Path>>map(name -> () -> {
                    together.await();
                    return KeyMaker.revoke(cluster, name);
                })
                .toList();
        ExecutorService operators = Executors.newCachedThreadPool();
        try {
            for (Future<Path> revocation : operators.invokeAll(revocations)) {
                revocation.get();
            }
        } finally {
            operators.shutdown();
        }

        assertThat(Files.readAllLines(cluster.keys().orElseThrow().revocations()))
                .filteredOn(line -> !line.startsWith("#"))
                .map(line -> line.split(" ")[1])
                .containsExactlyInAnyOrderElementsOf(names);
    }
}
