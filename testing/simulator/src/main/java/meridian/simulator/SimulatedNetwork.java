package meridian.simulator;

import java.net.InetSocketAddress;
import java.util.ArrayList;
import java.util.List;
import java.util.function.BooleanSupplier;
import java.util.function.LongConsumer;
import meridian.platform.net.Link;
import meridian.platform.net.LinkHandler;
import meridian.platform.net.Network;
import meridian.platform.net.Wire;

/** Sockets without a kernel, but with its habits: small buffers, and a backlog that fills while a process is frozen. */
public final class SimulatedNetwork implements Network {
    final Fabric fabric;
    final Host host;

    private final List<Fabric.Listener> listeners = new ArrayList<>();
    private final List<SimulatedLink> links = new ArrayList<>();
    private LongConsumer alarm = dueNanos -> {};

    public SimulatedNetwork(Fabric fabric, Host host) {
        this.fabric = fabric;
        this.host = host;
    }

    @Override
    public AutoCloseable listen(InetSocketAddress address, Wire wire, LinkHandler handler) {
        if (!fabric.listeners(address).isEmpty()) {
            throw new IllegalStateException(address + " is taken");
        }
        return listenWithOthers(address, wire, handler);
    }

    @Override
    public AutoCloseable listenWithOthers(InetSocketAddress address, Wire wire, LinkHandler handler) {
        Fabric.Listener listener = new Fabric.Listener(this, address, handler, new ArrayList<>());
        fabric.listeners(address).add(listener);
        listeners.add(listener);
        return () -> stopListening(listener);
    }

    @Override
    public Link connect(InetSocketAddress address, Wire wire, LinkHandler handler) {
        SimulatedLink link = SimulatedLink.dialling(this, wire, handler, address);
        links.add(link);
        wakeUp();
        return link;
    }

    /** Never waits. */
    @Override
    public int poll(long maxWaitNanos) {
        for (int i = 0; i < listeners.size(); i++) {
            List<SimulatedLink> backlog = listeners.get(i).backlog();
            if (!backlog.isEmpty()) {
                links.addAll(backlog);
                backlog.clear();
            }
        }
        int work = 0;
        for (int i = 0; i < links.size(); i++) {
            work += links.get(i).report();
            if (links.get(i).isOver()) {
                links.remove(i--);
            }
        }
        return work;
    }

    @Override
    public void wakeUp() {
        wakeAt(fabric.clock.nanoTime());
    }

    /** As when the process is killed: what the sockets had taken still arrives, and then the end. */
    @Override
    public void close() {
        List.copyOf(listeners).forEach(this::stopListening);
        links.forEach(SimulatedLink::shut);
    }

    /** Both ends lose what was on its way, and hear that the link is gone. */
    public void resetLinks(BooleanSupplier chosen) {
        links.stream().filter(link -> chosen.getAsBoolean()).forEach(SimulatedLink::reset);
    }

    /** What this end sends from now on arrives a frame at a time, and its closing after that, as on a path that loses packets. */
    public void spaceFrames(Link link, long nanos) {
        ((SimulatedLink) link).spaceFrames(nanos);
    }

    /** Told of each time at which a poll would find something. */
    void setAlarm(LongConsumer newAlarm) {
        alarm = newAlarm;
    }

    void wakeAt(long dueNanos) {
        alarm.accept(dueNanos);
    }

    private void stopListening(Fabric.Listener listener) {
        listeners.remove(listener);
        fabric.listeners(listener.address()).removeIf(other -> other == listener);
        listener.backlog().forEach(SimulatedLink::shut);
    }

    /** What the fullest of its links has yet to send. */
    public long mostQueuedBytes() {
        return links.stream().mapToLong(SimulatedLink::queuedBytes).max().orElse(0);
    }
}
