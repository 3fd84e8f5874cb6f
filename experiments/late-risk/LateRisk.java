package meridian.harness.core;

import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.List;
import java.util.Queue;
import java.util.function.Consumer;
import java.util.function.Function;
import meridian.core.Core;
import meridian.core.state.State;
import meridian.harness.workload.WorkloadFile;
import meridian.protocol.Envelope;
import meridian.protocol.RecordHandler;
import meridian.protocol.RecordKind;
import meridian.protocol.sbe.LiquidateDecoder;
import meridian.risk.liquidation.Heartbeat;
import meridian.risk.liquidation.Liquidator;
import meridian.risk.liquidation.Proposer;
import org.agrona.DirectBuffer;
import org.agrona.collections.LongArrayList;
import org.agrona.concurrent.UnsafeBuffer;

/** Records a workload's tape in venue time, with risk replicas whose own cores are behind. See README.md. */
public final class LateRisk implements Traffic.RiskReplicas, RecordHandler {
    private static final long MILLI = 1_000_000;
    private static final long SECOND = 1_000 * MILLI;
    private static final long WAY_IN_NANOS = 8 * MILLI;
    private static final long CURRENT_NANOS = 250 * MILLI;
    private static final int RING_BYTES = 1 << 30;
    private static final int HEADER = 16;
    private static final int SAMPLE_STRIDE = 61;
    private static final RecordKind[] KINDS = RecordKind.values();
    private static final boolean PREVIEWS = !Boolean.getBoolean("blind");

    /** What became of proposals, and the records beside them. */
    private static final class Counts {
        long records;
        long ignored;
        long empty;
        long closed;

        void print(String when, String more) {
            System.out.printf(
                    "%s %8d records; proposals %7d closed, %7d empty, %7d ignored; %5.2f%% ignored, %5.2f%% with the empty%s%n",
                    when, records, closed, empty, ignored, 100.0 * ignored / records, 100.0 * (ignored + empty) / records, more);
        }
    }

    private final InProcessVenue venue;
    private final State state;
    private final long fallNanos;
    private final List<Replica> replicas = new ArrayList<>();
    private final UnsafeBuffer ring = new UnsafeBuffer(ByteBuffer.allocateDirect(RING_BYTES + (1 << 16)));
    private final Counts all = new Counts();
    private final long[] underSince = new long[1_000_000];
    private final long[] countThen = new long[underSince.length];
    private final boolean[] under = new boolean[underSince.length];
    private final LongArrayList waits = new LongArrayList();
    private Counts second = new Counts();
    private long written;
    private long intoFallNanos = -1;

    private LateRisk(InProcessVenue venue, long fallNanos, String[] descriptions) {
        this.venue = venue;
        this.fallNanos = fallNanos;
        try {
            var field = Core.class.getDeclaredField("state");
            field.setAccessible(true);
            state = (State) field.get(venue.core());
            var genesis = new java.io.ByteArrayOutputStream();
            venue.core().writeSnapshot(genesis);
            for (String description : descriptions) {
                Core core = Core.readSnapshot(
                        new java.io.ByteArrayInputStream(genesis.toByteArray()), (channel, key, number, message, at, length) -> {});
                replicas.add(new Replica(21 + replicas.size(), core, description));
            }
        } catch (ReflectiveOperationException | IOException e) {
            throw new IllegalStateException(e);
        }
        venue.alsoTo(this);
    }

    /** Arguments: the workload, the tape's directory, and the replicas. */
    public static void main(String[] arguments) throws IOException {
        var workload = WorkloadFile.parse(Files.readString(Path.of(arguments[0])));
        long fallNanos = (long) (workload.phases().get(0).seconds() * SECOND);
        LateRisk[] made = new LateRisk[1];
        System.out.println(Traffic.record(
                workload,
                Files.createDirectories(Path.of(arguments[1])),
                venue -> made[0] = new LateRisk(venue, fallNanos, arguments[2].split(","))));
        long[] waits = made[0].waits.longStream().sorted().toArray();
        String waited = waits.length == 0 ? "" : "; %d waits, mean %.0f, p50 %d, p90 %d, p99 %d ms".formatted(
                waits.length, java.util.Arrays.stream(waits).average().orElseThrow(),
                waits[waits.length / 2], waits[waits.length * 9 / 10], waits[waits.length * 99 / 100]);
        made[0].all.print(" all", waited + "; fund " + made[0].venue.core().insuranceFund());
    }

    @Override
    public void onRecord(long sequence, long time, RecordKind kind, int writer, DirectBuffer payload, int offset, int length) {
        int at = (int) (written % RING_BYTES);
        ring.putLong(at, time);
        ring.putInt(at + 8, writer);
        ring.putShort(at + 12, (short) length);
        ring.putShort(at + 14, (short) kind.ordinal());
        ring.putBytes(at + HEADER, payload, offset, length);
        written = after(written, length);
        count(counts -> counts.records++);
    }

    /** A record may run over the ring's end, and the next then begins at its start. */
    private static long after(long position, int length) {
        return Math.min(position + HEADER + length, (position / RING_BYTES + 1) * RING_BYTES);
    }

    private void count(Consumer<Counts> how) {
        if (intoFallNanos >= 0) {
            how.accept(all);
            how.accept(second);
        }
    }

    @Override
    public void step(long nanos, long intoPhasesNanos) {
        long before = intoFallNanos;
        intoFallNanos = intoPhasesNanos < 0 ? -1 : intoPhasesNanos - fallNanos;
        replicas.forEach(replica -> replica.sequenceProposals(nanos));
        replicas.parallelStream().forEach(replica -> replica.step(nanos));
        if (intoFallNanos >= 0 && intoFallNanos / (20 * MILLI) != before / (20 * MILLI)) {
            sampleWaits(intoFallNanos / MILLI);
        }
        if (before >= 0 && intoFallNanos / SECOND != before / SECOND) {
            second.print("%2d s".formatted(intoFallNanos / SECOND), "; sent " + replicas.stream().map(replica -> replica.sent).toList());
            replicas.forEach(replica -> replica.sent = 0);
            second = new Counts();
        }
    }

    /** From when an account falls below maintenance until its next liquidation. */
    private void sampleWaits(long millis) {
        Core core = venue.core();
        for (int id = 1; id <= core.highestAccountId(); id += core.accounts() > 100_000 ? SAMPLE_STRIDE : 7) {
            boolean below = core.belowMaintenance(id);
            if (below || under[id]) {
                long count = core.account(id).liquidationCount();
                if (underSince[id] != 0 && count != countThen[id]) {
                    waits.addLong(millis - underSince[id]);
                    underSince[id] = 0;
                }
                if (!under[id]) {
                    underSince[id] = millis;
                    countThen[id] = count;
                }
                underSince[id] = below ? underSince[id] : 0;
            }
            under[id] = below;
        }
    }

    private final class Cursor {
        private long position;
        private long sequence = venue.core().sequence();

        void readThrough(long nanos, RecordHandler handler) {
            for (int at; position < written && ring.getLong(at = (int) (position % RING_BYTES)) <= nanos; ) {
                int length = ring.getShort(at + 12);
                handler.onRecord(++sequence, ring.getLong(at), KINDS[ring.getShort(at + 14)], ring.getInt(at + 8), ring, at + HEADER, length);
                position = after(position, length);
            }
        }
    }

    private record Sent(long dueNanos, UnsafeBuffer message) {}

    private final class Replica implements Proposer {
        private final int id;
        private final Core core;
        private final long fullLagNanos;
        private final long swingNanos;
        private final long deathNanos;
        private final Cursor applied = new Cursor();
        private final Cursor previewed = new Cursor();
        private final Queue<Sent> onTheirWay = new ArrayDeque<>();
        private final Queue<Runnable> answers = new ArrayDeque<>();
        private final Liquidator liquidator;
        private final Heartbeat heartbeat;
        private long lagNanos;
        private long sent;

        /** LAG[~SWING][@DEATH], all in milliseconds. */
        Replica(int id, Core core, String description) {
            this.id = id;
            this.core = core;
            String[] life = (description + "@999999").split("@");
            String[] lag = (life[0] + "~0").split("~");
            fullLagNanos = Long.parseLong(lag[0]) * MILLI;
            swingNanos = Long.parseLong(lag[1]) * MILLI;
            deathNanos = Long.parseLong(life[1]) * MILLI;
            liquidator = new Liquidator(this, venue.nowNanos());
            heartbeat = new Heartbeat(this, liquidator, venue.nowNanos());
        }

        void step(long nanos) {
            if (intoFallNanos < deathNanos) {
                long swing = (long) (swingNanos * Math.sin(id * (1 + intoFallNanos / 1e10)));
                lagNanos = Math.max(0, Math.min(fullLagNanos + swing, intoFallNanos / 2));
                applied.readThrough(nanos - lagNanos, core);
                for (int left = answers.size(); left > 0; left--) {
                    answers.remove().run();
                }
                heartbeat.poll(nanos);
                liquidator.poll(nanos);
            }
        }

        void sequenceProposals(long nanos) {
            while (!onTheirWay.isEmpty() && onTheirWay.element().dueNanos() <= nanos) {
                UnsafeBuffer message = onTheirWay.remove().message();
                long executions = state.venue.executions();
                long bytes = venue.core().transcribedBytes();
                venue.service(id, message);
                if (Envelope.templateId(message, 0) == LiquidateDecoder.TEMPLATE_ID) {
                    sent++;
                    if (state.venue.executions() > executions) {
                        count(counts -> counts.closed++);
                    } else if (venue.core().transcribedBytes() - bytes > message.capacity() + 64) {
                        count(counts -> counts.empty++);
                    } else {
                        count(counts -> counts.ignored++);
                    }
                }
            }
        }

        @Override
        public boolean current() {
            return lagNanos <= CURRENT_NANOS;
        }

        @Override
        public <T> void ask(Function<Core, T> look, Consumer<T> answer) {
            T seen = look.apply(core);
            answers.add(() -> answer.accept(seen));
        }

        @Override
        public boolean hasRoom() {
            return true;
        }

        @Override
        public void propose(DirectBuffer message) {
            UnsafeBuffer copy = new UnsafeBuffer(new byte[message.capacity()]);
            copy.putBytes(0, message, 0, message.capacity());
            onTheirWay.add(new Sent(venue.nowNanos() + WAY_IN_NANOS, copy));
        }

        @Override
        public int nodeId() {
            return id;
        }

        @Override
        public void preview(RecordHandler handler) {
            if (PREVIEWS) {
                previewed.readThrough(Long.MAX_VALUE, handler);
            }
        }
    }
}
