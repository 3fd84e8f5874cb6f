package meridian.operator.keys;

import java.net.InetSocketAddress;
import java.util.ArrayDeque;
import java.util.Queue;
import java.util.concurrent.locks.LockSupport;
import java.util.function.BooleanSupplier;
import meridian.platform.ClusterConfig;
import meridian.platform.net.ClusterTls;
import meridian.platform.net.Link;
import meridian.platform.net.LinkHandler;
import meridian.platform.net.NettyNetwork;
import meridian.platform.net.Network;
import meridian.platform.net.Wire;
import org.agrona.DirectBuffer;
import org.agrona.concurrent.UnsafeBuffer;

/** Somebody who has one node's key, and one link to a port for nodes. */
final class Thief implements LinkHandler, AutoCloseable {
    private static final long PATIENCE_NANOS = 20_000_000_000L;

    private final Network network;
    private final Link link;
    private final Queue<DirectBuffer> frames = new ArrayDeque<>();
    private boolean closed;

    Thief(ClusterConfig cluster, String keyOf, InetSocketAddress port) {
        network = new NettyNetwork(ClusterTls.forNode(cluster, keyOf));
        link = network.connect(port, Wire.PEER, this);
        pollUntil(() -> link.isOpen() || closed);
    }

    void send(DirectBuffer frame, int length) {
        link.send(frame, 0, length);
        link.flush();
    }

    /** Null once the node has hung up. */
    DirectBuffer nextFrame() {
        pollUntil(() -> !frames.isEmpty() || closed);
        return frames.poll();
    }

    boolean isHungUpOn() {
        return pollUntil(() -> closed);
    }

    boolean isHungUpOnDuring(Runnable everyFewMillis) {
        return pollUntil(() -> {
            everyFewMillis.run();
            LockSupport.parkNanos(20_000_000);
            return closed;
        });
    }

    private boolean pollUntil(BooleanSupplier condition) {
        for (long startNanos = System.nanoTime(); !condition.getAsBoolean(); network.poll(1_000_000)) {
            if (System.nanoTime() - startNanos > PATIENCE_NANOS) {
                return false;
            }
        }
        return true;
    }

    @Override
    public void onOpen(Link opened) {}

    @Override
    public void onFrame(Link from, DirectBuffer frame, int offset, int length) {
        byte[] copy = new byte[length];
        frame.getBytes(offset, copy);
        frames.add(new UnsafeBuffer(copy));
    }

    @Override
    public void onClose(Link ended, String reason) {
        closed = true;
    }

    @Override
    public void close() {
        network.close();
    }
}
