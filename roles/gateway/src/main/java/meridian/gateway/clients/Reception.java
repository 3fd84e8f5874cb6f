package meridian.gateway.clients;

import static java.util.concurrent.TimeUnit.NANOSECONDS;
import static java.util.concurrent.TimeUnit.SECONDS;

import java.net.InetSocketAddress;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.atomic.AtomicLong;
import meridian.platform.Node;
import meridian.platform.Setting;
import meridian.platform.net.LinkHandler;
import meridian.platform.net.Network;
import meridian.platform.net.Wire;
import meridian.stream.ingress.Ingress;

/**
 * The little that a gateway's desks have in common: its ports, its login tokens, and one face for its operators. In all
 * else two desks are as separate as two gateways, and a session moves between them in the same way.
 */
public final class Reception {
    private static final long DRAIN_GRACE_NANOS = SECONDS.toNanos(20);
    private static final int TOKEN_COUNTER_BITS = 22;

    private final Node node;
    private final int deskCount;
    private final List<FrontDesk> desks = new CopyOnWriteArrayList<>();
    private final List<DeskStatus> statuses = new CopyOnWriteArrayList<>();
    private final List<OutcomeTimer> timers = new CopyOnWriteArrayList<>();
    private final AtomicLong logins = new AtomicLong();

    public Reception(Node node) {
        this.node = node;
        deskCount = (int) node.cluster().get(Setting.GATEWAY_DESKS);
        for (int desk = 0; desk < deskCount; desk++) {
            statuses.add(new DeskStatus());
            timers.add(new OutcomeTimer(node.clock()));
        }
        DeskStatus.report(node.admin(), statuses);
        OutcomeTimer.report(node.admin(), timers);
        node.admin().action("drain", this::drain);
    }

    public int deskCount() {
        return deskCount;
    }

    /** To be called once for each desk. */
    public FrontDesk openDesk(Network network, Ingress ingress) {
        int number = desks.size();
        desks.add(new FrontDesk(this, network, ingress, statuses.get(number), timers.get(number)));
        return desks.get(number);
    }

    Node node() {
        return node;
    }

    /** A lone desk keeps its port to itself, so that it also works where ports cannot be shared. */
    AutoCloseable listen(Network network, InetSocketAddress address, Wire wire, LinkHandler handler) {
        return deskCount == 1
                ? network.listen(address, wire, handler)
                : network.listenWithOthers(address, wire, handler);
    }

    long connectionsPerDesk() {
        return Math.max(1, node.cluster().get(Setting.GATEWAY_CONNECTIONS) / deskCount);
    }

    /** Unlike that of any other login that could be racing with this one, at any desk of any gateway. */
    long nextLoginToken() {
        long counter = logins.incrementAndGet() & (1 << TOKEN_COUNTER_BITS) - 1;
        return (long) node.incarnation() << Integer.SIZE | (long) node.config().id() << TOKEN_COUNTER_BITS | counter;
    }

    /** {@code drain?seconds=2} returns when every client has gone; {@code drain?on=false} lets them come back. */
    private Object drain(Map<String, String> parameters) throws Exception {
        if ("false".equals(parameters.get("on"))) {
            desks.forEach(FrontDesk::stopDraining);
            return Map.of("draining", false);
        }
        long spreadNanos = (long) (Double.parseDouble(parameters.getOrDefault("seconds", "1")) * SECONDS.toNanos(1));
        node.admin().event("drain", 0, "clients are being sent to other gateways");
        CompletableFuture.allOf(
                        desks.stream().map(desk -> desk.drain(spreadNanos)).toArray(CompletableFuture<?>[]::new))
                .get(spreadNanos + DRAIN_GRACE_NANOS, NANOSECONDS);
        return Map.of("draining", true, "sessions", 0);
    }
}
