package meridian.harness.feeds;

import java.lang.reflect.Proxy;
import java.net.InetSocketAddress;
import java.util.List;
import meridian.delivery.DeliveryStatus;
import meridian.delivery.ReplicaPair;
import meridian.frontend.clearing.Clearing;
import meridian.frontend.clearing.FixPort;
import meridian.frontend.common.ClientPort;
import meridian.frontend.common.FrontEnd;
import meridian.frontend.feeds.Feeds;
import meridian.frontend.queries.QueryFrontEnd;
import meridian.platform.Clock;
import meridian.platform.ClusterConfig;
import meridian.platform.Node;
import meridian.platform.NodeConfig;
import meridian.platform.admin.AdminRegistry;
import meridian.platform.net.LinkHandler;
import meridian.platform.net.Network;
import meridian.protocol.RecordKind;
import org.agrona.DirectBuffer;

/** A real front end of one thread, which the venue steps. */
final class ScriptedFrontEnd implements Clock {
    private static final long SNAPSHOT_BUDGET_BYTES = 1_000_000;

    final AdminRegistry admin;
    final NarrowNetwork network;
    boolean frozen;
    /** Until it is started again, what it offers to the sequence is never committed. */
    boolean losesInput;

    /** Unless this is null, what it offers waits here, as it does in a front end that is cut off from the sequencers. */
    List<Runnable> heldInput;

    long uncommittedBytes;
    long wallClockErrorNanos;

    private final ScriptedVenue venue;
    private final ClusterConfig cluster;
    private final NodeConfig config;
    private FrontEnd duty;
    private ClientPort feedsPort;
    private int incarnation;

    ScriptedFrontEnd(ScriptedVenue venue, ClusterConfig cluster, NodeConfig config) {
        this.venue = venue;
        this.cluster = cluster;
        this.config = config;
        admin = new AdminRegistry(config, venue, false);
        network = new NarrowNetwork(venue);
        incarnation = config.id() << Short.SIZE;
        start();
    }

    InetSocketAddress address() {
        return config.serviceAddress();
    }

    void start() {
        losesInput = false;
        Node node = Stubs.node(cluster, config, this, admin, ++incarnation);
        DeliveryStatus delivery = new DeliveryStatus(admin);
        duty = switch (config.role()) {
            case FEEDS -> {
                feedsPort = Feeds.port(node, delivery);
                yield new Feeds(feedsPort, network, SNAPSHOT_BUDGET_BYTES);
            }
            case QUERIES -> new QueryFrontEnd(node, network, delivery);
            default ->
                new Clearing(
                        new FixPort(node, delivery),
                        network,
                        Stubs.ingress(this::offer, () -> uncommittedBytes, () -> network.bytesPerStep > 0));
        };
    }

    void releaseInput() {
        List<Runnable> held = heldInput;
        heldInput = null;
        held.forEach(Runnable::run);
    }

    private void offer(DirectBuffer message) {
        if (heldInput != null) {
            heldInput.add(() -> offer(message));
        } else if (!losesInput) {
            venue.sequence(RecordKind.SERVICE, config.id(), message, 0, message.capacity());
        }
    }

    /** One more thread for subscribers, which the caller must step. Its handler is noted, but has no socket. */
    FrontEnd newFeedsThread() {
        Network unbound = (Network) Proxy.newProxyInstance(
                Network.class.getClassLoader(), new Class<?>[] {Network.class}, (proxy, method, arguments) -> {
                    if (!method.getName().equals("listenWithOthers")) {
                        return method.invoke(venue, arguments);
                    }
                    venue.listeners.put(address(), (LinkHandler) arguments[2]);
                    return null;
                });
        return new Feeds(feedsPort, unbound, SNAPSHOT_BUDGET_BYTES);
    }

    ReplicaPair replicas() {
        return duty.replicas();
    }

    void stop() {
        duty.close();
        duty = null;
    }

    boolean isReady() {
        return admin.reasonsNotReady().isEmpty();
    }

    void step(long nowNanos) {
        if (duty != null && !frozen) {
            network.step();
            duty.doWork(nowNanos);
        }
    }

    @Override
    public long nanoTime() {
        return venue.nanoTime();
    }

    @Override
    public long epochNanos() {
        return venue.epochNanos() + wallClockErrorNanos;
    }
}
