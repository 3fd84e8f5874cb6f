package meridian.frontend.orders;

import static java.util.concurrent.TimeUnit.MILLISECONDS;

import java.util.ArrayList;
import java.util.Comparator;
import java.util.EnumSet;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.Consumer;
import java.util.function.Function;
import meridian.client.Response;
import meridian.client.Responses;
import meridian.core.Core;
import meridian.gateway.Gateway;
import meridian.platform.Node;
import meridian.platform.NodeConfig;
import meridian.platform.net.Network;
import meridian.protocol.Channel;
import meridian.protocol.Envelope;
import meridian.protocol.OutputHandler;
import meridian.protocol.RecordKind;
import meridian.protocol.sbe.DiskLevel;
import meridian.protocol.sbe.RejectReason;
import meridian.replica.History;
import meridian.replica.ReplicaContext;
import meridian.replica.Role;
import meridian.replica.output.AccessWarnings;
import meridian.simulator.Host;
import meridian.simulator.SimulatedNetwork;
import meridian.stream.ingress.Ingress;
import org.agrona.DirectBuffer;

/** A real gateway role and a real core, with a test in place of the process and the replica around them. */
final class SteppedReplica extends SteppedNode implements ReplicaContext, History {
    /** As in a real replica. */
    private static final long CURRENT_WITHIN_NANOS = MILLISECONDS.toNanos(500);

    /** A request that is turned away before it reaches a book costs 1. */
    private static final int FULL_COST = 5;

    private static final Set<RejectReason> CHEAP =
            EnumSet.of(RejectReason.Overloaded, RejectReason.DeadlinePassed, RejectReason.UnknownOrder);

    final Host host;
    long appliedByRisk;
    long admissionLimit;
    boolean cutFromStream;
    long haltedAt;
    long lagNanos;
    /** The lag is then its relay's, and so it seems current. */
    boolean relayIsLate;

    /** How many it can apply, if all are orders that it accepts. */
    int recordsPerCycle = Integer.MAX_VALUE;

    boolean rejectionsAreCheap = true;
    boolean replaysWait;
    boolean archivesAreAway;
    long oldestRetained = 1;
    /** Those in which it applied all that it could. */
    long busyCycles;

    final SimulatedNetwork network;
    private final Ingress ingress;
    private final Core core = new Core(this::onOutput);
    private final Map<Integer, List<DirectBuffer>> responses = new HashMap<>();
    private final List<Runnable> waitingReplays = new ArrayList<>();
    private final List<Runnable> questions = new ArrayList<>();
    private Role role;
    private long budget;
    private int head;

    SteppedReplica(SteppedVenue venue, NodeConfig config, int incarnation) {
        super(venue, config, incarnation);
        host = new Host(config.host());
        network = venue.newNetwork(host);
        ingress = venue.sequence.new Entrance(config.id(), () -> venue.quorum);
        follow();
        openRole();
    }

    void openRole() {
        role = new Gateway().open(this);
    }

    /** As when it is fenced. */
    void closeRole() {
        role.close();
        role = null;
        questions.clear();
    }

    void kill() {
        frozen = true;
        network.close();
    }

    @Override
    void cycle(long nowNanos) {
        network.poll(0);
        follow();
        busyCycles += budget <= 0 ? 1 : 0;
        if (!replaysWait) {
            waitingReplays.forEach(Runnable::run);
            waitingReplays.clear();
        }
        if (role != null) {
            role.poll(nowNanos);
            List<Runnable> asked = List.copyOf(questions);
            questions.clear();
            asked.forEach(Runnable::run);
            role.poll(nowNanos);
        }
        ingress.poll(nowNanos);
    }

    private void toRole(Channel channel, int key, long number, DirectBuffer message, int offset, int length) {
        if (channel == Channel.RESPONSE) {
            role.onOutput(channel, key, number, message, offset, length);
        }
    }

    private void follow() {
        budget = Math.min(0, budget) + (long) FULL_COST * recordsPerCycle;
        while (!cutFromStream && core.sequence() < venue.sequence.entries.size() && budget > 0) {
            PlainSequence.Entry entry = venue.sequence.entries.get((int) core.sequence());
            if (venue.epochNanos() - entry.timeNanos() < lagNanos) {
                return;
            }
            budget -= FULL_COST;
            DirectBuffer payload = entry.payload();
            if (entry.kind() == RecordKind.LOGIN && role != null) {
                new AccessWarnings(core, role::onOutput)
                        .beforeLogin(core.sequence() + 1, entry.timeNanos(), payload, 0, payload.capacity());
            }
            if (entry.kind() == RecordKind.SERVICE && role != null) {
                new AccessWarnings(core, this::toRole)
                        .beforeService(core.sequence() + 1, entry.timeNanos(), entry.writerId());
            }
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
            if (rejectionsAreCheap
                    && Responses.decode(number, message, offset) instanceof Response.Rejected rejected
                    && CHEAP.contains(rejected.reason())) {
                budget += FULL_COST - 1;
            }
            byte[] copy = new byte[length];
            message.getBytes(offset, copy);
            responses.computeIfAbsent(key, id -> new ArrayList<>()).add(venue.shared(key, number, copy));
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
        if (from < oldestRetained && archivesAreAway) {
            reader.onEnd();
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
    public boolean readNewest(Channel channel, int[] keys, int count, OutputHandler handler) {
        record Sent(int key, int number, DirectBuffer message) {}
        List<Sent> all = new ArrayList<>();
        for (int key : keys) {
            List<DirectBuffer> stream = responses.getOrDefault(key, List.of());
            for (int number = 1; number <= stream.size(); number++) {
                all.add(new Sent(key, number, stream.get(number - 1)));
            }
        }
        all.sort(Comparator.comparingLong(sent -> Envelope.sequence(sent.message(), 0)));
        all.subList(all.size() - count, all.size())
                .forEach(sent -> handler.onOutput(
                        channel,
                        sent.key(),
                        sent.number(),
                        sent.message(),
                        0,
                        sent.message().capacity()));
        return true;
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

    Core core() {
        return core;
    }

    /** How often its role has asked the core. */
    int looks;

    @Override
    public <T> void ask(Function<Core, T> look, Consumer<T> answer) {
        looks++;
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
        return !cutFromStream && (relayIsLate || lagNanos < CURRENT_WITHIN_NANOS);
    }

    @Override
    public long lagNanos() {
        return lagNanos;
    }

    @Override
    public long head() {
        List<PlainSequence.Entry> entries = venue.sequence.entries;
        while (!cutFromStream
                && head < entries.size()
                && venue.epochNanos() - entries.get(head).timeNanos() >= lagNanos) {
            head++;
        }
        return head;
    }

    @Override
    public long appliedByRisk() {
        return appliedByRisk;
    }

    @Override
    public long admissionLimit() {
        return admissionLimit;
    }

    @Override
    public long haltedAt() {
        return haltedAt;
    }

    @Override
    public boolean disksAreFull() {
        return core.control().storage().diskLevel() == DiskLevel.Full;
    }

    @Override
    public History history() {
        return this;
    }
}
