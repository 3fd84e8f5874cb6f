package meridian.operator.cli.nodes;

import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import meridian.platform.config.ClusterFile;
import meridian.platform.net.NettyNetwork;

/**
 * A node spends most of its start loading three libraries that know nothing of each other: for the command line, the cluster
 * file and the sockets. So the last two are loaded on threads of their own meanwhile (journal/180).
 */
public final class Preloading {
    private static final List<CompletableFuture<?>> TASKS = new ArrayList<>();

    private Preloading() {}

    /** For the main thread, before anything else. */
    public static void start() {
        load(ClusterFile::loadParser);
        load(() -> new NettyNetwork().close());
    }

    /** Two threads that initialize one library's classes could deadlock, so the main thread must wait before it uses either. */
    static void await() {
        TASKS.forEach(CompletableFuture::join);
    }

    /** Whatever fails here fails again when it is needed, and is reported then. */
    private static void load(Runnable firstUse) {
        TASKS.add(CompletableFuture.runAsync(firstUse, task -> new Thread(task, "preload").start())
                .exceptionally(failure -> null));
    }
}
