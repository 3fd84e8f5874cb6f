package meridian.harness.core;

import java.io.BufferedInputStream;
import java.io.BufferedOutputStream;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.ByteBuffer;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.List;
import java.util.Queue;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.function.ToLongFunction;
import meridian.core.Core;
import meridian.core.state.State;
import meridian.core.view.AccountView;
import meridian.harness.workload.WorkloadFile;
import meridian.protocol.Envelope;
import meridian.protocol.RecordHandler;
import meridian.protocol.RecordKind;
import meridian.protocol.sbe.LiquidateDecoder;
import meridian.protocol.sbe.MessageHeaderEncoder;
import meridian.protocol.sbe.RiskAliveEncoder;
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
    private static final int RING_BYTES = 1 << 29;
    private static final int HEADER = 16;
    private static final int ACCOUNTS = 1_000_000;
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

    /** From when an account falls below maintenance until a figure of it changes. */
    private static final class Waits {
        private final ToLongFunction<AccountView> figure;
        private final long[] since = new long[ACCOUNTS];
        private final long[] figureThen = new long[ACCOUNTS];
        private final LongArrayList waits = new LongArrayList();

        Waits(ToLongFunction<AccountView> figure) {
            this.figure = figure;
        }

        void sample(int id, AccountView account, boolean wasUnder, boolean isUnder, long millis) {
            if (since[id] != 0 && figure.applyAsLong(account) != figureThen[id]) {
                waits.addLong(millis - since[id]);
                since[id] = 0;
            }
            if (!wasUnder) {
                since[id] = millis;
                figureThen[id] = figure.applyAsLong(account);
            }
            since[id] = isUnder ? since[id] : 0;
        }

        @Override
        public String toString() {
            long[] all = waits.longStream().sorted().toArray();
            return all.length == 0 ? "none" : "%d waits, mean %.0f, p50 %d, p90 %d, p99 %d ms".formatted(all.length,
                    waits.longStream().average().orElseThrow(), all[all.length / 2], all[all.length * 9 / 10], all[all.length * 99 / 100]);
        }
    }

    private final InProcessVenue venue;
    private final State state;
    private final long fallNanos;
    private final String[] descriptions;
    private final List<Replica> replicas = new ArrayList<>();
    private final UnsafeBuffer ring = new UnsafeBuffer(ByteBuffer.allocateDirect(RING_BYTES + (1 << 16)));
    private final Counts all = new Counts();
    private final Waits untilNotice = new Waits(AccountView::liquidationCount);
    private final Waits untilClose =
            new Waits(account -> account.positions().stream().mapToLong(position -> Math.abs(position.size())).sum());
    private final boolean[] under = new boolean[ACCOUNTS];
    private long underMillis;
    private Counts second = new Counts();
    private long written;
    private long intoFallNanos = -1;

    private LateRisk(InProcessVenue venue, long fallNanos, String[] descriptions) {
        this.venue = venue;
        this.fallNanos = fallNanos;
        this.descriptions = descriptions;
        try {
            var field = Core.class.getDeclaredField("state");
            field.setAccessible(true);
            state = (State) field.get(venue.core());
        } catch (ReflectiveOperationException e) {
            throw new IllegalStateException(e);
        }
    }

    /** They begin from a snapshot, three seconds before the fall. */
    private void startReplicas() {
        try {
            Path file = Files.createTempFile("late-risk", ".snapshot");
            try (var out = new BufferedOutputStream(Files.newOutputStream(file))) {
                venue.core().writeSnapshot(out);
            }
            for (String description : descriptions) {
                try (var in = new BufferedInputStream(Files.newInputStream(file))) {
                    Core core = Core.readSnapshot(in, (channel, key, number, message, at, length) -> {});
                    replicas.add(new Replica(21 + replicas.size(), core, description));
                }
            }
            Files.delete(file);
        } catch (IOException e) {
            throw new UncheckedIOException(e);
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
        made[0].all.print(" all", "; fund " + made[0].venue.core().insuranceFund());
        System.out.println("until the first notice: " + made[0].untilNotice);
        System.out.println("until the first close: " + made[0].untilClose);
        System.out.println("seconds below maintenance, in the sample: " + made[0].underMillis / 1_000);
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
        if (intoPhasesNanos < Math.max(0, fallNanos - 3 * SECOND)) {
            if (nanos % (250 * MILLI) == 0) {
                UnsafeBuffer alive = new UnsafeBuffer(new byte[Envelope.HEADER_BYTES + RiskAliveEncoder.BLOCK_LENGTH]);
                new RiskAliveEncoder().wrapAndApplyHeader(alive, 0, new MessageHeaderEncoder()).seenTime(nanos);
                venue.propose(alive);
            }
            return;
        }
        if (replicas.isEmpty()) {
            startReplicas();
        }
        long before = intoFallNanos;
        intoFallNanos = intoPhasesNanos - fallNanos;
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

    private void sampleWaits(long millis) {
        Core core = venue.core();
        for (int id = 1; id <= core.highestAccountId(); id += core.accounts() > 100_000 ? SAMPLE_STRIDE : 7) {
            boolean below = core.belowMaintenance(id);
            if (below || under[id]) {
                AccountView account = core.account(id);
                untilNotice.sample(id, account, under[id], below, millis);
                untilClose.sample(id, account, under[id], below, millis);
                underMillis += below ? 20 : 0;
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
