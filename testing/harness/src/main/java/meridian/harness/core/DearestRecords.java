package meridian.harness.core;

import java.io.IOException;
import java.lang.management.GarbageCollectorMXBean;
import java.lang.management.ManagementFactory;
import java.lang.management.ThreadMXBean;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Locale;
import java.util.Set;
import meridian.core.Core;
import meridian.operator.Roles;
import meridian.operator.warmup.WarmUp;
import meridian.platform.NodeRole;
import meridian.protocol.Envelope;
import meridian.protocol.MessageText;
import meridian.protocol.RecordHandler;
import meridian.protocol.RecordKind;
import org.agrona.DirectBuffer;
import org.agrona.collections.Int2ObjectHashMap;

/**
 * The process that warms up and applies a tape as a replica does, and lists what each kind of record cost in its measured files. Its argument is the tape.
 *
 * <p>A record is charged the time since the one before it, so the first of a batch also pays for reading ahead. A long one is charged
 * no more than the thread's processor time, which leaves out collections and other programs.
 */
public final class DearestRecords implements RecordHandler {
    private static final ThreadMXBean THREADS = ManagementFactory.getThreadMXBean();
    /** Reading the processor time takes a call to the kernel, so it is done only this often. */
    private static final long READING_NANOS = 100_000;

    private static final long MILLISECOND = 1_000_000;
    private static final int LISTED = 3;

    private record Stop(long nanos, long intoTapeNanos) {}

    private static final class Costs {
        private final String kind;
        private final List<Stop> longest = new ArrayList<>();
        private long count;
        private long nanos;
        private long overOneMilli;
        private long overFiveMillis;

        Costs(String kind) {
            this.kind = kind;
        }

        void add(long spentNanos, long intoTapeNanos) {
            count++;
            nanos += spentNanos;
            overOneMilli += spentNanos > MILLISECOND ? 1 : 0;
            overFiveMillis += spentNanos > 5 * MILLISECOND ? 1 : 0;
            if (longest.size() < LISTED || spentNanos > longest.get(LISTED - 1).nanos()) {
                longest.add(new Stop(spentNanos, intoTapeNanos));
                longest.sort(Comparator.comparingLong(Stop::nanos).reversed());
                longest.subList(Math.min(LISTED, longest.size()), longest.size())
                        .clear();
            }
        }
    }

    private final Core core = new Core((channel, key, number, message, offset, length) -> {});
    private final Int2ObjectHashMap<Costs> byKind = new Int2ObjectHashMap<>();
    private boolean measured;
    private long firstMeasuredNanos = Long.MAX_VALUE;
    private long endedNanos;
    private long readNanos;
    private long cpuNanos;

    private DearestRecords() {}

    public static void main(String[] arguments) throws IOException {
        Set<NodeRole> roles = Set.of(NodeRole.MATCHING, NodeRole.GATEWAY);
        WarmUp.rehearse(roles, Roles.factories(roles));
        System.out.print(of(Path.of(arguments[0])));
    }

    static String of(Path tape) throws IOException {
        DearestRecords records = new DearestRecords();
        Feeding feeding = Feeding.of(records.core, 2, records);
        long[] collecting = {0, 0};
        Tape.forEachFile(tape, (bytes, measured) -> {
            records.measured = measured;
            records.cpuNanos = THREADS.getCurrentThreadCpuTime();
            records.readNanos = records.endedNanos = System.nanoTime();
            countCollections(collecting, measured ? -1 : 0);
            Tape.play(bytes, records.core.sequence(), feeding.records());
            feeding.finish().run();
            countCollections(collecting, measured ? 1 : 0);
        });
        return records.table()
                + String.format(
                        Locale.ROOT,
                        "%,d collections took %,d ms. The chain is %016x.%n",
                        collecting[0],
                        collecting[1],
                        records.core.chain());
    }

    private static void countCollections(long[] countAndMillis, int sign) {
        for (GarbageCollectorMXBean collector : ManagementFactory.getGarbageCollectorMXBeans()) {
            countAndMillis[0] += sign * collector.getCollectionCount();
            countAndMillis[1] += sign * collector.getCollectionTime();
        }
    }

    @Override
    public void onRecord(
            long sequence,
            long timeNanos,
            RecordKind kind,
            int writerId,
            DirectBuffer payload,
            int offset,
            int length) {
        core.decide(sequence, timeNanos, kind, writerId, payload, offset, length);
        long spentNanos = lap();
        if (!measured) {
            return;
        }
        firstMeasuredNanos = Math.min(firstMeasuredNanos, timeNanos);
        boolean isNamed = length >= Envelope.HEADER_BYTES;
        int key = isNamed ? Envelope.templateId(payload, offset) : kind == RecordKind.TICK ? -1 : -2;
        Costs costs = byKind.get(key);
        if (costs == null) {
            costs = new Costs(
                    isNamed ? MessageText.nameOf(payload, offset) : kind == RecordKind.TICK ? "Tick" : "Logout");
            byKind.put(key, costs);
            lap();
        }
        costs.add(spentNanos, timeNanos - firstMeasuredNanos);
    }

    private long lap() {
        long nowNanos = System.nanoTime();
        long spentNanos = nowNanos - endedNanos;
        if (nowNanos - readNanos > READING_NANOS) {
            long cpuBefore = cpuNanos;
            cpuNanos = THREADS.getCurrentThreadCpuTime();
            spentNanos = Math.min(spentNanos, cpuNanos - cpuBefore);
            readNanos = nowNanos = System.nanoTime();
        }
        endedNanos = nowNanos;
        return spentNanos;
    }

    private String table() {
        StringBuilder lines = new StringBuilder(
                "Record                     Count  All, ms  Mean, us  Over 1 ms  Over 5 ms  Longest, and when\n");
        List<Costs> kinds = new ArrayList<>(byKind.values());
        kinds.sort(Comparator.comparingLong(costs -> -costs.longest.get(0).nanos()));
        for (Costs costs : kinds) {
            lines.append(String.format(
                    Locale.ROOT,
                    "%-20s %,11d %,8d %,9.1f %,10d %,10d",
                    costs.kind,
                    costs.count,
                    costs.nanos / MILLISECOND,
                    costs.nanos / 1e3 / costs.count,
                    costs.overOneMilli,
                    costs.overFiveMillis));
            for (Stop stop : costs.longest) {
                lines.append(String.format(
                        Locale.ROOT, "  %.1f ms at %.2f s", stop.nanos() / 1e6, stop.intoTapeNanos() / 1e9));
            }
            lines.append('\n');
        }
        return lines.toString();
    }
}
