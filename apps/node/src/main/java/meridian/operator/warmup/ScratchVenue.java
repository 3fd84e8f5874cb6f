package meridian.operator.warmup;

import static java.util.concurrent.TimeUnit.MILLISECONDS;

import java.io.IOException;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.SplittableRandom;
import meridian.core.ChainListener;
import meridian.core.Core;
import meridian.core.view.SessionView;
import meridian.platform.Duty;
import meridian.platform.Node;
import meridian.platform.NodeRole;
import meridian.platform.net.Link;
import meridian.platform.net.LinkHandler;
import meridian.platform.net.LinkMessages;
import meridian.platform.net.Network;
import meridian.platform.net.Wire;
import meridian.protocol.Envelope;
import meridian.protocol.RecordKind;
import meridian.protocol.links.IntakeStatusEncoder;
import meridian.protocol.links.SubmitDecoder;
import meridian.protocol.sbe.LoginEncoder;
import meridian.protocol.sbe.ProceedEncoder;
import meridian.protocol.soup.OrderEntry;
import meridian.replica.CoreOutput;
import meridian.stream.block.Block;
import meridian.stream.block.BlockBuilder;
import meridian.stream.ingress.Batch;
import meridian.stream.relay.ScratchRelay;
import org.agrona.CloseHelper;
import org.agrona.DirectBuffer;

/**
 * Everything upstream of a replica, on one thread and with no disk: the leader, the relay, the witnesses, and the
 * traders of other gateways. It speaks the real wires, so the replica needs no class that it would not use in earnest.
 */
final class ScratchVenue implements Duty, LinkHandler, ScratchMarket.Sequence {
    private static final long TICK_NANOS = MILLISECONDS.toNanos(50);
    private static final long NANOS_PER_REQUEST = 8_000;
    private static final int MOST_PER_BLOCK = 700;
    private static final long IDLE_NANOS = 400_000;
    private static final long ONLY_TERM = 1;
    /** They send a quarter of the requests, since an account with many orders is kept by other code. */
    private static final int MAKERS = 3;

    private final Node node;
    private final ScratchMarket market;
    private final ScratchRelay relay;
    /** With the class of handler that a replica's core has, so that the compiler sees only that one. */
    private final Core core = new Core(CoreOutput.toNobody());

    private final BlockBuilder block = new BlockBuilder().begin(1, Block.INITIAL_DIGEST);
    private final LinkMessages messages = new LinkMessages();
    private final Map<Link, Long> committedBatches = new HashMap<>();
    private final List<ScratchTrader> traders = new ArrayList<>();
    private final SplittableRandom random = new SplittableRandom(1);
    private final Message message = new Message();
    private final long[] requestsMade = new long[ScratchMarket.TRADERS];
    private final long epochOffsetNanos;

    private long venueNanos;
    private long tickedNanos;
    private long tradedNanos;
    private boolean open;
    private volatile boolean trading;

    /** The market's first {@link ScratchClients#SESSIONS} traders are left to those. */
    ScratchVenue(Node node, Network network, ScratchMarket market) throws IOException {
        this.node = node;
        this.market = market;
        tickedNanos = tradedNanos = node.clock().nanoTime();
        venueNanos = node.clock().epochNanos();
        epochOffsetNanos = venueNanos - tickedNanos;
        for (int trader = 0; trader < ScratchMarket.TRADERS; trader++) {
            traders.add(new ScratchTrader(ScratchMarket.FIRST_TRADER + trader));
        }
        market.found(this);
        network.listen(node.config().serviceAddress(), Wire.PEER, this);
        relay = new ScratchRelay(node.cluster().nodes(NodeRole.RELAY).get(0).directory());
    }

    /** For any thread. */
    void startTrading() {
        trading = true;
    }

    @Override
    public int doWork(long nowNanos) {
        if (trading && !open) {
            open = true;
            market.open(this, venueNanos);
        }
        if (nowNanos - tickedNanos >= TICK_NANOS) {
            tickedNanos = nowNanos;
            append(RecordKind.TICK, 0, message.buffer(), 0, 0);
            if (open) {
                market.moveIndexes(this, venueNanos);
                market.gamble(this, core);
                market.doRarerThings(this);
            }
        }
        long due = open ? Math.min(MOST_PER_BLOCK, (nowNanos - tradedNanos) / NANOS_PER_REQUEST) : 0;
        tradedNanos = nowNanos;
        for (int request = 0; request < due; request++) {
            int first = random.nextInt(4) == 0 ? ScratchMarket.TRADERS - MAKERS : ScratchClients.SESSIONS;
            trade(random.nextInt(first, ScratchMarket.TRADERS));
        }
        if (core.wantsToProceed()) {
            message.begin(new ProceedEncoder());
            append(RecordKind.SERVICE, node.config().id(), message);
        }
        if (block.count() > 0) {
            commit();
        }
        venueNanos = nowNanos + epochOffsetNanos;
        return 0;
    }

    @Override
    public long idleNanos() {
        return IDLE_NANOS;
    }

    @Override
    public void close() {
        CloseHelper.close(relay);
    }

    private void trade(int trader) {
        int sessionId = ScratchMarket.FIRST_TRADER + trader;
        if (random.nextInt(100) == 0) {
            message.begin(new LoginEncoder()).gatewayId((short) node.config().id());
            append(RecordKind.LOGIN, sessionId, message);
        } else if (random.nextInt(200) == 0) {
            append(RecordKind.LOGOUT, sessionId, message.buffer(), 0, 0);
        }
        traders.get(trader).writeRequest(message, ++requestsMade[trader], venueNanos);
        if (Envelope.lacksDeadline(message.buffer(), 0, message.length())) {
            Envelope.setDeadline(message.buffer(), 0, venueNanos + OrderEntry.ORDER_LIFETIME_NANOS);
        }
        append(RecordKind.REQUEST, sessionId, message);
    }

    @Override
    public void append(RecordKind kind, int writerId, Message payload) {
        append(kind, writerId, payload.buffer(), 0, payload.length());
    }

    private void append(RecordKind kind, int writerId, DirectBuffer payload, int offset, int length) {
        block.add(kind, writerId, payload, offset, length);
        core.decide(core.sequence() + 1, venueNanos, kind, writerId, payload, offset, length);
    }

    private void commit() {
        core.publish(ChainListener.NOBODY);
        Block finished = block.finish(venueNanos, 1);
        relay.append(finished);
        block.begin(core.sequence() + 1, finished.digest());
        for (int witnessId : ScratchMarket.WITNESSES) {
            relay.attest(witnessId, core.sequence(), core.chain());
        }
        committedBatches.forEach((link, batch) -> {
            messages.begin(new IntakeStatusEncoder())
                    .reign(ONLY_TERM)
                    .term(ONLY_TERM)
                    .committedBatch(batch);
            messages.sendAndFlush(link);
        });
    }

    @Override
    public void onOpen(Link link) {
        committedBatches.put(link, 0L);
    }

    @Override
    public void onFrame(Link link, DirectBuffer frame, int offset, int length) {
        if (messages.read(frame, offset, length) == SubmitDecoder.TEMPLATE_ID) {
            onBatch(link, frame, messages.bodyOffset(), messages.bodyBytes());
        }
    }

    private void onBatch(Link link, DirectBuffer batch, int offset, int length) {
        committedBatches.put(link, Batch.number(batch, offset));
        for (int input = offset + Batch.HEADER_BYTES; input < offset + length; input = Batch.nextInput(batch, input)) {
            if (isAdmitted(batch, input)) {
                append(
                        Batch.kind(batch, input),
                        Batch.writerId(batch, input),
                        batch,
                        input + Batch.INPUT_HEADER_BYTES,
                        Batch.payloadBytes(batch, input));
            }
        }
    }

    private boolean isAdmitted(DirectBuffer batch, int input) {
        RecordKind kind = Batch.kind(batch, input);
        if (kind == RecordKind.SERVICE) {
            return true;
        }
        SessionView session = core.session(Batch.writerId(batch, input));
        return session != null
                && session.epoch() == Batch.epoch(batch, input)
                && (kind == RecordKind.LOGIN || session.loggedIn())
                && (kind != RecordKind.REQUEST || session.nextClientOrderId() == Batch.clientOrderId(batch, input));
    }

    @Override
    public void onClose(Link link, String reason) {
        committedBatches.remove(link);
    }
}
