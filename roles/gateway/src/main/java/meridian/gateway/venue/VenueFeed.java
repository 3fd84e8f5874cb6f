package meridian.gateway.venue;

import java.util.Queue;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.function.Consumer;
import java.util.function.LongConsumer;
import meridian.platform.net.Network;
import meridian.protocol.sbe.SessionKind;
import org.agrona.DirectBuffer;
import org.agrona.concurrent.OneToOneConcurrentArrayQueue;

/**
 * All that a desk and the replica's thread share, for one life of the replica's core. The public methods are the desk's. Its
 * questions are answered on its own thread, from {@link #poll}, in order with the responses: so after it has been told a
 * session's epoch it cannot have missed the login that raises it.
 */
public final class VenueFeed {

    private static final int BATCHES = 4;

    /** Hears exactly one of these about a login. */
    public interface Verdict {
        /** A watch on the session has started. */
        void onAdmitted(int epoch, SessionKind kind);

        void onNotAuthorized(String reason);

        /** The session is logged in, and this replica has not reached the response asked for, if that exists. */
        void onNotYet();

        void onGone(long oldestRetained);
    }

    /** Messages are certified, and valid only during the call. */
    public interface Responses {
        /** Each response of a watched session, once and in order. */
        void onLive(int sessionId, long number, DirectBuffer message, int offset, int length);

        /** Comes just before each live {@code LoggedIn}. */
        void onStanding(int sessionId, Standing standing);

        void onReplayed(int sessionId, long number, DirectBuffer message, int offset, int length);
    }

    /**
     * A session as it was at a login's place in the sequence, or has been since.
     *
     * @param waste the units of {@link Waste} that its earlier connections have left unpaid
     */
    public record Standing(byte[] credential, boolean disabled, int waste, boolean logsInOften) {}

    /**
     * @param venueNanos the time of the replica's newest record
     * @param localNanos when it last found that more had been certified
     * @param hasSlack whether it could go much faster
     */
    public record Progress(long certified, long venueNanos, long localNanos, boolean hasSlack) {
        public long venueNanosAt(long nowNanos) {
            return venueNanos + (nowNanos - localNanos);
        }
    }

    private final Network replicaNetwork;
    private final Network deskNetwork;
    private final Queue<DeskBatch> filled = new OneToOneConcurrentArrayQueue<>(BATCHES);
    private final Queue<DeskBatch> emptied = new OneToOneConcurrentArrayQueue<>(BATCHES);
    /** Holds at most a few questions for each connection. */
    private final Queue<Consumer<DeskService>> questions = new ConcurrentLinkedQueue<>();

    private DeskBatch filling = new DeskBatch();
    private volatile Progress progress;
    private volatile boolean closed;

    public VenueFeed(Network replicaNetwork, Network deskNetwork) {
        this.replicaNetwork = replicaNetwork;
        this.deskNetwork = deskNetwork;
        for (int i = 1; i < BATCHES; i++) {
            emptied.add(new DeskBatch());
        }
    }

    public void authenticate(int sessionId, String password, long firstResponse, Verdict verdict) {
        ask(service -> service.authenticate(sessionId, password, firstResponse, verdict));
    }

    /** Ends one watch. */
    public void unwatch(int sessionId) {
        ask(service -> service.unwatch(sessionId));
    }

    /** Replays some responses, then answers 0, or the oldest number retained if {@code from} no longer is. */
    public void replay(int sessionId, long from, LongConsumer answer) {
        ask(service -> service.replay(sessionId, from, answer));
    }

    private void ask(Consumer<DeskService> question) {
        questions.add(question);
        replicaNetwork.wakeUp();
    }

    public int poll(Responses responses) {
        int batches = 0;
        for (DeskBatch batch; batches < BATCHES && (batch = filled.poll()) != null; batches++) {
            batch.drainTo(responses);
            emptied.add(batch);
        }
        return batches;
    }

    /** Null until the sequence knows this start of the node, before which its logins would look abandoned. */
    public Progress progress() {
        return progress;
    }

    public boolean isClosed() {
        return closed;
    }

    Consumer<DeskService> nextQuestion() {
        return questions.poll();
    }

    DeskBatch filling() {
        return filling;
    }

    /** While the desk has every other batch, this one goes on growing: the replica never waits. */
    void handOver() {
        if (filling.sizeBytes() > 0 && !emptied.isEmpty()) {
            filled.add(filling);
            filling = emptied.remove();
            deskNetwork.wakeUp();
        }
    }

    void publish(Progress newest) {
        progress = newest;
    }

    void close() {
        closed = true;
        deskNetwork.wakeUp();
    }
}
