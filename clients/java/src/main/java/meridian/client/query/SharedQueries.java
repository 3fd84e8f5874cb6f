package meridian.client.query;

import static java.nio.ByteOrder.LITTLE_ENDIAN;

import java.net.InetSocketAddress;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;
import meridian.client.connection.ConnectionListener;
import meridian.client.connection.SoupReplicaConnection;
import meridian.platform.Clock;
import meridian.platform.net.ClientNetwork;
import meridian.protocol.Envelope;
import meridian.protocol.TimelineName;
import meridian.protocol.sbe.FirstUseQueryEncoder;
import meridian.protocol.sbe.GuestQueryEncoder;
import meridian.protocol.sbe.MessageHeaderEncoder;
import meridian.protocol.sbe.QueryAnsweredDecoder;
import meridian.protocol.sbe.QueryRefusedDecoder;
import meridian.protocol.sbe.RefusalReason;
import meridian.protocol.soup.Soup;
import org.agrona.DirectBuffer;
import org.agrona.concurrent.UnsafeBuffer;
import org.agrona.sbe.MessageEncoderFlyweight;

/**
 * One connection for the queries of any number of sessions, each of which asks through a {@link GuestQueries}. It has no thread: poll its
 * network and call {@link #doWork} in turn. At another front end it asks again whatever has had no answer.
 */
public final class SharedQueries extends SoupReplicaConnection {
    private static final int QUERY_ID_OFFSET = Envelope.HEADER_BYTES + QueryAnsweredDecoder.queryIdEncodingOffset();
    private static final int QUERY_OFFSET = 1 + Envelope.HEADER_BYTES + GuestQueryEncoder.BLOCK_LENGTH;

    /** A query may itself be of an older timeline, and many of those must not keep the connection down. */
    private static final long LEAST_STAY_NANOS = TimeUnit.MILLISECONDS.toNanos(500);

    /** @param refusal null if it has been answered */
    record Answer(Replies replies, RefusalReason refusal, long timeline) {}

    /** @param timeline that of its lowest sequence number, or none for any */
    private record Call(UnsafeBuffer packet, long timeline, long minSequence, CompletableFuture<Answer> answer) {}

    final List<InetSocketAddress> frontEnds;

    private final int ownSessionId;
    private final String ownPassword;
    private final Executor thread;
    private final Map<Long, Call> calls = new LinkedHashMap<>();
    private Replies replies = new Replies();
    private long lastQueryId;
    private long connectedNanos;

    /**
     * @param sessionId any session's, which gives the connection no rights
     * @param thread runs a task on the thread that polls the network, and then calls {@link #doWork}
     */
    public SharedQueries(
            ClientNetwork network,
            Clock clock,
            List<InetSocketAddress> frontEnds,
            int sessionId,
            String password,
            Executor thread) {
        super(network, clock, frontEnds, sessionId, password, new ConnectionListener() {});
        this.frontEnds = frontEnds;
        this.thread = thread;
        ownSessionId = sessionId;
        ownPassword = password;
    }

    /**
     * Tells the front end that a token is being used, for any thread. The result is whether it knows of another user who was first, which one of
     * release 0.5.0 never does. It fails if there is no answer in time.
     *
     * @param share when the front end must forget some of this account's tokens, it takes them from the share that has most
     */
    public CompletableFuture<Boolean> wasUsedByAnother(long token, long user, int share, long patienceNanos) {
        return ask(
                        ownSessionId,
                        ownPassword,
                        new FirstUseQueryEncoder(),
                        query -> query.token(token).user(user).share(share),
                        TimelineName.NONE,
                        0)
                .orTimeout(patienceNanos, TimeUnit.NANOSECONDS)
                .thenApply(answer -> answer.refusal() == RefusalReason.UsedByAnother);
    }

    /** For any thread. Cancelling the result withdraws the query. */
    @SuppressWarnings("FutureReturnValueIgnored")
    <E extends MessageEncoderFlyweight> CompletableFuture<Answer> ask(
            int sessionId, String password, E query, Consumer<E> fields, long timeline, long minSequence) {
        UnsafeBuffer packet = new UnsafeBuffer(new byte[QUERY_OFFSET + Envelope.HEADER_BYTES + query.sbeBlockLength()]);
        MessageHeaderEncoder header = new MessageHeaderEncoder();
        packet.putByte(0, Soup.UNSEQUENCED_DATA);
        Envelope.begin(new GuestQueryEncoder(), header, packet, 1)
                .sessionId(sessionId)
                .password(password);
        fields.accept(Envelope.begin(query, header, packet, QUERY_OFFSET));
        Call call = new Call(packet, timeline, minSequence, new CompletableFuture<>());
        thread.execute(() -> {
            long queryId = ++lastQueryId;
            calls.put(queryId, call);
            call.answer().exceptionally(withdrawn -> {
                thread.execute(() -> calls.remove(queryId));
                return null;
            });
            if (connected() && mayHaveOutlivedItsTimeline(call)) {
                moveOn("the venue has restarted");
            } else if (connected()) {
                send(queryId, call);
            }
        });
        return call.answer();
    }

    /** A port for queries of release 0.6.0 keeps its connections when a timeline ends. Only a login names the new one. */
    private boolean mayHaveOutlivedItsTimeline(Call call) {
        return call.timeline() != TimelineName.NONE
                && call.timeline() != connectedTimeline()
                && clock.nanoTime() - connectedNanos > LEAST_STAY_NANOS;
    }

    /** Another timeline may never reach the record, and a refusal for that would move everybody to the next front end. */
    private void send(long queryId, Call call) {
        long floor =
                call.timeline() == TimelineName.NONE || call.timeline() == connectedTimeline() ? call.minSequence() : 0;
        AccountQueries.stamp(call.packet(), 1 + Envelope.HEADER_BYTES, queryId, floor);
        AccountQueries.stamp(call.packet(), QUERY_OFFSET + Envelope.HEADER_BYTES, queryId, floor);
        sendFrame(call.packet(), 0, call.packet().capacity());
    }

    @Override
    protected void resume() {
        connectedNanos = clock.nanoTime();
        replies = new Replies();
        calls.forEach(this::send);
    }

    /** An answer's messages come together, and the last names the query. */
    @Override
    protected void onMessage(int templateId, DirectBuffer message, int offset, int length) {
        replies.add(message, offset, length);
        if (templateId != QueryAnsweredDecoder.TEMPLATE_ID && templateId != QueryRefusedDecoder.TEMPLATE_ID) {
            return;
        }
        RefusalReason refusal = templateId == QueryRefusedDecoder.TEMPLATE_ID
                ? replies.only(new QueryRefusedDecoder()).reason()
                : null;
        if (refusal == RefusalReason.Behind) {
            moveOn("it is behind the venue, or the venue has stopped");
            return;
        }
        Call call = calls.remove(message.getLong(offset + QUERY_ID_OFFSET, LITTLE_ENDIAN));
        if (call != null) {
            call.answer().complete(new Answer(replies, refusal, connectedTimeline()));
        }
        replies = new Replies();
    }
}
