import static java.lang.foreign.ValueLayout.JAVA_INT;
import static java.lang.foreign.ValueLayout.JAVA_LONG;

import java.lang.foreign.Arena;
import java.lang.foreign.FunctionDescriptor;
import java.lang.foreign.Linker;
import java.lang.foreign.MemoryLayout;
import java.lang.foreign.ValueLayout;
import java.lang.invoke.MethodHandle;
import java.lang.reflect.Field;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Arrays;
import java.util.HashMap;
import java.util.Map;
import meridian.core.ChainListener;
import meridian.protocol.RecordKind;

/** The real core, with files mapped over the regions of its tag memory. See README.md. */
public class TagsOnDisk extends TagLoad {
    static final long FILE_BYTES = 8L << 30, PAGE = 4096, SWEEP_ORDERS = 3_500_000, FULL_AT_ORDERS = 16_000_000;
    static final int READ_WRITE = 3, SHARED_FIXED = 0x11, CREATE_READ_WRITE = 0x42, SYNC = 4, RANDOM = 1, PAGE_OUT = 21;
    static final MethodHandle OPEN = call("open", JAVA_INT, JAVA_LONG, JAVA_INT, JAVA_INT);
    static final MethodHandle TRUNCATE = call("ftruncate", JAVA_INT, JAVA_INT, JAVA_LONG);
    static final MethodHandle MAP = call("mmap", JAVA_LONG, JAVA_LONG, JAVA_LONG, JAVA_INT, JAVA_INT, JAVA_INT, JAVA_LONG);
    static final MethodHandle ADVISE = call("madvise", JAVA_INT, JAVA_LONG, JAVA_LONG, JAVA_INT);
    static final MethodHandle FLUSH = call("msync", JAVA_INT, JAVA_LONG, JAVA_LONG, JAVA_INT);

    static class Phase {
        long nanos, records;

        @Override
        public String toString() {
            return records == 0 ? "not reached" : String.format("%,d ns for each of %,d records", nanos / records, records);
        }
    }

    final Phase filling = new Phase(), full = new Phase();
    long longestNanos, limitNanos;
    int pausesOver10Millis;
    volatile long pageBytes, orders;

    public static void main(String[] arguments) {
        try {
            measure(arguments);
        } catch (Throwable e) {
            throw new AssertionError(e);
        }
    }

    static void measure(String[] arguments) throws Throwable {
        Map<String, String> options = new HashMap<>(Map.of("version", "6", "heap", "4096", "seconds", "80", "tagged", "true", "rests", "false",
                "disk", "nothing", "in", ".", "limit", "80"));
        for (String each : arguments) options.put(each.split("=")[0], each.split("=")[1]);
        TagsOnDisk load = new TagsOnDisk();
        String disk = options.get("disk");
        Object memory = field(field(load.core, "state"), "tagMemory"), index = field(memory, "index");
        Path folder = Path.of(options.get("in"));
        if (!disk.equals("nothing")) {
            long pages = mapFileOver(field(memory, "pages"), folder);
            if (disk.equals("cold-pages")) Thread.ofPlatform().daemon().start(() -> load.evict(pages));
        }
        if (disk.equals("all")) {
            mapFileOver(field(index, "slots"), folder);
            mapFileOver(field(index, "nextSlots"), folder);
        }
        load.limitNanos = Long.parseLong(options.get("limit")) * 1_000_000_000;
        try {
            load.run(options);
        } catch (IllegalStateException e) {
            System.out.println(e.getMessage());
        }
        String[] stat = Files.readString(Path.of("/proc/self/stat")).split(" ");
        System.out.printf("disk=%s: filling %s; full %s; %d pauses over 10 ms, the longest %d ms, %s reads from disk, rejected %s%n",
                disk, load.filling, load.full, load.pausesOver10Millis, load.longestNanos / 1_000_000, stat[11], load.rejections);
    }

    /** The file has no name once it is mapped, so it goes with the process. */
    static long mapFileOver(Object slabs, Path folder) throws Throwable {
        long start = (long) field(slabs, "region") & -PAGE;
        Path path = Files.createTempFile(folder, "tags", "");
        int file = (int) OPEN.invokeExact(Arena.global().allocateFrom(path.toString()).address(), CREATE_READ_WRITE, 0600);
        if ((int) TRUNCATE.invokeExact(file, FILE_BYTES) != 0 || (long) MAP.invokeExact(start, FILE_BYTES, READ_WRITE, SHARED_FIXED, file, 0L) != start) {
            throw new AssertionError("the file could not be mapped");
        }
        Files.delete(path);
        return start;
    }

    /** As a machine would that has memory for about a quarter of the pages: it sweeps the file once while a quarter is written. */
    void evict(long start) {
        try {
            for (long at = 0, swept = 0; ; Thread.sleep(100)) {
                long now = orders, size = pageBytes & -PAGE, length = Math.min(size - at, size * (now - swept) / SWEEP_ORDERS & -PAGE);
                if (length > 0) {
                    if (((int) ADVISE.invokeExact(start, FILE_BYTES, RANDOM) | (int) FLUSH.invokeExact(start + at, length, SYNC)
                            | (int) ADVISE.invokeExact(start + at, length, PAGE_OUT)) != 0) throw new AssertionError("nothing was evicted");
                    swept = now;
                }
                at = at + length < size ? at + length : 0;
            }
        } catch (Throwable e) {
            e.printStackTrace();
            System.exit(1);
        }
    }

    /** The same, but it also times each 64 records by the clock, since a wait for the disk takes no processor. */
    @Override
    void play() {
        for (int tick = 0; tick < 9; tick++) { // A tenth of the rate in venue time, so that the default heap fills and forgets.
            send.advance(100_000_000);
            send.tick();
        }
        RecordKind[] kinds = RecordKind.values();
        long startCpu = cpu(), start = System.nanoTime(), last = start;
        int count = 0;
        for (int at = 0; at < end; at += 28 + tape.getInt(at + 24)) {
            ahead.onRecord(tape.getLong(at), tape.getLong(at + 8), kinds[tape.getInt(at + 16)], tape.getInt(at + 20), tape, at + 28, tape.getInt(at + 24));
            if (++count % 64 == 0) {
                core.publish(ChainListener.NOBODY);
                long now = System.nanoTime();
                if (tags > 3_000_000) {
                    longestNanos = Math.max(longestNanos, now - last);
                    if (now - last > 10_000_000) pausesOver10Millis++;
                }
                last = now;
            }
        }
        ahead.flush();
        core.publish(ChainListener.NOBODY);
        cpuNanos += cpu() - startCpu;
        Phase phase = tags > FULL_AT_ORDERS ? full : filling;
        phase.nanos += System.nanoTime() - start;
        phase.records += count;
        orders = tags;
        end = 0;
        pageBytes = core.tagMemory().bytes() / 384 * 256;
        if (filling.nanos + full.nanos > limitNanos) throw new IllegalStateException("stopped at its limit of time");
    }

    static Object field(Object of, String name) throws ReflectiveOperationException {
        for (Class<?> type = of.getClass(); ; type = type.getSuperclass()) {
            Field found = Arrays.stream(type.getDeclaredFields()).filter(each -> each.getName().equals(name)).findAny().orElse(null);
            if (found != null) {
                found.setAccessible(true);
                return found.get(of);
            }
        }
    }

    static MethodHandle call(String name, ValueLayout result, MemoryLayout... parameters) {
        Linker linker = Linker.nativeLinker();
        return linker.downcallHandle(linker.defaultLookup().find(name).orElseThrow(), FunctionDescriptor.of(result, parameters));
    }
}
