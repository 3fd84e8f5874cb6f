package meridian.backup.take;

import java.io.IOException;
import java.io.OutputStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import java.util.concurrent.TimeUnit;
import java.util.function.LongFunction;
import meridian.platform.Clock;
import meridian.platform.ClusterConfig;
import meridian.platform.NodeConfig;
import meridian.platform.NodeRole;
import meridian.platform.net.Network;
import meridian.replica.peer.PeerClient;

/** One thread's links to the cluster. */
final class Sources implements AutoCloseable {
    static final long POLL_NANOS = TimeUnit.MILLISECONDS.toNanos(5);

    final Network network;
    final PeerClient peers;
    private final ClusterConfig cluster;

    Sources(ClusterConfig cluster, Network network) {
        this.cluster = cluster;
        this.network = network;
        peers = new PeerClient(network, Clock.SYSTEM);
    }

    List<NodeConfig> nodes(NodeRole role) {
        return cluster.nodes(role);
    }

    void poll(long timeoutNanos) throws IOException {
        if (Thread.currentThread().isInterrupted()) {
            throw new IOException("interrupted");
        }
        network.poll(timeoutNanos);
        peers.expire(System.nanoTime());
    }

    <T> T await(CompletableFuture<T> answer) throws IOException {
        while (!answer.isDone()) {
            poll(POLL_NANOS);
        }
        try {
            return answer.join();
        } catch (CompletionException e) {
            throw new IOException(e.getCause().getMessage(), e);
        }
    }

    /** @param partAt asks for the bytes from an offset on */
    void download(LongFunction<CompletableFuture<byte[]>> partAt, Path file) throws IOException {
        try (OutputStream out = Files.newOutputStream(file)) {
            long offset = 0;
            byte[] part;
            do {
                part = await(partAt.apply(offset));
                out.write(part);
                offset += part.length;
            } while (part.length > 0);
        }
    }

    @Override
    public void close() {
        network.close();
    }
}
