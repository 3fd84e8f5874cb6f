package meridian.replica;

import java.util.ArrayDeque;
import java.util.Queue;
import java.util.function.Consumer;
import java.util.function.Function;
import meridian.core.Core;
import meridian.platform.Node;
import meridian.platform.net.Network;
import meridian.protocol.Channel;
import meridian.replica.archive.ArchiveClient;
import meridian.replica.output.RecentOutput;
import meridian.stream.ingress.Ingress;

/** A role while it is open, and the replica as that role sees it. */
final class Serving implements ReplicaContext, History, AutoCloseable {
    private record Held(long sequence, long timeNanos, Runnable answer) {}

    private final Queue<Function<Core, Runnable>> looks = new ArrayDeque<>();
    private final Queue<Held> answers = new ArrayDeque<>();
    private final Node node;
    private final Network network;
    private final Ingress ingress;
    private final Follower follower;
    private final RecentOutput recent;
    private final ArchiveClient archive;
    private final Role role;
    private long certified;
    private long venueNanos;
    private long sampledSequence;
    private long sampledNanos;
    private boolean current = true;

    Serving(Node node, Network network, Ingress ingress, Follower follower, RecentOutput recent, RoleFactory roles) {
        this.node = node;
        this.network = network;
        this.ingress = ingress;
        this.follower = follower;
        this.recent = recent;
        certified = follower.certifier().certified();
        venueNanos = follower.core().timeNanos();
        archive = roles.channels().isEmpty() ? null : new ArchiveClient(node, network);
        role = roles.open(this);
    }

    int poll(long nowNanos, boolean isCurrent) {
        long newlyCertified = follower.certifier().certified();
        Core core = follower.core();
        int work = looks.size();
        while (!looks.isEmpty()) {
            answers.add(
                    new Held(core.sequence(), core.timeNanos(), looks.remove().apply(core)));
        }
        while (!answers.isEmpty() && answers.element().sequence() <= newlyCertified) {
            Held held = answers.remove();
            work += 1 + recent.release(held.sequence(), role);
            certified = held.sequence();
            venueNanos = Math.max(venueNanos, held.timeNanos());
            held.answer().run();
        }
        work += recent.release(newlyCertified, role);
        certified = newlyCertified;
        if (certified >= sampledSequence) {
            venueNanos = Math.max(venueNanos, certified == core.sequence() ? core.timeNanos() : sampledNanos);
            sampledSequence = core.sequence();
            sampledNanos = core.timeNanos();
        }
        current = isCurrent;
        work += archive == null ? 0 : archive.poll(nowNanos);
        return work + role.poll(nowNanos);
    }

    @Override
    public void read(Channel channel, int key, long from, int limit, Reader reader) {
        long next = follower.core().lastNumber(channel, key) + 1;
        long heldFrom = from >= next ? RecentOutput.ANSWERED : recent.read(channel, key, from, limit, reader);
        if (heldFrom == RecentOutput.ANSWERED) {
            reader.onEnd();
            return;
        }
        // The archive may be ahead of this replica, so it is asked only for what memory lacks.
        long oldestInMemory = Math.min(heldFrom, next);
        int lacking = (int) Math.min(limit, oldestInMemory - from);
        archive.read(channel, key, from, lacking, recent.forgottenThrough(), oldestInMemory, reader);
    }

    @Override
    public Node node() {
        return node;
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
        return follower.core();
    }

    @Override
    public <T> void ask(Function<Core, T> look, Consumer<T> answer) {
        looks.add(core -> {
            T seen = look.apply(core);
            return () -> answer.accept(seen);
        });
        network.wakeUp();
    }

    @Override
    public long venueNanos() {
        return venueNanos;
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

    @Override
    public void close() {
        role.close();
        if (archive != null) {
            archive.close();
        }
    }
}
