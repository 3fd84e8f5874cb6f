package meridian.frontend.orders;

import static java.util.concurrent.TimeUnit.NANOSECONDS;
import static java.util.concurrent.TimeUnit.SECONDS;

import java.net.InetSocketAddress;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.TimeoutException;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import meridian.delivery.DeliveryStatus;
import meridian.delivery.Guesses;
import meridian.delivery.HomeAddresses;
import meridian.platform.Miniature;
import meridian.platform.Node;
import meridian.platform.NodeConfig;
import meridian.platform.NodeRole;
import meridian.platform.Setting;
import meridian.platform.net.LinkHandler;
import meridian.platform.net.Network;
import meridian.platform.net.Wire;
import meridian.protocol.DeskAddress;
import meridian.protocol.soup.Notice;
import meridian.stream.ingress.Ingress;

/**
 * The little that a front end's desks have in common: its port, what is known of wrong passwords, and one face for its operators. In all
 * else two desks are as separate as two front ends, and a session moves between them in the same way.
 */
final class Reception {
    private static final long DRAIN_GRACE_NANOS = SECONDS.toNanos(20);
    /** Sockets are about a third of a busy venue's work. */
    private static final int PROCESSORS_PER_DESK = 3;

    private static final int MOST_DESKS_BY_DEFAULT = 4;
    /** Such a machine runs other nodes too, and fewer desks do more in each cycle (journal/341). */
    private static final int MOST_DESKS_WHEN_SHARING = 2;
    /** For each without it. Records add a quarter to a desk's work, and a failover adds handshakes (journal/533). */
    private static final double DESKS_UNDER_TLS = 1.5;

    private final Node node;
    private final int deskCount;
    private final List<FrontDesk> desks = new CopyOnWriteArrayList<>();
    private final List<DeskStatus> statuses = new CopyOnWriteArrayList<>();
    private final List<OutcomeTimer> timers = new CopyOnWriteArrayList<>();
    private final DeliveryStatus delivery;
    private final HomeAddresses homes = new HomeAddresses();
    private final Guesses guesses = new Guesses(homes);

    Reception(Node node, DeliveryStatus delivery) {
        this.delivery = delivery;
        this.node = node;
        deskCount = deskCount(node);
        for (int desk = 0; desk < deskCount; desk++) {
            statuses.add(new DeskStatus());
            timers.add(new OutcomeTimer(node.clock()));
        }
        DeskStatus.report(node.admin(), statuses);
        OutcomeTimer.report(node.admin(), timers);
        node.admin().action("drain", this::drain);
    }

    private static int deskCount(Node node) {
        long set = node.cluster().get(Setting.GATEWAY_DESKS);
        long sharing = node.cluster().nodes(NodeRole.ORDERS).stream()
                .filter(other -> other.host().equals(node.config().host()))
                .count();
        double work = node.cluster().keys().isPresent() ? DESKS_UNDER_TLS : 1;
        double fitting = work * Runtime.getRuntime().availableProcessors() / PROCESSORS_PER_DESK / Math.max(1, sharing);
        long most = sharing > 1 ? Math.round(work * MOST_DESKS_WHEN_SHARING) : MOST_DESKS_BY_DEFAULT;
        // A simulation must not depend on the machine that it runs on.
        return (int) (set > 0 ? set : Miniature.ON ? 1 : Math.min(most, Math.max(1, Math.round(fitting))));
    }

    /** What clients are told of this front end's zone: its number, and then its other front ends. */
    List<Notice> zone() {
        return Stream.concat(zoneNumber().stream(), neighbours().stream()).toList();
    }

    /** Strangers may ask, so it gives the zone a number and keeps its name back. */
    private Optional<Notice> zoneNumber() {
        return Optional.of(node.config().zone())
                .filter(zone -> !zone.isEmpty())
                .map(zone -> new Notice(
                        Notice.Code.ZONE, 1 + Integer.toUnsignedLong(zone.hashCode()), "keep your standby in another"));
    }

    /** For those who have logged in, so that they need not look for a better front end among those that are lost with this one. */
    private Optional<Notice> neighbours() {
        NodeConfig own = node.config();
        String addresses = node.cluster().nodes(NodeRole.ORDERS).stream()
                .filter(other -> other.id() != own.id()
                        && !own.zone().isEmpty()
                        && other.zone().equals(own.zone()))
                .map(other -> other.serviceAddress(NodeRole.ORDERS))
                .map(address -> address.getHostString() + ':' + address.getPort())
                .collect(Collectors.joining(" "));
        return addresses.isEmpty() ? Optional.empty() : Optional.of(new Notice(Notice.Code.NEIGHBOURS, 0, addresses));
    }

    DeliveryStatus delivery() {
        return delivery;
    }

    Guesses guesses() {
        return guesses;
    }

    HomeAddresses homes() {
        return homes;
    }

    int deskCount() {
        return deskCount;
    }

    /** To be called once for each desk. */
    FrontDesk openDesk(Network network, Ingress ingress) {
        int number = desks.size();
        desks.add(new FrontDesk(
                this,
                DeskAddress.of(node.config().id(), number),
                network,
                ingress,
                statuses.get(number),
                timers.get(number)));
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

    boolean hasFreePlaces() {
        for (int desk = 0; desk < deskCount; desk++) {
            if (statuses.get(desk).hasFreePlaces()) {
                return true;
            }
        }
        return false;
    }

    long connectionsPerDesk() {
        return Math.max(1, node.cluster().get(Setting.GATEWAY_CONNECTIONS) / deskCount);
    }

    /** {@code drain?seconds=2} returns when every client has gone; {@code drain?on=false} lets them come back. */
    private Object drain(Map<String, String> parameters) throws Exception {
        if ("false".equals(parameters.get("on"))) {
            desks.forEach(FrontDesk::stopDraining);
            return Map.of("draining", false);
        }
        long spreadNanos = (long) (Double.parseDouble(parameters.getOrDefault("seconds", "1")) * SECONDS.toNanos(1));
        node.admin().event("drain", 0, "clients are being sent to other front ends");
        List<Drain> drains = desks.stream().map(desk -> desk.drain(spreadNanos)).toList();
        long longestNanos = drains.stream().mapToLong(Drain::longestNanos).max().orElse(0);
        try {
            CompletableFuture.allOf(drains.stream().map(Drain::finished).toArray(CompletableFuture<?>[]::new))
                    .get(longestNanos + DRAIN_GRACE_NANOS, NANOSECONDS);
        } catch (TimeoutException unfinished) {
            throw new TimeoutException(
                    "the drain has not finished: a client has not gone, or what clients sent is not yet sequenced,"
                            + " which needs a quorum. This front end is still draining unless that is undone");
        }
        return Map.of("draining", true, "sessions", 0);
    }
}
