import static java.nio.file.StandardOpenOption.*;

import com.sun.nio.file.ExtendedOpenOption;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.MappedByteBuffer;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.*;
import java.util.concurrent.*;
import java.util.concurrent.locks.LockSupport;

/** Five copies of the stream and three Raft logs on one disk: how long do an append and a Raft fsync take? */
public class Storage {
    static final int BLOCK = 8 << 10, PER_SECOND = 2000, SEGMENT = 64 << 20, KEPT = 2, BATCH = 256 << 10;
    /** What becomes of old segments: keep, delete, shrink (with each write), steps (back to back) or recycle. */
    static final String RETIRE = System.getProperty("retire", "delete");
    static final int STEP = Integer.getInteger("step", 1024) << 10;
    static Path directory;
    static int seconds;

    interface Step {
        void run(long index) throws Exception;
    }

    public static void main(String[] arguments) throws Exception {
        directory = Files.createDirectories(Path.of(arguments[0]));
        seconds = Integer.parseInt(arguments[1]);
        for (String mode : Arrays.copyOfRange(arguments, 2, arguments.length)) {
            ExecutorService threads = Executors.newCachedThreadPool();
            List<Future<long[]>> appends = new ArrayList<>(), fsyncs = new ArrayList<>();
            List<Step> writers = new ArrayList<>();
            for (int i = 0; i < 5; i++) writers.add(writer(mode, "stream" + i));
            for (Step writer : writers) appends.add(threads.submit(() -> time(writer, PER_SECOND)));
            for (int i = 0; i < 3; i++) {
                Step raft = raft("raft" + i);
                fsyncs.add(threads.submit(() -> time(raft, 1000)));
            }
            System.out.printf("%-16s append %s   fsync %s%n", mode, summary(appends), summary(fsyncs));
            threads.shutdown();
            Thread.sleep(1000);
            try (var files = Files.list(directory)) {
                for (Path file : files.toList()) Files.delete(file);
            }
            System.gc();
            Thread.sleep(2000);
        }
        System.exit(0);
    }

    /** Each step is charged its own time plus the wait behind earlier steps, but not the timer's lateness. */
    static long[] time(Step step, int perSecond) throws Exception {
        long[] nanos = new long[seconds * perSecond];
        long start = System.nanoTime(), period = 1_000_000_000L / perSecond, backlog = 0;
        for (int i = 0; i < nanos.length; i++) {
            LockSupport.parkNanos(start + i * period - System.nanoTime());
            long before = System.nanoTime();
            step.run(i);
            long took = System.nanoTime() - before;
            // Raft batches what has piled up into one fsync, so its backlog does not carry over.
            nanos[i] = backlog + took;
            if (perSecond == PER_SECOND) backlog = Math.max(0, nanos[i] - period);
            else for (long left = took - period; left > 0 && i + 1 < nanos.length; left -= period) nanos[++i] = left;
        }
        return nanos;
    }

    /** As Ratis does: zero-fill 256 KB ahead, write, fdatasync. */
    static Step raft(String name) throws IOException {
        FileChannel file = FileChannel.open(directory.resolve(name), CREATE, WRITE);
        ByteBuffer entry = ByteBuffer.allocateDirect(2 * BLOCK), zeros = ByteBuffer.allocateDirect(BATCH);
        return index -> {
            if (file.position() == file.size()) file.write(zeros.clear(), file.size());
            file.write(entry.clear());
            file.force(false);
        };
    }

    static Step writer(String mode, String name) throws Exception {
        ByteBuffer block = ByteBuffer.allocateDirect(BLOCK);
        int perSegment = SEGMENT / BLOCK;
        ExecutorService background = Executors.newSingleThreadExecutor();
        if (mode.equals("none")) return index -> {};
        if (mode.equals("write")) {
            FileChannel[] file = {null};
            return index -> {
                if (index % perSegment == 0) {
                    FileChannel full = file[0];
                    file[0] = FileChannel.open(directory.resolve(name + "-" + index / perSegment), CREATE, WRITE);
                    background.submit(() -> retire(full, name, index / perSegment));
                }
                file[0].write(block.clear());
            };
        }
        if (mode.startsWith("mapped")) {
            boolean recycled = mode.equals("mapped-recycled");
            MappedByteBuffer[] maps = new MappedByteBuffer[KEPT + 1];
            for (int i = 0; recycled && i < maps.length; i++) {
                maps[i] = map(name + "-" + i);
                for (int at = 0; at < SEGMENT; at += 4096) maps[i].put(at, (byte) 1);
                maps[i].force();
            }
            return index -> {
                long segment = index / perSegment;
                int slot = (int) (segment % maps.length);
                if (index % perSegment == 0) {
                    if (!recycled) maps[slot] = map(name + "-" + segment);
                    if (segment > 0) background.submit(() -> maps[(slot + KEPT) % maps.length].force());
                }
                maps[slot].put((int) (index % perSegment) * BLOCK, block, 0, BLOCK);
            };
        }
        // ring-KB forces every so many KB; ring-direct-KB writes so many at a time past the page cache.
        boolean direct = mode.startsWith("ring-direct");
        int every = Integer.parseInt(mode.substring(mode.lastIndexOf('-') + 1)) << 10;
        int batch = direct ? every : BATCH;
        ByteBuffer ring = ByteBuffer.allocateDirect((32 << 20) + 4096).alignedSlice(4096);
        FileChannel[] file = {null};
        return index -> {
            long end = (index + 1) * BLOCK, start = end - batch;
            ring.put((int) (index * BLOCK % (32 << 20)), block, 0, BLOCK);
            if (end % batch != 0) return;
            background.submit(() -> {
                if (start % SEGMENT == 0) {
                    retire(file[0], name, start / SEGMENT);
                    Path path = directory.resolve(name + "-" + start / SEGMENT);
                    Path old = directory.resolve(name + "-" + (start / SEGMENT - KEPT));
                    if (RETIRE.equals("recycle") && Files.exists(old)) Files.move(old, path);
                    file[0] = direct
                            ? FileChannel.open(path, CREATE, WRITE, ExtendedOpenOption.DIRECT)
                            : FileChannel.open(path, CREATE, WRITE);
                }
                file[0].write(ring.slice((int) (start % (32 << 20)), batch));
                if (!direct && end % every == 0) file[0].force(false);
                Path old = directory.resolve(name + "-" + (start / SEGMENT - KEPT));
                if (RETIRE.equals("shrink") && end % (1 << 20) == 0 && Files.exists(old)) {
                    try (FileChannel shrinking = FileChannel.open(old, WRITE)) {
                        shrinking.truncate(Math.max(0, shrinking.size() - (1 << 20)));
                    }
                }
                return null;
            });
        };
    }

    static Void retire(FileChannel full, String name, long segment) throws IOException {
        if (full != null) {
            full.force(false);
            full.close();
        }
        if (RETIRE.equals("delete")) Files.deleteIfExists(directory.resolve(name + "-" + (segment - KEPT)));
        Path old = directory.resolve(name + "-" + (segment - KEPT));
        if (RETIRE.equals("steps") && Files.exists(old)) {
            ForkJoinPool.commonPool().submit(() -> {
                try (FileChannel shrinking = FileChannel.open(old, WRITE)) {
                    while (shrinking.size() > 0) shrinking.truncate(Math.max(0, shrinking.size() - STEP)).force(true);
                }
                return null;
            });
        }
        return null;
    }

    static MappedByteBuffer map(String name) throws IOException {
        try (FileChannel file = FileChannel.open(directory.resolve(name), CREATE, READ, WRITE)) {
            return file.map(FileChannel.MapMode.READ_WRITE, 0, SEGMENT);
        }
    }

    static String summary(List<Future<long[]>> results) throws Exception {
        List<long[]> parts = new ArrayList<>();
        for (Future<long[]> result : results) parts.add(result.get());
        long[] all = parts.stream().flatMapToLong(Arrays::stream).sorted().toArray();
        return String.format(
                "p50 %5d p99 %6d p99.9 %6d max %6d us",
                all[all.length / 2] / 1000, all[all.length / 100 * 99] / 1000,
                all[all.length / 1000 * 999] / 1000, all[all.length - 1] / 1000);
    }
}
