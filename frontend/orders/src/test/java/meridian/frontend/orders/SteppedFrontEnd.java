package meridian.frontend.orders;

import java.lang.reflect.Field;
import java.net.InetSocketAddress;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Future;
import meridian.delivery.DeliveryStatus;
import meridian.delivery.ReplicaPair;
import meridian.platform.NodeConfig;
import meridian.platform.NodeRole;
import meridian.platform.net.Network;
import meridian.simulator.Host;

/** A real front end, with a test in place of the process around it. */
final class SteppedFrontEnd extends SteppedNode {
    final Downlink downlink;
    final Host host;
    final List<PlainSequence.Entrance> entrances = new ArrayList<>();
    boolean cutFromSequencers;

    private final Map<FrontDesk, Network> desks = new LinkedHashMap<>();

    SteppedFrontEnd(SteppedVenue venue, NodeConfig config, int incarnation) {
        super(venue, config, incarnation);
        host = new Host(config.host());
        downlink = new Downlink(venue);
        Reception reception = new Reception(this, new DeliveryStatus(admin()));
        while (desks.size() < reception.deskCount()) {
            Network network = downlink.before(venue.newNetwork(host));
            var ingress = venue.sequence.new Entrance(config.id(), () -> venue.quorum && !cutFromSequencers);
            entrances.add(ingress);
            desks.put(reception.openDesk(network, ingress), network);
        }
    }

    InetSocketAddress address() {
        return config().serviceAddress(NodeRole.ORDERS);
    }

    /** Those that serve it now. */
    List<SteppedReplica> replicas() {
        Set<?> names = (Set<?>) ((Map<?, ?>) admin().status().get("served_by")).get(NodeRole.GATEWAY.label());
        return venue.replicas().stream()
                .filter(replica -> names.contains(replica.config().name()))
                .toList();
    }

    /** As a thief who has taken the process over. */
    ReplicaPair seizeLinksToReplicas() {
        try {
            Field pair = FrontDesk.class.getDeclaredField("replicas");
            pair.setAccessible(true);
            return (ReplicaPair) pair.get(desks.keySet().iterator().next());
        } catch (ReflectiveOperationException e) {
            throw new IllegalStateException(e);
        }
    }

    Sessions sessions() {
        return desks.keySet().iterator().next().sessions();
    }

    Future<Void> drain(long spreadNanos) {
        return CompletableFuture.allOf(desks.keySet().stream()
                .map(desk -> desk.drain(spreadNanos).finished())
                .toArray(CompletableFuture<?>[]::new));
    }

    void stopDraining() {
        desks.keySet().forEach(FrontDesk::stopDraining);
    }

    /** A signal ends the wait for sockets with no event, so the first cycle after a pause reads nothing. */
    void wakeBeforeReading() {
        frozen = false;
        desks.keySet().forEach(desk -> desk.doWork(clock().nanoTime()));
    }

    void kill() {
        frozen = true;
        desks.values().forEach(Network::close);
    }

    @Override
    void cycle(long nowNanos) {
        desks.forEach((desk, network) -> {
            network.poll(0);
            desk.doWork(nowNanos);
        });
    }
}
