package meridian.harness.protocols;

import java.net.InetSocketAddress;
import java.util.Queue;
import java.util.concurrent.TimeUnit;
import meridian.harness.load.RunClock;
import meridian.harness.traffic.Market;
import meridian.harness.traffic.Passwords;
import meridian.platform.net.ClientNetwork;
import meridian.platform.net.Link;
import meridian.platform.net.LinkHandler;
import meridian.platform.net.Wire;
import meridian.protocol.sbe.RejectReason;
import org.agrona.DirectBuffer;
import org.agrona.collections.Long2ObjectHashMap;

/** One trader's connection, in some protocol. It stays with one server, and a run in which it ends has failed. */
public abstract class Line implements LinkHandler {
    static final int PRICE_DECIMALS = 2;
    static final int QUANTITY_DECIMALS = 4;
    private static final long KEEP_ALIVE_NANOS = TimeUnit.SECONDS.toNanos(20);

    public interface Listener {
        /** @param rejection null if it has been carried out, or has not been sequenced */
        void onAnswer(Line line, long dueNanos, long nowNanos, RejectReason rejection, boolean isShed);

        void onProblem(Line line, String problem);
    }

    /** What all the lines of a thread have in common. */
    public record Room(
            Split split, Market market, Passwords passwords, AnswerLog log, Listener listener, Queue<Line> unflushed) {
        /** What a line has due in one cycle goes in one write, as a binary session's does. */
        public void flush() {
            for (Line line; (line = unflushed.poll()) != null; ) {
                line.isUnflushed = false;
                line.link.flush();
            }
        }
    }

    private record Pending(Instruction instruction, long dueNanos, long sentNanos) {}

    public final Intentions intentions = new Intentions();

    final Room room;
    final int sessionId;

    private final int trader;
    private final Long2ObjectHashMap<Pending> pending = new Long2ObjectHashMap<>();
    Link link;
    private boolean isReady;
    private boolean hasEnded;
    private boolean isUnflushed;
    private long spokeNanos;

    Line(Room room, int trader) {
        this.room = room;
        this.trader = trader;
        sessionId = room.split().sessionId(trader);
    }

    public static Line open(Room room, int trader, ClientNetwork network, InetSocketAddress server) {
        Line line = switch (room.split().protocolOf(trader)) {
            case WEBSOCKET -> new SocketLine(room, trader);
            case REST -> new RestLine(room, trader);
            case FIX -> new FixLine(room, trader);
        };
        line.link = network.connect(server, Wire.RAW, line);
        return line;
    }

    abstract void write(Instruction instruction);

    abstract void writeHeartbeat();

    public final Protocol protocol() {
        return room.split().protocolOf(trader);
    }

    public final boolean isReady() {
        return isReady;
    }

    public final boolean hasEnded() {
        return hasEnded;
    }

    /** At the end of the run. */
    public final void closeLog() {
        if (!pending.isEmpty()) {
            room.log().add(trader, AnswerLog.BROKE_OFF, 0, 0);
        }
    }

    public final int unanswered() {
        return pending.size();
    }

    public final void send(Instruction instruction, long dueNanos, long nowNanos) {
        pending.put(instruction.id(), new Pending(instruction, dueNanos, nowNanos));
        spokeNanos = nowNanos;
        if (isReady) {
            write(instruction);
        }
    }

    public final void keepAlive(long nowNanos) {
        if (isReady && nowNanos - spokeNanos > KEEP_ALIVE_NANOS) {
            spokeNanos = nowNanos;
            writeHeartbeat();
        }
    }

    final void sendSoon(DirectBuffer bytes, int offset, int length) {
        link.send(bytes, offset, length);
        if (!isUnflushed) {
            isUnflushed = true;
            room.unflushed().add(this);
        }
    }

    final void onReady() {
        isReady = true;
        spokeNanos = RunClock.now();
    }

    @Override
    public final void onClose(Link closed, String reason) {
        if (!hasEnded) {
            isReady = false;
            hasEnded = true;
            room.listener().onProblem(this, "lost its connection: " + reason);
        }
    }

    /** For a message that the protocol's documents do not allow here. */
    final void giveUp(String message) {
        onClose(link, "it was sent " + message);
        link.close();
    }

    final boolean awaits(long id) {
        return pending.containsKey(id);
    }

    /** @param order its number, which counts only for a new order */
    final void onCarriedOut(long id, long order) {
        Instruction instruction = pending.get(id).instruction();
        finish(
                id,
                Facts.carriedOut(instruction.digest(), instruction.kind() == Instruction.Kind.ORDER ? order : 0),
                null);
    }

    final void onNotCarriedOut(long id) {
        finish(id, AnswerLog.NO_FACT, null);
    }

    /** @param text begins with the venue's name for the reason */
    final void onRejected(long id, String text) {
        RejectReason reason;
        try {
            reason = RejectReason.valueOf(text.split("\\W", 2)[0]);
        } catch (IllegalArgumentException unknown) {
            giveUp(text);
            return;
        }
        finish(
                id,
                Facts.isShed(reason)
                        ? AnswerLog.NO_FACT
                        : Facts.rejected(pending.get(id).instruction().digest(), reason),
                reason);
    }

    final void onFill(long executionId, long price, long quantity) {
        room.log().add(trader, Facts.fill(executionId, price, quantity), 0, 0);
    }

    private void finish(long id, long fact, RejectReason rejection) {
        Pending answered = pending.remove(id);
        long nowNanos = RunClock.now();
        // Before the phases all log in at once, which is no more timed than the binary sessions' logins are.
        room.log().add(trader, fact, answered.dueNanos() < 0 ? nowNanos : answered.sentNanos(), nowNanos);
        room.listener().onAnswer(this, answered.dueNanos(), nowNanos, rejection, fact == AnswerLog.NO_FACT);
    }
}
