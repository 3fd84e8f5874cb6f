import static meridian.core.fixture.Exchange.COINS;
import static meridian.core.fixture.Exchange.DOLLARS;
import static meridian.core.fixture.Exchange.SPOT;

import java.io.OutputStream;
import java.lang.management.ManagementFactory;
import java.util.HashMap;
import java.util.Map;
import java.util.SplittableRandom;
import java.util.TreeMap;
import meridian.core.ChainListener;
import meridian.core.Core;
import meridian.core.ReadAhead;
import meridian.core.fixture.Sender;
import meridian.protocol.Envelope;
import meridian.protocol.RecordKind;
import meridian.protocol.sbe.CancelAccountOrderEncoder;
import meridian.protocol.sbe.ExtendedOrderEncoder;
import meridian.protocol.sbe.InstrumentKind;
import meridian.protocol.sbe.MessageHeaderDecoder;
import meridian.protocol.sbe.MessageHeaderEncoder;
import meridian.protocol.sbe.RejectReason;
import meridian.protocol.sbe.RejectedDecoder;
import meridian.protocol.sbe.SessionKind;
import meridian.protocol.sbe.Side;
import meridian.protocol.sbe.TimeInForce;
import org.agrona.DirectBuffer;
import org.agrona.ExpandableArrayBuffer;

/** Tagged requests from 60,000 uneven sessions, on the core alone and in venue time. See README.md. */
public class TagLoad {
    static final int SESSIONS = 60_000, CLEARING = 2, SELLER = 3, FIRST = 10, PER_TICK = 30_000;

    final Map<RejectReason, Long> rejections = new TreeMap<>();
    final RejectedDecoder rejected = new RejectedDecoder();
    final MessageHeaderDecoder header = new MessageHeaderDecoder();
    final Core core = new Core((channel, key, number, message, offset, length) -> {
        if (Envelope.templateId(message, offset) == RejectedDecoder.TEMPLATE_ID) {
            rejections.merge(rejected.wrapAndApplyHeader(message, offset, header).reason(), 1L, Long::sum);
        }
    });
    final ReadAhead ahead = core.readingAhead(core::decide);
    final ExpandableArrayBuffer tape = new ExpandableArrayBuffer();
    final Sender send = new Sender(this::record);
    final SplittableRandom random = new SplittableRandom(1);
    final long[] requests = new long[FIRST + SESSIONS], openRef = new long[FIRST + SESSIONS], openTag = new long[FIRST + SESSIONS];
    final byte[] text = new byte[36];
    int end;
    long tags, cpuNanos;
    boolean tagged, rests;

    public static void main(String[] arguments) throws Exception {
        Map<String, String> options = new HashMap<>(Map.of("version", "6", "heap", "4096", "seconds", "600", "tagged", "true", "rests", "false"));
        for (String each : arguments) options.put(each.split("=")[0], each.split("=")[1]);
        System.out.println(new TreeMap<>(options));
        new TagLoad().run(options);
    }

    void run(Map<String, String> options) throws Exception {
        tagged = Boolean.parseBoolean(options.get("tagged"));
        rests = Boolean.parseBoolean(options.get("rests"));
        open(Integer.parseInt(options.get("version")), Integer.parseInt(options.get("heap")));
        long baseBytes = core.stateBytes(), nanosBefore = cpuNanos;
        int seconds = Integer.parseInt(options.get("seconds")), step = Math.max(1, seconds / 5);
        for (int second = 1; second <= seconds; second++) {
            for (int tick = 0; tick < 10; tick++) {
                for (int count = 0; count < PER_TICK; count++) request();
                send.advance(100_000_000);
                send.tick();
                play();
            }
            if (second % step == 0) {
                System.out.printf("%4d s: %4d ns a request, %,11d orders, state +%,d MB, %s, rejected %s%n", second,
                        (cpuNanos - nanosBefore) / (10L * step * PER_TICK), tags, (core.stateBytes() - baseBytes) / 1_000_000, memory(), rejections);
                nanosBefore = cpuNanos;
            }
        }
        if (options.containsKey("snapshot")) {
            long[] bytes = {0};
            long start = cpu();
            core.writeSnapshot(new OutputStream() {
                public void write(int one) { bytes[0]++; }
                public void write(byte[] some, int offset, int length) { bytes[0] += length; }
            });
            System.out.printf("a snapshot has %,d MB, and takes %.1f s%n", bytes[0] / 1_000_000, (cpu() - start) / 1e9);
        }
    }

    /** Release 0.5.0 has no such view. */
    String memory() throws Exception {
        try {
            return Core.class.getMethod("tagMemory").invoke(core).toString();
        } catch (NoSuchMethodException e) {
            return "";
        }
    }

    void open(int version, int heapMegabytes) {
        send.genesis(2, version);
        send.alive(Sender.NODE, 2, heapMegabytes);
        send.openSession(CLEARING, SessionKind.Clearing, 0);
        send.listAsset(DOLLARS, 0);
        send.listAsset(COINS, 0);
        send.listing(SPOT, InstrumentKind.Spot, COINS, 100);
        send.request(Sender.OPERATOR);
        for (int trader = SELLER; trader < FIRST + SESSIONS; trader++) {
            send.openAccount(trader, CLEARING, 100);
            send.deposit(trader, DOLLARS, 1_000_000_000_000L);
            send.deposit(trader, COINS, 1_000_000_000L);
            send.openSession(trader, SessionKind.Trader, trader);
        }
        send.tick();
        play();
    }

    /** The busiest session sends a fortieth of all requests. One order in twenty trades. */
    void request() {
        double draw = random.nextDouble();
        int session = FIRST + (int) (SESSIONS * draw * draw * draw);
        if (tags % 10_000 == 0 && requests[SELLER] <= tags / 10_000) {
            requests[SELLER]++;
            send.order(SPOT, Side.Sell, 100, 500);
            send.request(SELLER);
            return;
        }
        requests[session]++;
        if (openRef[session] != 0) {
            CancelAccountOrderEncoder cancel = send.write(new CancelAccountOrderEncoder()::wrapAndApplyHeader);
            if (tagged) cancel.putTag(text(openTag[session]), 0);
            else cancel.sessionId(session).orderRef(openRef[session]);
            openRef[session] = 0;
        } else {
            boolean trades = ++tags % 20 == 0, stays = rests && !trades;
            send.order(SPOT, Side.Buy, trades ? 100 : 99, 1).timeInForce(stays ? TimeInForce.GoodTillCancel : TimeInForce.ImmediateOrCancel);
            ExtendedOrderEncoder order = new ExtendedOrderEncoder().wrapAndApplyHeader(send.message(), 0, new MessageHeaderEncoder());
            if (tagged) order.putTag(text(tags), 0);
            openRef[session] = stays ? requests[session] : 0;
            openTag[session] = tags;
        }
        send.request(session);
    }

    /** As long as a UUID. */
    byte[] text(long number) {
        long bits = number * 0x9E3779B97F4A7C15L;
        for (int at = 0; at < text.length; at++) text[at] = (byte) Character.forDigit((int) (bits >>> (4 * at)) & 15, 16);
        return text;
    }

    void record(long sequence, long timeNanos, RecordKind kind, int writer, DirectBuffer payload, int offset, int length) {
        tape.putLong(end, sequence);
        tape.putLong(end + 8, timeNanos);
        tape.putInt(end + 16, kind.ordinal());
        tape.putInt(end + 20, writer);
        tape.putInt(end + 24, length);
        if (length > 0) tape.putBytes(end + 28, payload, offset, length);
        end += 28 + length;
    }

    /** Only this is timed: deciding, and publishing on the same thread. */
    void play() {
        RecordKind[] kinds = RecordKind.values();
        long start = cpu();
        for (int at = 0, count = 1; at < end; at += 28 + tape.getInt(at + 24), count++) {
            ahead.onRecord(tape.getLong(at), tape.getLong(at + 8), kinds[tape.getInt(at + 16)], tape.getInt(at + 20), tape, at + 28, tape.getInt(at + 24));
            if (count % 64 == 0) core.publish(ChainListener.NOBODY);
        }
        ahead.flush();
        core.publish(ChainListener.NOBODY);
        cpuNanos += cpu() - start;
        end = 0;
    }

    static long cpu() {
        return ManagementFactory.getThreadMXBean().getCurrentThreadCpuTime();
    }
}
