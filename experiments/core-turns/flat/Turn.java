import java.io.IOException;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Iterator;
import java.util.function.Supplier;
import meridian.core.*;
import meridian.protocol.*;
import org.agrona.IoUtil;
import org.agrona.concurrent.UnsafeBuffer;

/** One core's side of turns.py. Each turn returns the deciding and the publishing time so far, the records, the chain, and 1 at the end. */
public final class Turn implements Supplier<long[]> {
    private static final int RECORDS = 100_000;
    private static final RecordKind[] KINDS = RecordKind.values();
    private static final java.lang.management.ThreadMXBean CPU = java.lang.management.ManagementFactory.getThreadMXBean();

    private final Core core = new Core(OutputHandler.NOBODY);
    private final ReadAhead intake = core.readingAhead(core::decide);
    private final Iterator<Path> files;
    private UnsafeBuffer bytes = new UnsafeBuffer(new byte[0]);
    private boolean measured;
    private int at;
    private long nanos;
    private long publishingNanos;
    private long records;

    public Turn(Path tape) throws IOException {
        files = Files.list(tape).sorted().iterator();
    }

    @Override
    public long[] get() {
        if (at == bytes.capacity()) {
            Path file = files.next();
            bytes = new UnsafeBuffer(IoUtil.mapExistingFile(file.toFile(), FileChannel.MapMode.READ_ONLY, "tape").load());
            measured = file.toString().endsWith(".measured");
            at = 0;
        }
        while (core.wantsSpareSlabs()) {
            var slabs = core.orderSlabs(); slabs.run(); core.receive(slabs); // SLABS
        }
        long first = core.sequence();
        long publishing = 0;
        long wall = System.nanoTime();
        long before = CPU.getCurrentThreadCpuTime();
        while (core.sequence() - first < RECORDS && at < bytes.capacity()) {
            publishing += measured ? measuredBatch() : batch();
        }
        if (measured) {
            long used = CPU.getCurrentThreadCpuTime() - before;
            publishing = (long) ((double) publishing / (System.nanoTime() - wall) * used);
            nanos += used - publishing;
            publishingNanos += publishing;
            records += core.sequence() - first;
        }
        return new long[] {nanos, publishingNanos, records, core.chain(), at == bytes.capacity() && !files.hasNext() ? 1 : 0};
    }

    /** Arguments: the tape, and the processor for the measured turns. It takes one for each byte of its input. */
    public static void main(String[] arguments) throws Exception {
        Turn turn = new Turn(Path.of(arguments[0]));
        while (turn.get()[2] == 0) {}
        String thread = Files.readSymbolicLink(Path.of("/proc/thread-self")).getFileName().toString();
        new ProcessBuilder("taskset", "-pc", arguments[1], thread).start().waitFor();
        turn.nanos = turn.publishingNanos = turn.records = 0;
        System.out.println("[0, 0, 0, 0, 0]");
        while (System.in.read() >= 0) {
            System.out.println(java.util.Arrays.toString(turn.get()));
        }
    }

    /** Lets a profile tell the phases apart. */
    private long measuredBatch() {
        return batch();
    }

    private long batch() {
        long sequence = core.sequence();
        for (int count = 0; count < 256 && at < bytes.capacity(); count++, at += 16 + bytes.getShort(at + 12)) {
            intake.onRecord(++sequence, bytes.getLong(at), KINDS[bytes.getShort(at + 14)], bytes.getInt(at + 8), bytes, at + 16, bytes.getShort(at + 12));
        }
        intake.flush();
        long before = System.nanoTime();
        core.publish(ChainListener.NOBODY);
        return System.nanoTime() - before;
    }
}
