package meridian.harness.watch;

import java.io.BufferedReader;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;

/** Processor time that the host of this virtual machine has withheld from it, over all processors. */
public final class HostSteal {
    private static final int STEAL_COLUMN = 8;
    private static final long MILLIS_PER_TICK = 10;

    private HostSteal() {}

    /** Since the machine started; 0 where the system does not say. */
    public static long millis() {
        try (BufferedReader stat = Files.newBufferedReader(Path.of("/proc/stat"))) {
            return Long.parseLong(stat.readLine().split(" +")[STEAL_COLUMN]) * MILLIS_PER_TICK;
        } catch (IOException notLinux) {
            return 0;
        }
    }
}
