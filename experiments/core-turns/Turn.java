import java.io.IOException;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Iterator;
import java.util.concurrent.Executors;
import java.util.function.Supplier;
import meridian.core.Core;
import meridian.protocol.OutputHandler;
import meridian.protocol.RecordKind;
import meridian.replica.SlabSupply;
import org.agrona.IoUtil;
import org.agrona.concurrent.UnsafeBuffer;

/** One core's side of {@link Turns}. Each turn returns the measured time and records so far, the chain, and 1 at the end. */
public final class Turn implements Supplier<long[]> {
    private static final int RECORDS = 250_000;
    private static final RecordKind[] KINDS = RecordKind.values();

    private final Core core = new Core(OutputHandler.NOBODY);
    private final SlabSupply slabs = new SlabSupply(Executors.newSingleThreadExecutor(work -> {
        Thread thread = new Thread(work);
        thread.setDaemon(true);
        return thread;
    }));
    private final meridian.core.Intake intake;
    private final Iterator<Path> files;
    private UnsafeBuffer bytes = new UnsafeBuffer(new byte[0]);
    private boolean measured;
    private int at;
    private long nanos;
    private long records;

    public Turn(Path tape, int threads) throws IOException {
        files = Files.list(tape).sorted().iterator();
        intake = threads > 1 ? core.inStages(meridian.core.stages.Staging.on(threads), core, meridian.core.stages.Stages.Caller.INDIFFERENT) : // STAGES
                core.readingAhead(core);
    }

    @Override
    public long[] get() {
        if (at == bytes.capacity()) {
            Path file = files.next();
            bytes = new UnsafeBuffer(IoUtil.mapExistingFile(file.toFile(), FileChannel.MapMode.READ_ONLY, "tape").load());
            measured = file.toString().endsWith(".measured");
            at = 0;
        }
        long first = core.sequence();
        long sequence = first;
        long before = System.nanoTime();
        for (; sequence - first < RECORDS && at < bytes.capacity(); at += 16 + bytes.getShort(at + 12)) {
            intake.onRecord(++sequence, bytes.getLong(at), KINDS[bytes.getShort(at + 14)], bytes.getInt(at + 8), bytes, at + 16, bytes.getShort(at + 12));
            if (sequence % 1_024 == 0) {
                slabs.poll(core);
            }
        }
        intake.flush();
        nanos += measured ? System.nanoTime() - before : 0;
        records += measured ? sequence - first : 0;
        return new long[] {nanos, records, core.chain(), at == bytes.capacity() && !files.hasNext() ? 1 : 0};
    }
}
