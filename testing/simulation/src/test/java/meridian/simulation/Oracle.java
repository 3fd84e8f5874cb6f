package meridian.simulation;

import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashMap;
import java.util.HexFormat;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Queue;
import java.util.TreeMap;
import java.util.function.LongSupplier;
import java.util.function.Supplier;
import meridian.core.Core;
import meridian.core.view.AccountView;
import meridian.core.view.BalanceView;
import meridian.core.view.ControlView;
import meridian.protocol.Channel;
import meridian.protocol.Envelope;
import meridian.protocol.OutputHandler;
import meridian.protocol.RecordHandler;
import meridian.protocol.RecordKind;
import meridian.protocol.sbe.ChangeCredentialDecoder;
import meridian.protocol.sbe.DisableSessionDecoder;
import meridian.protocol.sbe.LiquidateDecoder;
import meridian.protocol.sbe.NewOrderEncoder;
import meridian.protocol.sbe.ReplaceOrderEncoder;
import meridian.protocol.sbe.ShedEncoder;
import meridian.reference.model.Exchange;
import meridian.sequencer.numbering.Numbering;
import meridian.sequencer.numbering.NumberingState;
import meridian.sequencer.raft.Committed;
import meridian.simulator.Trace;
import meridian.stream.block.Block;
import meridian.stream.block.RecordCursor;
import org.agrona.DirectBuffer;
import org.agrona.collections.LongArrayList;
import org.agrona.concurrent.UnsafeBuffer;

/**
 * The truth, as far as the log has committed it: what the reference model says on each stream, and the chain that an
 * undamaged core computes. Whatever anybody says before its entry is committed finds nothing here to match.
 */
final class Oracle implements RecordHandler {
    /** @param heardOf the record of the last login that its client had completed */
    private record Made(byte[] request, long heardOf) {}

    private final Trace trace;
    private final Numbering numbering = new Numbering(NumberingState.EMPTY);
    private final RecordCursor records = new RecordCursor();
    private final Exchange model = new Exchange(this::onOutput);
    private final Core core = new Core(OutputHandler.NOBODY);
    private final LongArrayList chains = new LongArrayList();
    private final Map<Long, Long> digests = new HashMap<>(Map.of(0L, Block.INITIAL_DIGEST));
    private final Map<Long, List<byte[]>> outputs = new HashMap<>();
    private final Map<Integer, Queue<Made>> unsequenced = new HashMap<>();
    private final Map<Integer, Long> accessLostAt = new HashMap<>();
    /** Those of the account that is asked about, by the record that changed them. */
    private final NavigableMap<Long, List<BalanceView>> balances = new TreeMap<>(Map.of(0L, List.of()));

    private long timelineStart;
    private long newestHeard;
    private long proposals;
    private long readersDisconnected;
    private boolean judging = true;
    private LongSupplier lostThrough = () -> 0;

    Oracle(Trace trace) {
        this.trace = trace;
        chains.addLong(core.chain());
    }

    /** For a run in which nodes lie to each other, and only their survival is judged. */
    void lookAway() {
        judging = false;
    }

    /** The test has destroyed all that the output of records up to this number could be had from. */
    void onOutputLostThrough(LongSupplier sequence) {
        lostThrough = sequence;
    }

    /** Whether a client may be told that this message is gone. */
    boolean isLost(Channel channel, int key, long number) {
        List<byte[]> stream = output(channel, key);
        return channel == Channel.FEED
                && number >= 1
                && number <= stream.size()
                && Envelope.sequence(new UnsafeBuffer(stream.get((int) number - 1)), 0) <= lostThrough.getAsLong();
    }

    /** Throws unless the promise was kept. */
    void demand(boolean kept, Supplier<String> what) {
        Violation.unless(kept || !judging, what);
    }

    void onRequestMade(int sessionId, byte[] request, long lastResponse) {
        List<byte[]> responses = output(Channel.RESPONSE, sessionId);
        int heard = (int) Math.min(lastResponse, responses.size());
        long heardOf = heard == 0 ? 0 : Envelope.sequence(new UnsafeBuffer(responses.get(heard - 1)), 0);
        unsequenced.computeIfAbsent(sessionId, id -> new ArrayDeque<>()).add(new Made(request, heardOf));
    }

    void onCommit(Committed entry) {
        Block block = entry.input() == null ? null : numbering.apply(new UnsafeBuffer(entry.input()));
        if (block != null) {
            digests.put(block.lastSequence(), block.digest());
            trace.mix(block.digest());
            records.open(block, block.firstSequence()).deliver(this, block.count());
        }
    }

    /** The numbering is the real one, so it is judged too: each request once, unaltered or shed, in the order made. */
    @Override
    public void onRecord(
            long sequence,
            long timeNanos,
            RecordKind kind,
            int writerId,
            DirectBuffer payload,
            int offset,
            int length) {
        demand(sequence == core.sequence() + 1, () -> sequence + " follows " + core.sequence());
        demand(timeNanos >= core.timeNanos(), () -> "time goes back at " + sequence);
        if (kind == RecordKind.REQUEST) {
            byte[] request = Messages.copy(payload, offset, length);
            Made next = unsequenced.getOrDefault(writerId, new ArrayDeque<>()).poll();
            byte[] made = next == null ? null : next.request();
            demand(
                    Arrays.equals(request, made)
                            || isShedOrder(request, made)
                            || (next != null && next.heardOf() < timelineStart && isExpired(request, made)),
                    () -> "record " + sequence + " is not session " + writerId + "'s next request: "
                            + Messages.text(request));
        }
        if (kind == RecordKind.SERVICE && writerId == 0 && sequence > 1) {
            timelineStart = sequence;
        }
        model.onRecord(sequence, timeNanos, kind, writerId, payload, offset, length);
        core.onRecord(sequence, timeNanos, kind, writerId, payload, offset, length);
        chains.addLong(core.chain());
        AccountView watched = core.account(Enquirer.ACCOUNT);
        if (watched != null && !watched.balances().equals(balances.lastEntry().getValue())) {
            balances.put(sequence, watched.balances());
        }
        if (kind == RecordKind.REQUEST && writerId == Listings.OPERATOR) {
            noteLossOfAccess(sequence, payload, offset);
        } else if (kind == RecordKind.SERVICE
                && length >= Envelope.HEADER_BYTES
                && Envelope.templateId(payload, offset) == LiquidateDecoder.TEMPLATE_ID) {
            proposals++;
        }
    }

    /** Of liquidations, by all risk replicas. */
    long proposals() {
        return proposals;
    }

    private void noteLossOfAccess(long sequence, DirectBuffer request, int offset) {
        int template = Envelope.templateId(request, offset);
        if (template == ChangeCredentialDecoder.TEMPLATE_ID || template == DisableSessionDecoder.TEMPLATE_ID) {
            // Both name the session in the same place.
            int at = offset + Envelope.HEADER_BYTES + DisableSessionDecoder.sessionIdEncodingOffset();
            accessLostAt.putIfAbsent(request.getInt(at), sequence);
        }
    }

    /** The record that disabled the session or changed its password, or else the largest number. */
    long accessLostAt(int sessionId) {
        return accessLostAt.getOrDefault(sessionId, Long.MAX_VALUE);
    }

    /** A request that was made in an earlier timeline may be marked as such. */
    private static boolean isExpired(byte[] sequenced, byte[] made) {
        byte[] expired = made.clone();
        Envelope.expire(new UnsafeBuffer(expired), 0, expired.length);
        byte[] doubted = made.clone();
        Envelope.doubt(new UnsafeBuffer(doubted), 0, doubted.length);
        return Arrays.equals(sequenced, expired) || Arrays.equals(sequenced, doubted);
    }

    /** A front end may shed a new order or a replace, and nothing else. */
    static boolean isShedOrder(byte[] sequenced, byte[] made) {
        if (made == null) {
            return false;
        }
        UnsafeBuffer order = new UnsafeBuffer(made);
        int template = Envelope.templateId(order, 0);
        UnsafeBuffer shed = Messages.of(new ShedEncoder(), it -> it.clientOrderId(Envelope.requestId(order, 0)));
        return (template == NewOrderEncoder.TEMPLATE_ID || template == ReplaceOrderEncoder.TEMPLATE_ID)
                && Arrays.equals(sequenced, shed.byteArray());
    }

    private void onOutput(Channel channel, int key, long number, DirectBuffer message, int offset, int length) {
        output(channel, key).add(Messages.copy(message, offset, length));
    }

    void checkOutput(Channel channel, int key, long number, byte[] message) {
        List<byte[]> expected = output(channel, key);
        newestHeard = Math.max(newestHeard, Envelope.sequence(new UnsafeBuffer(message), 0));
        demand(
                number <= expected.size() && Arrays.equals(message, expected.get((int) number - 1)),
                () -> "number " + number + " of " + channel + " " + key + " is not " + Messages.text(message));
    }

    void checkBalances(long sequence, List<BalanceView> reported) {
        trace.saw("query");
        newestHeard = Math.max(newestHeard, sequence);
        demand(
                sequence <= sequence()
                        && reported.equals(balances.floorEntry(sequence).getValue()),
                () -> "the balances at " + sequence + " are not " + reported);
    }

    /** Uncertified output is nearly always right, so its bytes seldom give it away. */
    void checkNothingWasHeardAfter(long attestable) {
        demand(newestHeard <= attestable, () -> "a client has heard of " + newestHeard + " before two witnesses did");
    }

    long balancesChangedAt() {
        return balances.lastKey();
    }

    /** The client library would hide a gap by going to another front end. */
    void onReaderDisconnected(String reason) {
        demand(!reason.contains("did not continue"), () -> reason);
        trace.note("a reader", "disconnected", reason);
        readersDisconnected++;
    }

    long readersDisconnected() {
        return readersDisconnected;
    }

    void checkChain(String replica, long sequence, String chain) {
        demand(
                sequence <= sequence() && HexFormat.fromHexDigitsToLong(chain) == chains.getLong((int) sequence),
                () -> replica + " has certified a wrong chain at " + sequence);
    }

    long chainAt(long sequence) {
        return chains.getLong((int) sequence);
    }

    boolean isDigestAt(long sequence, Object digest) {
        return digest.equals(digests.get(sequence));
    }

    List<byte[]> output(Channel channel, int key) {
        return outputs.computeIfAbsent((long) channel.ordinal() << Integer.SIZE | key, stream -> new ArrayList<>());
    }

    long sequence() {
        return core.sequence();
    }

    boolean isLoggedIn(int sessionId) {
        return core.session(sessionId).loggedIn();
    }

    ControlView control() {
        return core.control();
    }

    void checkMoney() {
        Violation.unless(model.missingMoney().isEmpty(), () -> "money is missing: " + model.missingMoney());
        Violation.unless(model.unbackedMoney().isEmpty(), () -> "the venue is insolvent: " + model.unbackedMoney());
    }
}
