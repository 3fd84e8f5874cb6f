package meridian.delivery;

import java.net.InetSocketAddress;
import java.util.ArrayList;
import java.util.List;
import java.util.Queue;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.function.BooleanSupplier;
import java.util.function.Consumer;
import java.util.function.LongConsumer;
import java.util.function.LongFunction;
import java.util.function.LongSupplier;
import java.util.function.LongUnaryOperator;
import meridian.platform.net.Link;
import meridian.platform.net.LinkHandler;
import meridian.platform.net.Network;
import meridian.platform.net.Wire;
import meridian.protocol.Envelope;
import meridian.protocol.links.AudienceDecoder;
import org.agrona.CloseHelper;
import org.agrona.DirectBuffer;
import org.agrona.collections.Int2ObjectHashMap;

/** The port on which one of a replica's roles serves front ends. */
public final class Outlets implements LinkHandler, AutoCloseable {
    /** In place of a chain value that is no longer kept. */
    public static final long NO_CHAIN = 0;

    /** Decides whether a link that has greeted is served. */
    public interface Admission {
        boolean admits(Link link, int audience, int startSecret);
    }

    public record Timeline(long id, long firstSequence, long startedNanos) {
        /** Before the first. */
        public static final Timeline NONE = new Timeline(0, 0, 0);
    }

    private final LongSupplier released;
    private final LongSupplier venueNanos;
    private final Consumer<Question> questions;
    private final List<Outlet> all = new ArrayList<>();
    private final Int2ObjectHashMap<List<Outlet>> byAudience = new Int2ObjectHashMap<>();
    private final Queue<Runnable> posted = new ConcurrentLinkedQueue<>();
    private final Network network;
    private final Arrivals arrivals = new Arrivals();
    private final Frame received = new Frame();
    private final Broadcast broadcast = new Broadcast();
    private final AutoCloseable listener;

    private LongSupplier certified;
    private LongUnaryOperator chains = sequence -> NO_CHAIN;
    private Admission admission = (link, audience, startSecret) -> true;
    private LongConsumer firstInCycle = nowNanos -> {};
    private LongSupplier head = () -> 0;
    private LongSupplier appliedByRisk = () -> 0;
    private LongSupplier admissionLimit = () -> 0;
    private BooleanSupplier disksAreFull = () -> false;
    private LongFunction<Timeline> timelines = sequence -> Timeline.NONE;
    private LongSupplier haltedAt = () -> 0;
    private boolean closed;

    /** @param released the role has had all output up to this number, and none beyond */
    public Outlets(
            Network network,
            InetSocketAddress address,
            LongSupplier released,
            LongSupplier venueNanos,
            Consumer<Question> questions) {
        this.network = network;
        this.released = released;
        certified = released;
        this.venueNanos = venueNanos;
        this.questions = questions;
        listener = network.listen(address, Wire.PEER, this);
    }

    /** For a role whose audiences each belong to one front end. */
    public void admitOnly(Admission chosen) {
        admission = chosen;
    }

    /** For a role that takes output before it is certified, which it may do only while {@link #allCompare}. */
    public void proveOutputBy(LongSupplier certifiedThrough, LongUnaryOperator chainAt) {
        certified = certifiedThrough;
        chains = chainAt;
    }

    /** Front ends of release 0.5.0 and before do not: they pass on whatever comes. */
    public boolean allCompare() {
        for (int index = 0; index < all.size(); index++) {
            if (!all.get(index).compares()) {
                return false;
            }
        }
        return true;
    }

    /** For a role whose front ends admit orders. They are told in the answers to their pings. */
    public void tellWhatRiskHasApplied(LongSupplier sequence) {
        appliedByRisk = sequence;
    }

    /** Likewise. */
    public void tellHowFarToAdmit(LongSupplier sequence) {
        admissionLimit = sequence;
    }

    /** Likewise. The queue is what has reached the replica, and is not yet both certified and given to the role. */
    public void tellHowLongTheQueueIs(LongSupplier newestArrived) {
        head = newestArrived;
    }

    /** Likewise. */
    public void tellWhetherDisksAreFull(BooleanSupplier areFull) {
        disksAreFull = areFull;
    }

    /** Each batch names the timeline of its last record. */
    public void nameTimelines(LongFunction<Timeline> ofSequence) {
        timelines = ofSequence;
    }

    /** The poisoned record at which trading is halted, or 0. */
    public void tellWhereHalted(LongSupplier sequence) {
        haltedAt = sequence;
    }

    public void sendToAll(int key, long number, DirectBuffer message, int offset, int length) {
        long sequence = Envelope.sequence(message, offset);
        if (broadcast.length() >= Outlet.LARGE_BATCH_BYTES && sequence > broadcast.newestSequence()) {
            for (int index = 0; index < all.size(); index++) {
                all.get(index).endLargeBatchBefore(sequence);
            }
            emptyBroadcast();
        }
        broadcast.add(key, number, message, offset, length);
    }

    /** Only on those of the audience's links that have shown the secret of this start of their front end. */
    public void sendTo(int audience, int start, int key, long number, DirectBuffer message, int offset, int length) {
        List<Outlet> outlets = byAudience.getOrDefault(audience, List.of());
        for (int index = 0; index < outlets.size(); index++) {
            if (outlets.get(index).belongsTo(start)) {
                outlets.get(index).send(key, number, message, offset, length);
            }
        }
    }

    /** Only on the links on which the session's password has been shown. */
    public void sendPrivately(int sessionId, long number, DirectBuffer message, int offset, int length) {
        for (int index = 0; index < all.size(); index++) {
            if (all.get(index).passwordsShown.containsKey(sessionId)) {
                all.get(index).send(sessionId, number, message, offset, length);
            }
        }
    }

    /** Each link must show it again. */
    public void forgetPassword(int sessionId) {
        all.forEach(outlet -> outlet.passwordsShown.remove(sessionId));
    }

    /** Has each {@link #poll} begin with this, which is given the time. */
    public void beginCyclesWith(LongConsumer task) {
        firstInCycle = task;
    }

    /** For after each cycle's output: takes up questions, and makes one write to each front end. */
    public int poll(long nowNanos) {
        firstInCycle.accept(nowNanos);
        arrivals.review(nowNanos, head.getAsLong(), Math.min(released(), certified()));
        int work = 0;
        for (Runnable task; (task = posted.poll()) != null; work++) {
            task.run();
        }
        for (int index = 0; index < all.size(); index++) {
            work += all.get(index).poll(nowNanos);
        }
        emptyBroadcast();
        return work;
    }

    private void emptyBroadcast() {
        for (int index = 0; index < all.size(); index++) {
            all.get(index).takeBroadcast();
        }
        broadcast.clear();
    }

    /** From any thread: has the next {@link #poll} run this. */
    public void post(Runnable task) {
        posted.add(task);
        network.wakeUp();
    }

    public int size() {
        return all.size();
    }

    @Override
    public void onOpen(Link link) {}

    @Override
    public void onFrame(Link link, DirectBuffer frame, int offset, int length) {
        if (closed || !received.read(frame, offset, length)) {
            link.close();
        } else if (link.attachment() instanceof Outlet outlet) {
            outlet.onFrame(received);
        } else if (received.template() == AudienceDecoder.TEMPLATE_ID) {
            admit(link, received.as(new AudienceDecoder()));
        } else {
            link.close();
        }
    }

    private void admit(Link link, AudienceDecoder wanted) {
        if (admission.admits(link, wanted.audience(), wanted.startSecret())) {
            Outlet outlet = new Outlet(this, link, wanted.audience(), wanted.startSecret(), wanted.compares() != 0);
            link.attach(outlet);
            all.add(outlet);
            byAudience
                    .computeIfAbsent(outlet.audience(), any -> new ArrayList<>())
                    .add(outlet);
        } else {
            link.close();
        }
    }

    @Override
    public void onClose(Link link, String reason) {
        if (link.attachment() instanceof Outlet outlet) {
            all.remove(outlet);
            List<Outlet> alike = byAudience.get(outlet.audience());
            alike.remove(outlet);
            if (alike.isEmpty()) {
                byAudience.remove(outlet.audience());
            }
        }
    }

    @Override
    public void close() {
        closed = true;
        CloseHelper.close(listener);
        all.forEach(Outlet::close);
    }

    Broadcast broadcast() {
        return broadcast;
    }

    long released() {
        return released.getAsLong();
    }

    long chainAt(long sequence) {
        return chains.applyAsLong(sequence);
    }

    long certified() {
        return certified.getAsLong();
    }

    long queuedBytes() {
        return all.stream().mapToLong(outlet -> outlet.link().queuedBytes()).sum();
    }

    Timeline timelineOf(long sequence) {
        return timelines.apply(sequence);
    }

    long venueNanos() {
        return venueNanos.getAsLong();
    }

    long queuedNanos() {
        return arrivals.waitedNanos();
    }

    long admissionLimit() {
        return admissionLimit.getAsLong();
    }

    long appliedByRisk() {
        return appliedByRisk.getAsLong();
    }

    boolean disksAreFull() {
        return disksAreFull.getAsBoolean();
    }

    long haltedAt() {
        return haltedAt.getAsLong();
    }

    void handle(Question question) {
        try {
            questions.accept(question);
        } catch (IndexOutOfBoundsException | IllegalArgumentException senseless) {
            // A front end may be in a stranger's hands, and must not be able to end a replica.
            question.hangUp();
        }
    }
}
