package meridian.backup.take;

import java.io.IOException;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.TimeoutException;
import meridian.platform.NodeConfig;
import meridian.platform.NodeRole;

/** Asks the matching replicas for their hash after a record. */
final class Hashes {
    private static final int ASKINGS = 5;
    private static final long BETWEEN_ASKINGS_NANOS = TimeUnit.MILLISECONDS.toNanos(20);

    private final Sources sources;

    /** These are still asked, but not waited for until they have answered again. A frozen machine would hold up every part. */
    private final Set<NodeConfig> silent = new HashSet<>();

    Hashes(Sources sources) {
        this.sources = sources;
    }

    /** By node ID. A replica that has not got there yet is asked again, and one that is far ahead has forgotten. */
    Map<Integer, Long> at(long sequence) throws IOException {
        Map<Integer, Long> chains = new TreeMap<>();
        List<NodeConfig> behind = sources.nodes(NodeRole.MATCHING);
        for (int asking = 0; asking < ASKINGS && !behind.isEmpty(); asking++) {
            for (long startNanos = System.nanoTime();
                    System.nanoTime() - startNanos < asking * BETWEEN_ASKINGS_NANOS; ) {
                sources.poll(Sources.POLL_NANOS);
            }
            behind = ask(behind, sequence, chains);
        }
        return new TreeMap<>(chains);
    }

    /** Returns those that are behind. */
    private List<NodeConfig> ask(List<NodeConfig> replicas, long sequence, Map<Integer, Long> chains)
            throws IOException {
        List<NodeConfig> behind = new ArrayList<>();
        List<CompletableFuture<?>> awaited = new ArrayList<>();
        for (NodeConfig replica : replicas) {
            CompletableFuture<?> answered = sources.peers
                    .chains(replica, sequence, sequence)
                    .handle((chain, failure) -> {
                        silent.remove(replica);
                        if (failure != null && failure.getCause() instanceof TimeoutException) {
                            silent.add(replica);
                        } else if (failure == null && chain.length == 0) {
                            behind.add(replica);
                        } else if (failure == null) {
                            chains.put(replica.id(), chain[0]);
                        }
                        return null;
                    });
            if (!silent.contains(replica)) {
                awaited.add(answered);
            }
        }
        sources.await(CompletableFuture.allOf(awaited.toArray(CompletableFuture<?>[]::new)));
        return List.copyOf(behind);
    }
}
