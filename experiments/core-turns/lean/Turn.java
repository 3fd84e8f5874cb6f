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

/** One core's side of {@link Turns}. Each turn returns the deciding and the publishing time so far, the records, the chain, and 1 at the end. */
public final class Turn implements Supplier<long[]> {
    private static final int RECORDS = 250_000;
    private static final RecordKind[] KINDS = RecordKind.values();
    private static final java.lang.management.ThreadMXBean CPU = java.lang.management.ManagementFactory.getThreadMXBean();

    private final Core core = new Core(OutputHandler.NOBODY);
    private final ReadAhead intake = core.readingAhead(
            true ? core::decide : // TRANSCRIPT
            core);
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
        if (core.sequence() == 0 && Boolean.getBoolean("newest")) {
            foundOnNewestVersion();
        }
        while (core.wantsSpareSlabs()) {
            core.receive(meridian.core.store.SpareSlabs.delivery());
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

    /** The tape begins with a Genesis, which ends with its cluster version. */
    private void foundOnNewestVersion() {
        UnsafeBuffer genesis = new UnsafeBuffer(new byte[bytes.getShort(12)]);
        genesis.putBytes(0, bytes, 16, genesis.capacity());
        genesis.putShort(genesis.capacity() - 2, (short) meridian.protocol.sbe.GenesisEncoder.SCHEMA_VERSION);
        core.onRecord(1, bytes.getLong(0), RecordKind.SERVICE, bytes.getInt(8), genesis, 0, genesis.capacity());
        at = 16 + genesis.capacity();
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
        core.publish(ChainListener.NOBODY); // TRANSCRIPT
        return System.nanoTime() - before;
    }
}
