package meridian.platform;

import java.io.File;
import org.agrona.IoUtil;
import org.agrona.concurrent.UnsafeBuffer;

/** Appends (time, kind, a, b) to a file of the calling thread's own, if the directory exists. */
public final class Trace {
    private static final File DIRECTORY = new File("/dev/shm/stages");
    private static final boolean ON = DIRECTORY.isDirectory();
    private static final int BYTES = 160 << 20;
    private static final ThreadLocal<Trace> OWN = ThreadLocal.withInitial(Trace::new);
    private final UnsafeBuffer file;
    private final long[] last = new long[32];
    private int at;

    private Trace() {
        String[] words = System.getProperty("sun.java.command").split(" ");
        String node = words.length > 2 && words[1].equals("node") ? words[2] : "load";
        String name = node + "." + Thread.currentThread().getName().replace('/', '.') + "." + System.nanoTime();
        file = new UnsafeBuffer(IoUtil.mapNewFile(new File(DIRECTORY, name), BYTES, false));
    }

    /** See variants.py. */
    public static int design() {
        return -1;
    }

    public static void onChange(int kind, long value) {
        if (ON && OWN.get().last[kind] != value) {
            put(kind, value, 0);
        }
    }

    /** Marks the first time that this place is passed after each mark of the other kind. */
    public static void after(int kind, int other) {
        if (ON) {
            onChange(kind, OWN.get().last[other]);
        }
    }

    /** Follows one order in 256. */
    public static void order(int kind, int session, long id, long b) {
        if (((session * 37 + id) & 255) == 0) {
            put(kind, (long) session << 32 | id, b);
        }
    }

    public static void put(int kind, long a, long b) {
        Trace own = ON ? OWN.get() : null;
        if (own != null && own.at + 32 <= BYTES) {
            own.last[kind] = a;
            own.file.putLong(own.at, System.nanoTime());
            own.file.putLong(own.at + 8, kind);
            own.file.putLong(own.at + 16, a);
            own.file.putLong(own.at + 24, b);
            own.at += 32;
        }
    }
}
