package meridian.frontend.orders;

import java.io.Reader;
import java.net.InetSocketAddress;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.Executor;
import java.util.function.Consumer;
import java.util.function.Function;
import meridian.core.Core;
import meridian.platform.Clock;
import meridian.platform.ClusterConfig;
import meridian.platform.Duty;
import meridian.platform.Node;
import meridian.platform.NodeConfig;
import meridian.platform.admin.AdminRegistry;
import meridian.platform.net.Network;
import meridian.protocol.Channel;
import meridian.protocol.sbe.NodeAliveEncoder;
import meridian.replica.History;
import meridian.replica.ReplicaContext;
import meridian.replica.Role;
import meridian.simulator.SimulatedNetwork;
import meridian.stream.ingress.Ingress;
import org.agrona.DirectBuffer;
import org.agrona.concurrent.UnsafeBuffer;

/** A real gateway and a real core, with a test in place of the process and the replica around them. */
final class SteppedGateway implements Node, ReplicaContext, History {
    boolean frozen;
    boolean cutFromSequencers;
    boolean cutFromStream;
    long lagNanos;
    /** More than 1 for a gateway that is short of processor time. */
    int cycleMillis = 1;
    /** How fast its replica is. */
    int recordsPerCycle = Integer.MAX_VALUE;

    boolean replaysWait;
    long oldestRetained = 1;

    private final SteppedVenue venue;
    private final NodeConfig config;
    private final int incarnation;
    private final AdminRegistry admin;
    private final SimulatedNetwork network;
    private final Ingress ingress;
    private final Map<FrontDesk, SimulatedNetwork> desks = new LinkedHashMap<>();
    private final Core core = new Core(this::onOutput);
    private final Map<Integer, List<DirectBuffer>> responses = new HashMap<>();
    private final List<Runnable> waitingReplays = new ArrayList<>();
    private final List<Runnable> questions = new ArrayList<>();
    private Role role;
    private long steps;

    SteppedGateway(SteppedVenue venue, NodeConfig config, int incarnation) {
        this.venue = venue;
        this.config = config;
        this.incarnation = incarnation;
        admin = new AdminRegistry(config, venue, false);
        network = venue.newNetwork(config.host());
        ingress = venue.sequence.new Entrance(config.id(), this::reachesSequencers);
        Reception reception = new Reception(this);
        while (desks.size() < reception.deskCount()) {
            SimulatedNetwork own = desks.isEmpty() ? network : venue.newNetwork(config.host());
            desks.put(reception.openDesk(own, venue.sequence.new Entrance(config.id(), this::reachesSequencers)), own);
        }
        follow();
        openRole();
    }

    InetSocketAddress address() {
        return config.serviceAddress();
    }

    long gauge(String name) {
        return ((Number) admin.status().get(name)).longValue();
    }

    void openRole() {
        List<VenueFeed> feeds = new ArrayList<>();
        desks.forEach((desk, own) -> {
            VenueFeed feed = new VenueFeed(network, own);
            desk.follow(feed);
            feeds.add(feed);
        });
        role = new VenueRole(this, feeds);
    }

    void closeRole() {
        role.close();
        role = null;
        questions.clear();
    }

    void kill() {
        frozen = true;
        desks.values().forEach(SimulatedNetwork::close);
    }

    void step(long nowNanos) {
        if (frozen) {
            return;
        }
        if (steps++ % 1_000 == 0 && ingress.available()) {
            DirectBuffer alive = Messages.of(new NodeAliveEncoder(), message -> message.incarnation(incarnation));
            ingress.service(alive, 0, alive.capacity());
        }
        if ((steps + 300L * config.id()) % cycleMillis != 0) {
            return;
        }
        follow();
        if (!replaysWait) {
            waitingReplays.forEach(Runnable::run);
            waitingReplays.clear();
        }
        List<Runnable> asked = List.copyOf(questions);
        questions.clear();
        asked.forEach(Runnable::run);
        if (role != null) {
            role.poll(nowNanos);
        }
        ingress.poll(nowNanos);
        desks.forEach((desk, own) -> {
            own.poll(0);
            desk.doWork(nowNanos);
        });
    }

    private boolean reachesSequencers() {
        return venue.quorum && !cutFromSequencers;
    }

    private void follow() {
        long last = Math.min(venue.sequence.entries.size(), core.sequence() + recordsPerCycle);
        while (!cutFromStream && core.sequence() < last) {
            PlainSequence.Entry entry = venue.sequence.entries.get((int) core.sequence());
            if (venue.epochNanos() - entry.timeNanos() < lagNanos) {
                return;
            }
            DirectBuffer payload = entry.payload();
            core.onRecord(
                    core.sequence() + 1,
                    entry.timeNanos(),
                    entry.kind(),
                    entry.writerId(),
                    payload,
                    0,
                    payload.capacity());
        }
    }

    private void onOutput(Channel channel, int key, long number, DirectBuffer message, int offset, int length) {
        if (channel == Channel.RESPONSE) {
            byte[] copy = new byte[length];
            message.getBytes(offset, copy);
            responses.computeIfAbsent(key, id -> new ArrayList<>()).add(new UnsafeBuffer(copy));
            if (role != null) {
                role.onOutput(channel, key, number, message, offset, length);
            }
        }
    }

    @Override
    public void read(Channel channel, int key, long from, int limit, Reader reader) {
        if (replaysWait) {
            waitingReplays.add(() -> read(channel, key, from, limit, reader));
            return;
        }
        if (from < oldestRetained) {
            reader.onGone(oldestRetained);
            return;
        }
        List<DirectBuffer> stream = responses.get(key);
        for (long number = from; number < from + limit && number <= stream.size(); number++) {
            DirectBuffer message = stream.get((int) number - 1);
            reader.onOutput(channel, key, number, message, 0, message.capacity());
        }
        reader.onEnd();
    }

    @Override
    public Node node() {
        return this;
    }

    @Override
    public Network network() {
        return network;
    }

    @Override
    public Ingress ingress() {
        return ingress;
    }

    @Override
    public Core core() {
        return core;
    }

    @Override
    public <T> void ask(Function<Core, T> look, Consumer<T> answer) {
        questions.add(() -> answer.accept(look.apply(core)));
    }

    @Override
    public long venueNanos() {
        return core.timeNanos();
    }

    @Override
    public long certified() {
        return core.sequence();
    }

    @Override
    public boolean current() {
        return !cutFromStream;
    }

    @Override
    public History history() {
        return this;
    }

    @Override
    public ClusterConfig cluster() {
        return venue.cluster;
    }

    @Override
    public NodeConfig config() {
        return config;
    }

    @Override
    public Clock clock() {
        return venue;
    }

    @Override
    public AdminRegistry admin() {
        return admin;
    }

    @Override
    public int incarnation() {
        return incarnation;
    }

    @Override
    public Executor background() {
        return Runnable::run;
    }

    @Override
    public boolean isolated() {
        return false;
    }

    @Override
    public Network newNetwork() {
        throw new UnsupportedOperationException();
    }

    @Override
    public void run(String name, Network own, Duty duty) {
        throw new UnsupportedOperationException();
    }

    @Override
    public void onStop(AutoCloseable resource) {
        throw new UnsupportedOperationException();
    }

    @Override
    public void halt(String reason) {
        throw new AssertionError(reason);
    }
}
