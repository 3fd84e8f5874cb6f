package meridian.harness.core;

import java.nio.ByteOrder;
import java.time.Duration;
import java.util.Map;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;
import java.util.function.Function;
import meridian.client.OperatorRequests;
import meridian.client.Response;
import meridian.client.Responses;
import meridian.core.Core;
import meridian.harness.traffic.Market;
import meridian.protocol.Channel;
import meridian.protocol.Envelope;
import meridian.protocol.RecordHandler;
import meridian.protocol.RecordKind;
import meridian.protocol.sbe.GenesisEncoder;
import meridian.protocol.sbe.LoginEncoder;
import meridian.protocol.sbe.MessageHeaderDecoder;
import meridian.protocol.sbe.MessageHeaderEncoder;
import meridian.protocol.sbe.RejectReason;
import meridian.protocol.sbe.RejectedDecoder;
import meridian.protocol.soup.OrderEntry;
import meridian.protocol.version.KnownVersions;
import meridian.reference.check.Messages;
import meridian.risk.liquidation.Proposer;
import org.agrona.DirectBuffer;
import org.agrona.MutableDirectBuffer;
import org.agrona.concurrent.UnsafeBuffer;
import org.agrona.sbe.MessageEncoderFlyweight;

/** A core with a stand-in for the sequencer: each record is numbered, stamped, written to the tape and applied at once. */
final class InProcessVenue implements Proposer {
    private static final long START_NANOS = 1_800_000_000_000_000_000L;
    private static final int NODE_ID = 11;

    private final Core core = new Core(this::onOutput);
    private final UnsafeBuffer scratch = new UnsafeBuffer(new byte[Envelope.MAX_REQUEST_BYTES]);
    private final RejectedDecoder rejection = new RejectedDecoder();
    private final Map<String, Long> measuredRejections = new TreeMap<>();
    private final Tape.Writer tape;
    private final TraderResponses responses;
    private RecordHandler follower = (sequence, timeNanos, kind, writerId, payload, offset, length) -> {};
    private long nowNanos = START_NANOS;
    private boolean measured;
    private long measuredRequests;
    private long measuredLiquidations;
    private Response lastOperatorResponse;
    private RejectReason lastRejection;

    @FunctionalInterface
    interface TraderResponses {
        void onResponse(int trader, DirectBuffer message, int offset);
    }

    InProcessVenue(Tape.Writer tape, TraderResponses responses) {
        this.tape = tape;
        this.responses = responses;
        cleared(new GenesisEncoder())
                .clusterVersion(KnownVersions.ALL.newest())
                .rules((short) Core.newestRules())
                .witnesses(0, (short) NODE_ID);
        apply(RecordKind.SERVICE, NODE_ID, scratch, scratchLength());
    }

    Core core() {
        return core;
    }

    long nowNanos() {
        return nowNanos;
    }

    void advanceTo(long nanos, boolean isMeasured) {
        nowNanos = nanos;
        measured = isMeasured;
    }

    void tick() {
        apply(RecordKind.TICK, 0, scratch, 0);
    }

    void login(int sessionId) {
        cleared(new LoginEncoder())
                .gatewayId((short) NODE_ID)
                .gatewayIncarnation(1)
                .token(core.sequence());
        apply(RecordKind.LOGIN, sessionId, scratch, scratchLength());
    }

    void logout(int sessionId) {
        apply(RecordKind.LOGOUT, sessionId, scratch, 0);
    }

    /** Of the newest request from a trader; null if that was not rejected. */
    RejectReason lastRejection() {
        return lastRejection;
    }

    void traderRequest(int sessionId, MutableDirectBuffer request, int length) {
        lastRejection = null;
        if (Envelope.lacksDeadline(request, 0, length)) {
            Envelope.setDeadline(request, 0, nowNanos + OrderEntry.ORDER_LIFETIME_NANOS);
        }
        measuredRequests += measured ? 1 : 0;
        apply(RecordKind.REQUEST, sessionId, request, length);
    }

    /** For the operator's session or a price feed's. */
    OperatorRequests requestsOf(int sessionId) {
        return new OperatorRequests() {
            private long clientOrderId;

            @Override
            protected CompletableFuture<Response.Done> call(Consumer<UnsafeBuffer> encode) {
                scratch.setMemory(0, scratch.capacity(), (byte) 0);
                encode.accept(scratch);
                scratch.putLong(Envelope.REQUEST_ID_OFFSET, ++clientOrderId, ByteOrder.LITTLE_ENDIAN);
                Envelope.stampObservation(scratch, 0, scratchLength(), nowNanos);
                apply(RecordKind.REQUEST, sessionId, scratch, scratchLength());
                return lastOperatorResponse instanceof Response.Done done
                        ? CompletableFuture.completedFuture(done)
                        : CompletableFuture.failedFuture(new IllegalStateException("" + lastOperatorResponse));
            }

            @Override
            public void awaitOutcomes(Duration timeout) {}
        };
    }

    @Override
    public boolean current() {
        return true;
    }

    @Override
    public <T> void ask(Function<Core, T> look, Consumer<T> answer) {
        answer.accept(look.apply(core));
    }

    @Override
    public boolean hasRoom() {
        return true;
    }

    @Override
    public void propose(DirectBuffer message) {
        service(NODE_ID, message);
    }

    void service(int nodeId, DirectBuffer message) {
        apply(RecordKind.SERVICE, nodeId, message, message.capacity());
    }

    /** It gets every record from now on. */
    void alsoTo(RecordHandler handler) {
        follower = handler;
    }

    Traffic.Summary summary(long shed, long closesShed) {
        return new Traffic.Summary(
                measuredRequests,
                shed,
                closesShed,
                measuredRejections,
                measuredLiquidations,
                core.openOrders(),
                core.chain());
    }

    private void apply(RecordKind kind, int writerId, DirectBuffer payload, int length) {
        tape.append(measured, nowNanos, kind, writerId, payload, length);
        core.onRecord(core.sequence() + 1, nowNanos, kind, writerId, payload, 0, length);
        follower.onRecord(core.sequence(), nowNanos, kind, writerId, payload, 0, length);
    }

    private void onOutput(Channel channel, int key, long number, DirectBuffer message, int offset, int length) {
        if (channel != Channel.RESPONSE) {
            return;
        }
        if (key < Market.sessionId(0)) {
            lastOperatorResponse = Responses.decode(number, message, offset);
            return;
        }
        int template = Envelope.templateId(message, offset);
        if (template == RejectedDecoder.TEMPLATE_ID) {
            rejection.wrap(message, offset + Envelope.HEADER_BYTES, RejectedDecoder.BLOCK_LENGTH, 0);
            lastRejection = rejection.reason();
            if (measured) {
                measuredRejections.merge(lastRejection.name(), 1L, Long::sum);
            }
        }
        measuredLiquidations += measured && Messages.isOriginalLiquidated(message, offset) ? 1 : 0;
        responses.onResponse(key - Market.sessionId(0), message, offset);
    }

    private <E extends MessageEncoderFlyweight> E cleared(E encoder) {
        scratch.setMemory(0, scratch.capacity(), (byte) 0);
        return Envelope.begin(encoder, new MessageHeaderEncoder(), scratch, 0);
    }

    private int scratchLength() {
        return Envelope.HEADER_BYTES
                + new MessageHeaderDecoder().wrap(scratch, 0).blockLength();
    }
}
