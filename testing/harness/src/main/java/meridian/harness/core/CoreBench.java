package meridian.harness.core;

import com.fasterxml.jackson.databind.ObjectMapper;
import java.io.File;
import java.io.IOException;
import java.io.PrintStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.HexFormat;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import meridian.harness.report.Mark;
import meridian.harness.report.Summary;
import meridian.harness.workload.Workload;
import meridian.operator.OperatorException;
import meridian.operator.local.Distribution;
import meridian.operator.local.Jvm;
import meridian.operator.local.JvmKind;
import org.agrona.IoUtil;

/** Records a workload's traffic, and times the core on it with each number of threads in turn, each time in a new JVM. */
public final class CoreBench {
    private static final int ROUNDS = 3;

    /** In JSON the names are in snake case, and are the contract of {@code docs/bench.md}. */
    public record Report(
            String name,
            long seed,
            long requests,
            long executed,
            long shed,
            long closesShed,
            List<String> missed,
            Map<String, Long> rejections,
            long liquidations,
            long restingOrders,
            List<Row> core) {}

    public record Row(int threads, List<Long> nsPerRequest, List<Long> cpuNsPerRequest, long fills, String chain) {}

    private final Workload workload;
    private final List<String> heapFlags;
    private final PrintStream out;
    private boolean listsDearest;

    /** @param heapFlags what the workload's replicas would get besides their usual options */
    public CoreBench(Workload workload, List<String> heapFlags, PrintStream out) {
        this.workload = workload;
        this.heapFlags = heapFlags;
        this.out = out;
    }

    /** After the timings, it applies the tape once more to print the {@link DearestRecords}. */
    public CoreBench listingDearest(boolean lists) {
        listsDearest = lists;
        return this;
    }

    /** @param keep whether to leave the tape in place, for a profiler */
    public Report run(List<Integer> threadCounts, Path data, boolean keep) throws IOException, InterruptedException {
        threadCounts.forEach(Feeding::requireSupported);
        Path directory = Files.createTempDirectory(Files.createDirectories(data), "core-")
                .toAbsolutePath();
        try {
            Path tape = Files.createDirectory(directory.resolve("tape"));
            out.println("recording " + workload.name() + " in " + tape);
            Traffic.Summary traffic = Traffic.record(workload, tape);
            if (traffic.requests() == 0) {
                throw new OperatorException(workload.name() + " has no request in a measured phase");
            }
            out.printf(
                    "measured phases: %,d requests, %,d liquidations, %,d resting orders at the end; rejected %s%n",
                    traffic.requests(), traffic.liquidations(), traffic.restingOrders(), traffic.rejections());
            Map<Integer, List<Timing.Result>> results = new LinkedHashMap<>();
            for (int round = 0; round < ROUNDS; round++) {
                for (int threads : new LinkedHashSet<>(threadCounts)) {
                    results.computeIfAbsent(threads, none -> new ArrayList<>()).add(time(tape, threads, traffic));
                }
            }
            if (listsDearest) {
                runAsReplica(DearestRecords.class, List.of(tape.toString()));
            }
            List<Row> rows = new ArrayList<>();
            results.forEach((threads, rounds) -> rows.add(row(threads, rounds, traffic.requests())));
            List<Mark> marks = Mark.ofShedding(workload.marks(), traffic.shed(), traffic.shed());
            out.println(Summary.headlineOfCore(workload.name(), traffic.shed(), traffic.requests(), marks));
            return new Report(
                    workload.name(),
                    workload.seed(),
                    traffic.requests(),
                    traffic.requests() - traffic.shed(),
                    traffic.shed(),
                    traffic.closesShed(),
                    Mark.missed(marks),
                    traffic.rejections(),
                    traffic.liquidations(),
                    traffic.restingOrders(),
                    rows);
        } finally {
            if (!keep) {
                IoUtil.delete(directory.toFile(), false);
            }
        }
    }

    private Timing.Result time(Path tape, int threads, Traffic.Summary traffic)
            throws IOException, InterruptedException {
        File resultFile = tape.resolveSibling("result.json").toFile();
        runAsReplica(Timing.class, List.of(tape.toString(), Integer.toString(threads), resultFile.toString()));
        Timing.Result result = new ObjectMapper().readValue(resultFile, Timing.Result.class);
        if (result.chain() != traffic.chain()) {
            throw new OperatorException(
                    "with --threads " + threads + " the core ended on another chain than was recorded");
        }
        out.printf(
                "threads %d: %,d ns a request, %,d ns of processor time, %,d fills%n",
                threads, result.nanos() / traffic.requests(), result.cpuNanos() / traffic.requests(), result.fills());
        return result;
    }

    private void runAsReplica(Class<?> main, List<String> arguments) throws IOException, InterruptedException {
        List<String> flags = new ArrayList<>(JvmKind.REPLICA.flags());
        flags.addAll(heapFlags);
        Process process = Jvm.process(Distribution.current(), flags, main, arguments)
                .redirectErrorStream(true)
                .start();
        process.getInputStream().transferTo(out);
        if (process.waitFor() != 0) {
            throw new OperatorException("the timed process ended with status " + process.exitValue());
        }
    }

    private static Row row(int threads, List<Timing.Result> rounds, long requests) {
        return new Row(
                threads,
                rounds.stream().map(round -> round.nanos() / requests).toList(),
                rounds.stream().map(round -> round.cpuNanos() / requests).toList(),
                rounds.get(0).fills(),
                HexFormat.of().toHexDigits(rounds.get(0).chain()));
    }
}
