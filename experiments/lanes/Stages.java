import java.io.IOException;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.concurrent.Executors;
import meridian.core.ChainListener;
import meridian.core.Core;
import meridian.core.Intake;
import meridian.core.lanes.Crew;
import meridian.core.lanes.Lanes;
import meridian.core.lanes.Stage;
import meridian.core.wire.Transcript;
import meridian.platform.Daemons;
import meridian.protocol.OutputHandler;
import meridian.protocol.RecordKind;
import meridian.replica.HandOver;
import meridian.replica.LaneThreads;
import meridian.replica.SlabSupply;
import org.agrona.IoUtil;
import org.agrona.concurrent.UnsafeBuffer;

/** Plays a tape as the timed process of the benchmark does, and says how long each stage worked. Arguments: the tape, millions of records, lanes. */
public final class Stages implements Crew {
    private static final RecordKind[] KINDS = RecordKind.values();

    private final Core core = new Core(OutputHandler.NOBODY);
    private final LaneThreads threads = new LaneThreads(new Daemons("lane"));
    private final List<Timed> stages = new ArrayList<>();
    private final HandOver<Transcript> slots = new HandOver<>(Transcript::new);
    private final Executor publishing = Executors.newSingleThreadExecutor(new Daemons("publishing"));
    private final SlabSupply slabs = new SlabSupply(Executors.newSingleThreadExecutor(new Daemons("slabs")));
    private final boolean alone = Boolean.getBoolean("alone");
    private CompletableFuture<Void> published = CompletableFuture.completedFuture(null);
    private Intake intake;
    private int slotRecords;
    private long waitedNanos;
    private long lastNanos;

    private static final class Timed implements Stage {
        final Stage stage;
        final long[] nanos = new long[1];

        Timed(Stage stage) {
            this.stage = stage;
        }

        @Override
        public boolean hasWork() {
            return stage.hasWork();
        }

        @Override
        public boolean work() {
            long before = System.nanoTime();
            boolean worked = stage.work();
            nanos[0] += System.nanoTime() - before;
            return worked;
        }
    }

    public static void main(String[] arguments) throws IOException {
        new Stages().play(Path.of(arguments[0]), Long.parseLong(arguments[1]) * 1_000_000, Integer.parseInt(arguments[2]));
    }

    private void play(Path tape, long most, int lanes) throws IOException {
        intake = lanes == 0 ? core.readingAhead(core::decide) : core.inLanes(core::decide, lanes, this, false);
        slotRecords = lanes == 0 ? HandOver.RECORDS_PER_SLOT : HandOver.RECORDS_PER_SLOT_WITH_LANES;
        long records = 0;
        long nanos = 0;
        long cpuNanos = 0;
        long inLanes = 0;
        long batches = 0;
        for (Path file : Files.list(tape).sorted().toList()) {
            UnsafeBuffer bytes = new UnsafeBuffer(IoUtil.mapExistingFile(file.toFile(), FileChannel.MapMode.READ_ONLY, "tape").load());
            if (!file.toString().endsWith(".measured")) {
                play(bytes, Long.MAX_VALUE);
                waitedNanos = 0;
                stages.forEach(stage -> stage.nanos[0] = 0);
                inLanes = intake instanceof Lanes all ? all.decidedInLanes() : 0;
                batches = intake instanceof Lanes all ? all.batches() : 0;
            } else if (records < most) {
                long cpuBefore = cpuNanos();
                long before = System.nanoTime();
                records += measured(bytes, most - records);
                nanos += System.nanoTime() - before;
                cpuNanos += cpuNanos() - cpuBefore;
            }
        }
        StringBuilder line = new StringBuilder("lanes " + lanes + ": wall " + nanos / records + " cpu " + cpuNanos / records + " waited " + waitedNanos / records + " stages");
        for (Timed stage : stages) {
            line.append(' ').append(stage.nanos[0] / records);
        }
        long share = intake instanceof Lanes all ? 1_000 * (all.decidedInLanes() - inLanes) / records : 0;
        long length = intake instanceof Lanes all ? records / (all.batches() - batches) : 0;
        System.out.printf("%s share %d batch %d chain %08x%n", line, share, length, (int) core.chain());
    }

    private static long cpuNanos() {
        return ProcessHandle.current().info().totalCpuDuration().orElseThrow().toNanos();
    }

    /** Lets a profile tell the phases apart. */
    private long measured(UnsafeBuffer bytes, long most) {
        return play(bytes, most);
    }

    private long play(UnsafeBuffer bytes, long most) {
        long first = core.sequence();
        long sequence = first;
        for (int at = 0; at < bytes.capacity() && sequence - first < most; at += 16 + bytes.getShort(at + 12)) {
            intake.onRecord(++sequence, bytes.getLong(at), KINDS[bytes.getShort(at + 14)], bytes.getInt(at + 8), bytes, at + 16, bytes.getShort(at + 12));
            if ((sequence & (slotRecords - 1)) == 0) {
                handOver();
            }
        }
        handOver();
        published.join();
        return sequence - first;
    }

    private void handOver() {
        intake.flush();
        if (slots.toFill() == null) {
            published.join();
        }
        core.handOver(slots.toFill());
        slots.onFilled();
        published = published.thenRunAsync(
                () -> {
                    core.publisher().publish(slots.toEmpty(), ChainListener.NOBODY);
                    slots.onEmptied();
                },
                publishing);
        slabs.poll(core);
    }

    @Override
    public void employ(List<Stage> all) {
        all.forEach(stage -> stages.add(new Timed(stage)));
        if (!alone) {
            threads.employ(List.copyOf(stages));
        }
    }

    @Override
    public void wake() {
        if (alone) {
            stages.forEach(stage -> {
                while (stage.work()) {}
            });
        }
        threads.wake();
    }

    @Override
    public void await(int calls) {
        long before = calls == 0 ? System.nanoTime() : lastNanos;
        threads.await(calls);
        lastNanos = System.nanoTime();
        waitedNanos += lastNanos - before;
    }
}
