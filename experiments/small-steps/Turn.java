import java.lang.management.*;
import java.nio.channels.FileChannel;
import java.nio.file.*;
import java.util.concurrent.*;
import meridian.core.*;
import meridian.core.wire.Transcript;
import meridian.protocol.*;
import meridian.replica.*;
import org.agrona.IoUtil;
import org.agrona.concurrent.UnsafeBuffer;

/**
 * One variant's side of turns.py, with a second thread that publishes. Arguments: the tape, and the deciding thread's processor. For each byte
 * of its input it takes a turn, and prints that thread's processor time so far, the records and the chain.
 */
public final class Turn {
    private static final int RECORDS = 25_600;
    /** Anything else needs pieces.patch. */
    private static final int PIECE = Integer.getInteger("piece", 256);
    private static final RecordKind[] KINDS = RecordKind.values();
    private static final ThreadMXBean THREADS = ManagementFactory.getThreadMXBean();

    private final Core core = new Core((channel, key, number, message, offset, length) -> {});
    private final ReadAhead intake = core.readingAhead(core::decide);
    private final SlabSupply slabs = new SlabSupply(Executors.newSingleThreadExecutor());
    private final HandOver<Transcript> slots = new HandOver<>(Transcript::new);
    private final Executor second = Executors.newSingleThreadExecutor();
    private CompletableFuture<Void> published = CompletableFuture.completedFuture(null);
    private UnsafeBuffer bytes;
    private int at;

    public static void main(String[] arguments) throws Exception {
        Turn turn = new Turn();
        long nanos = 0;
        long records = 0;
        for (Path file : Files.list(Path.of(arguments[0])).sorted().toList()) {
            turn.bytes = new UnsafeBuffer(IoUtil.mapExistingFile(file.toFile(), FileChannel.MapMode.READ_ONLY, "tape").load());
            boolean measured = file.toString().endsWith(".measured");
            if (measured && records == 0) {
                String thread = Files.readSymbolicLink(Path.of("/proc/thread-self")).getFileName().toString();
                new ProcessBuilder("taskset", "-pc", arguments[1], thread).start().waitFor();
                System.out.println("0 0 0");
            }
            for (turn.at = 0; turn.at < turn.bytes.capacity(); ) {
                if (measured && System.in.read() < 0) {
                    System.exit(0);
                }
                long first = turn.core.sequence();
                long before = THREADS.getCurrentThreadCpuTime();
                for (int slot = 0; slot < RECORDS / 256; slot++) {
                    turn.fillSlot();
                }
                turn.published.join();
                if (measured) {
                    nanos += THREADS.getCurrentThreadCpuTime() - before;
                    records += turn.core.sequence() - first;
                    System.out.println(nanos + " " + records + " " + turn.core.chain());
                }
            }
        }
        System.exit(0);
    }

    private void fillSlot() {
        if (slots.toFill() == null) {
            published.join();
        }
        long sequence = core.sequence();
        for (int piece = 0; piece < 256 / PIECE; piece++) {
            for (int count = 0; count < PIECE && at < bytes.capacity(); count++, at += 16 + bytes.getShort(at + 12)) {
                intake.onRecord(++sequence, bytes.getLong(at), KINDS[bytes.getShort(at + 14)], bytes.getInt(at + 8), bytes, at + 16, bytes.getShort(at + 12));
            }
            intake.flush();
            core.handOver(slots.toFill());
        }
        slots.onFilled();
        published = published.thenRunAsync(this::publish, second);
        slabs.poll(core);
    }

    private void publish() {
        core.publisher().publish(slots.toEmpty(), ChainListener.NOBODY);
        slots.onEmptied();
    }
}
