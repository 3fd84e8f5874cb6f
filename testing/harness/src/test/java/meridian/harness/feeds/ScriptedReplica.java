package meridian.harness.feeds;

import java.net.InetSocketAddress;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.List;
import java.util.Queue;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.function.IntPredicate;
import meridian.core.Core;
import meridian.harness.feeds.ScriptedVenue.Output;
import meridian.platform.ClusterConfig;
import meridian.platform.Node;
import meridian.platform.NodeConfig;
import meridian.platform.admin.AdminRegistry;
import meridian.platform.net.Network;
import meridian.protocol.Channel;
import meridian.protocol.Envelope;
import meridian.protocol.RecordKind;
import meridian.protocol.sbe.RiskAliveDecoder;
import meridian.replica.History;
import meridian.replica.ReplicaContext;
import meridian.replica.Role;
import meridian.replica.RoleFactory;
import meridian.stream.ingress.Ingress;
import org.agrona.DirectBuffer;

/** Runs a role as a replica would. Certification is a step behind the core, and history answers a step late. */
final class ScriptedReplica implements ReplicaContext, History {
    private record Held(long sequence, Runnable answer) {}

    final AdminRegistry admin;
    boolean certifying = true;
    boolean current = true;
    boolean frozen;
    /** It shows in venue time and in the lag that it reports. A test applies a record that much later than it is meant to have been sequenced. */
    long lagNanos;

    boolean lacksAnArchive;
    long oldestRetained = 1;
    IntPredicate isAtHand = key -> true;
    int submitted;
    int looks;
    int replays;
    long lastReplayFrom;
    int replaySteps = 1;
    int lookSteps = 1;
    int mostMessagesAsked;
    int longestAnswer = Integer.MAX_VALUE;
    long messagesRead;

    private final ScriptedVenue venue;
    private final ClusterConfig cluster;
    private final NodeConfig config;
    private final RoleFactory factory;
    private final List<Runnable> nextStep = new ArrayList<>();
    private final Queue<Held> answers = new ArrayDeque<>();
    private Role role;
    private long certified;
    private long attested;
    private int released;
    private int messagesAsked;

    ScriptedReplica(ScriptedVenue venue, ClusterConfig cluster, NodeConfig config, RoleFactory factory) {
        this.venue = venue;
        this.cluster = cluster;
        this.config = config;
        this.factory = factory;
        this.admin = new AdminRegistry(config, venue, false);
        open();
    }

    InetSocketAddress address() {
        return config.serviceAddress();
    }

    void open() {
        certified = attested = venue.core.sequence();
        released = venue.outputs.size();
        role = factory.open(this);
    }

    void fence() {
        role.close();
        role = null;
        answers.clear();
        nextStep.clear();
    }

    void step(long nowNanos) {
        if (role == null || frozen) {
            return;
        }
        List<Runnable> due = List.copyOf(nextStep);
        nextStep.clear();
        due.forEach(Runnable::run);
        if (certifying) {
            while (!answers.isEmpty() && answers.element().sequence() <= attested) {
                Held held = answers.remove();
                releaseThrough(held.sequence());
                held.answer().run();
            }
            releaseThrough(attested);
            attested = venue.core.sequence();
        }
        role.poll(nowNanos);
    }

    private void releaseThrough(long sequence) {
        while (released < venue.outputs.size() && venue.outputs.get(released).sequence() <= sequence) {
            Output output = venue.outputs.get(released++);
            if (factory.channels().contains(output.channel())) {
                DirectBuffer message = output.message();
                role.onOutput(output.channel(), output.key(), output.number(), message, 0, message.capacity());
            }
        }
        certified = sequence;
    }

    @Override
    public void read(Channel channel, int key, long from, int limit, Reader reader) {
        replays++;
        lastReplayFrom = from;
        messagesAsked += limit;
        mostMessagesAsked = Math.max(mostMessagesAsked, messagesAsked);
        after(replaySteps, () -> {
            messagesAsked -= limit;
            if (from < oldestRetained && lacksAnArchive) {
                reader.onLikelyGone(oldestRetained);
                return;
            }
            long earlier = venue.earlierMessages(channel);
            if (from < oldestRetained || (earlier > 0 && from <= earlier)) {
                reader.onGone(Math.max(oldestRetained, earlier + 1));
                return;
            }
            List<Output> stream = isAtHand.test(key) ? venue.stream(channel, key) : List.of();
            for (long number = from;
                    number < from + Math.min(limit, longestAnswer) && number <= earlier + stream.size();
                    number++) {
                Output output = stream.get((int) (number - earlier) - 1);
                if (output.sequence() <= certified) {
                    messagesRead++;
                    reader.onOutput(
                            channel,
                            key,
                            number,
                            output.message(),
                            0,
                            output.message().capacity());
                }
            }
            reader.onEnd();
        });
    }

    @Override
    public Node node() {
        return Stubs.node(cluster, config, venue, admin, config.id());
    }

    @Override
    public Ingress ingress() {
        return Stubs.ingress(this::submit);
    }

    @Override
    public Network network() {
        return venue;
    }

    @Override
    public <T> void ask(Function<Core, T> look, Consumer<T> answer) {
        looks++;
        after(lookSteps, () -> {
            T seen = look.apply(venue.core);
            answers.add(new Held(venue.core.sequence(), () -> answer.accept(seen)));
        });
    }

    @Override
    public long venueNanos() {
        return venue.core.timeNanos() - lagNanos;
    }

    @Override
    public long lagNanos() {
        return lagNanos;
    }

    @Override
    public long certified() {
        return certified;
    }

    @Override
    public boolean current() {
        return current;
    }

    @Override
    public History history() {
        return this;
    }

    private void after(int steps, Runnable task) {
        nextStep.add(steps == 1 ? task : () -> after(steps - 1, task));
    }

    private void submit(DirectBuffer message) {
        submitted += Envelope.templateId(message, 0) == RiskAliveDecoder.TEMPLATE_ID ? 0 : 1;
        nextStep.add(() -> venue.sequence(RecordKind.SERVICE, config.id(), message, 0, message.capacity()));
    }
}
