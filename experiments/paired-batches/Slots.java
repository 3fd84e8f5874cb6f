import java.nio.channels.FileChannel;
import java.nio.file.*;
import java.util.SplittableRandom;
import java.util.concurrent.Executors;
import meridian.core.*;
import meridian.core.store.Trial;
import meridian.protocol.RecordKind;
import meridian.replica.*;
import org.agrona.IoUtil;
import org.agrona.concurrent.UnsafeBuffer;

/** Slots TAPE SECONDS SEED FLIP: for each 256 records of the fall, prints their nanoseconds, their bits, and how many are from nodes. */
public final class Slots {
    private static final RecordKind[] KINDS = RecordKind.values();
    private static final Core core = new Core(CoreOutput.toNobody());
    private static final ReadAhead intake = core.readingAhead(core::decide);
    private static int at, fromNodes;

    private static void decideSlot(UnsafeBuffer bytes) {
        long sequence = core.sequence();
        fromNodes = 0;
        for (int count = 0; count < 256 && at < bytes.capacity(); count++, at += 16 + bytes.getShort(at + 12)) {
            RecordKind kind = KINDS[bytes.getShort(at + 14)];
            fromNodes += kind == RecordKind.SERVICE ? 1 : 0;
            intake.onRecord(++sequence, bytes.getLong(at), kind, bytes.getInt(at + 8), bytes, at + 16, bytes.getShort(at + 12));
        }
        intake.flush();
    }

    public static void main(String[] arguments) throws Exception {
        SplittableRandom random = new SplittableRandom(Long.parseLong(arguments[2]));
        int flip = Integer.parseInt(arguments[3]);
        SlabSupply slabs = new SlabSupply(Executors.newSingleThreadExecutor());
        StringBuilder lines = new StringBuilder();
        long end = Long.MAX_VALUE;
        for (Path file : Files.list(Path.of(arguments[0])).sorted().toList()) {
            UnsafeBuffer bytes = new UnsafeBuffer(IoUtil.mapExistingFile(file.toFile(), FileChannel.MapMode.READ_ONLY, "tape").load());
            for (at = 0; at < bytes.capacity() && core.timeNanos() < end; ) {
                Trial.bits = random.nextInt() ^ flip;
                long began = System.nanoTime();
                decideSlot(bytes);
                long spent = System.nanoTime() - began;
                core.publish(ChainListener.NOBODY);
                slabs.poll(core);
                if (file.toString().endsWith(".measured")) {
                    lines.append(spent).append(' ').append(Trial.bits & Trial.MASK).append(' ').append(fromNodes).append('\n');
                    end = Math.min(end, core.timeNanos() + Long.parseLong(arguments[1]) * 1_000_000_000);
                }
            }
        }
        System.out.print(lines);
        System.err.printf("chain %x%n", core.chain());
        System.exit(0);
    }
}
