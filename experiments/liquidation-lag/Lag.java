package meridian.harness.core;

import java.lang.management.ManagementFactory;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Arrays;
import meridian.core.Core;
import meridian.core.view.PositionView;
import meridian.harness.workload.WorkloadFile;
import meridian.protocol.sbe.Side;
import org.agrona.collections.LongArrayList;

/** Plays a workload in venue time, and says what unhealthy accounts wait for, and what risk costs. See README.md. */
public class Lag {
    static final long[] since = new long[1_000_000], counts = new long[1_000_000], closable = new long[1_000_000];
    static final boolean[] unhealthy = new boolean[1_000_000];
    static final LongArrayList waits = new LongArrayList(), closableWaits = new LongArrayList();
    static long lookNanos, proposeNanos, pollNanos, proposals, notices, empty, requestNanos;

    public static void main(String[] arguments) throws Exception {
        Path directory = Files.createTempDirectory(Path.of("."), "tape");
        var summary = Traffic.record(WorkloadFile.parse(Files.readString(Path.of(arguments[0]))), directory);
        System.out.println(summary);
        print("until the first liquidation", waits);
        print("of that, with an order near the mark or below half", closableWaits);
        try (var files = Files.walk(directory)) {
            files.sorted(java.util.Comparator.reverseOrder()).forEach(file -> file.toFile().delete());
        }
    }

    static long cpu() {
        return ManagementFactory.getThreadMXBean().getCurrentThreadCpuTime();
    }

    static void print(String what, LongArrayList list) {
        long[] all = list.longStream().sorted().toArray();
        if (all.length > 0) System.out.printf("%s: %d, p50 %d, p90 %d, p99 %d ms%n", what, all.length, all[all.length / 2], all[all.length * 9 / 10], all[all.length * 99 / 100]);
    }

    static void step(Core core, long millis) {
        millis -= millis % 2;
        if (millis < 0 || millis % 20 != 0) return;
        int stride = core.accounts() > 100_000 ? 61 : 7, waiting = 0, couldClose = 0;
        for (int id = 1; id <= core.highestAccountId(); id += stride) {
            boolean below = core.belowMaintenance(id);
            if (below || unhealthy[id]) {
                var account = core.account(id);
                if (since[id] != 0 && account.liquidationCount() != counts[id]) {
                    waits.addLong(millis - since[id]);
                    closableWaits.addLong(closable[id]);
                    since[id] = 0;
                }
                if (!unhealthy[id]) {
                    since[id] = millis + 1;
                    closable[id] = 0;
                    counts[id] = account.liquidationCount();
                }
                since[id] = below ? since[id] : 0;
                boolean can = below && (2 * account.margin().equity() < account.margin().maintenance()
                        || account.positions().stream().anyMatch(position -> hasTaker(core, position)));
                closable[id] += can ? 20 : 0;
                waiting += below ? stride : 0;
                couldClose += can ? stride : 0;
            }
            unhealthy[id] = below;
        }
        if (millis % 1000 == 0) {
            System.out.printf("%2d s: %6d unhealthy, %6d with takers or urgent; %6d proposals, %6d notices, %6d empty; ms of requests %d, proposals %d, and for each replica looks %d, role %d%n",
                    millis / 1000, waiting, couldClose, proposals, notices, empty, requestNanos / 1_000_000, proposeNanos / 1_000_000, lookNanos / 2_000_000, (pollNanos - lookNanos - proposeNanos) / 2_000_000);
            lookNanos = proposeNanos = pollNanos = proposals = notices = empty = requestNanos = 0;
        }
    }

    static boolean hasTaker(Core core, PositionView position) {
        long mark = core.markPrice(position.instrumentId());
        var best = core.levels(position.instrumentId(), position.size() > 0 ? Side.Buy : Side.Sell, 1);
        long reach = mark * (2 * core.instrument(position.instrumentId()).listing().maintenanceMarginBps() / 5) / 10_000;
        return position.size() != 0 && !best.isEmpty() && Long.signum(position.size()) * (mark - best.get(0).price()) <= reach;
    }
}
