package meridian.core.benchmark;

import com.sun.management.OperatingSystemMXBean;
import com.sun.management.ThreadMXBean;
import java.io.ByteArrayInputStream;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.lang.management.ManagementFactory;
import java.util.Arrays;
import java.util.List;
import java.util.Objects;
import java.util.function.IntConsumer;
import java.util.function.LongSupplier;
import meridian.core.Core;
import meridian.core.ReadAhead;
import meridian.core.fixture.Tape;
import meridian.protocol.sbe.BookTradeDecoder;
import meridian.protocol.sbe.RejectedDecoder;

/** Times the core alone, on one thread, with risk and hashing. The arguments name the {@link Case}s. See docs/core.md. */
public final class CoreBenchmark {
    private static final int ROUNDS = 6;
    private static final ThreadMXBean THREADS = (ThreadMXBean) ManagementFactory.getThreadMXBean();
    private static final OperatingSystemMXBean SYSTEM =
            (OperatingSystemMXBean) ManagementFactory.getOperatingSystemMXBean();

    private CoreBenchmark() {}

    public static void main(String[] names) throws IOException {
        for (String name : String.join(",", names).split(",")) {
            Case shape = Objects.requireNonNull(Case.NAMED.get(name), "the cases are " + Case.NAMED.keySet());
            Recording traffic = Recording.of(shape);
            System.out.printf(
                    "%s: %s on Java %s%n", name, shape, Runtime.version().feature());
            timeMeridian(shape, traffic.tape(), traffic.openingRecords());
            if (shape.shared()) {
                timeExchangeCore(shape, traffic);
            }
        }
    }

    private static void timeMeridian(Case shape, Tape tape, int openingRecords) throws IOException {
        long[] outputs = new long[256];
        long heapBefore = retainedBytes();
        Core core =
                new Core((channel, key, number, message, offset, length) -> outputs[message.getShort(offset + 2)]++);
        Tape.Player player = tape.player();
        player.play(openingRecords, core);
        ReadAhead readAhead = core.readingAhead(core);
        time(
                "Meridian",
                shape,
                count -> {
                    player.play(count, readAhead);
                    readAhead.flush();
                },
                () -> outputs[BookTradeDecoder.TEMPLATE_ID]);
        System.out.printf(
                "  %,d rejections, %,d MB retained, chain %x%n",
                outputs[RejectedDecoder.TEMPLATE_ID], retainedBytes() - heapBefore >> 20, core.chain());

        long started = System.nanoTime();
        core.scrub((int) core.records());
        long scrubbed = System.nanoTime();
        ByteArrayOutputStream snapshot = new ByteArrayOutputStream();
        core.writeSnapshot(snapshot);
        long written = System.nanoTime();
        Core.readSnapshot(
                new ByteArrayInputStream(snapshot.toByteArray()),
                (channel, key, number, message, offset, length) -> {});
        System.out.printf(
                "  %,d records scrubbed in %d ms; a snapshot of %d MB written in %d ms and read in %d ms%n",
                core.records(),
                (scrubbed - started) / 1_000_000,
                snapshot.size() >> 20,
                (written - scrubbed) / 1_000_000,
                (System.nanoTime() - written) / 1_000_000);
    }

    private static void timeExchangeCore(Case shape, Recording traffic) {
        Commands commands = new Commands(shape, traffic.tape());
        // The pipeline takes its listings through a Chronicle library that does not run on later JDKs.
        for (boolean pipelined : Runtime.version().feature() == 17 ? List.of(false, true) : List.of(false)) {
            try (Rival rival = pipelined ? new PipelinedRival(shape) : new InlineRival(shape, fill -> {})) {
                IntConsumer player = commands.player(rival);
                player.accept(traffic.openingRecords());
                time(
                        "exchange-core, " + (pipelined ? "its own pipeline" : "risk and matching on one thread"),
                        shape,
                        player,
                        rival::trades);
            }
        }
    }

    /** The first round is the warm-up. CPU time is the whole process's, so it counts the collector's too. */
    private static void time(String name, Case shape, IntConsumer play, LongSupplier trades) {
        int messages = shape.messages() / ROUNDS;
        play.accept(messages);
        double[] rates = new double[ROUNDS - 1];
        long cpuNanos = -SYSTEM.getProcessCpuTime();
        long allocatedBytes = -THREADS.getCurrentThreadAllocatedBytes();
        for (int round = 0; round < rates.length; round++) {
            long started = System.nanoTime();
            play.accept(messages);
            rates[round] = messages * 1e3 / (System.nanoTime() - started);
        }
        allocatedBytes += THREADS.getCurrentThreadAllocatedBytes();
        cpuNanos += SYSTEM.getProcessCpuTime();
        Arrays.sort(rates);
        double measured = (double) messages * rates.length;
        System.out.printf(
                "  %s: %.2f million messages/s (%.2f to %.2f), %.0f ns of CPU and %.2f bytes each, %,d trades%n",
                name,
                rates[rates.length / 2],
                rates[0],
                rates[rates.length - 1],
                cpuNanos / measured,
                allocatedBytes / measured,
                trades.getAsLong());
    }

    private static long retainedBytes() {
        System.gc();
        return ManagementFactory.getMemoryMXBean().getHeapMemoryUsage().getUsed();
    }
}
