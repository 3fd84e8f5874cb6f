package meridian.operator.cluster;

import java.io.PrintWriter;
import java.time.Duration;
import java.util.function.Consumer;
import java.util.function.LongSupplier;

/** Is given the reason for a wait at every look, and tells the operator once the wait is long, and ever more seldom when the reason has changed. */
public final class WaitNotices implements Consumer<String> {
    static final Duration INTERVAL = Duration.ofSeconds(10);

    private final Consumer<String> lines;
    private final LongSupplier nanoClock;
    private long intervalNanos = INTERVAL.toNanos();
    private long toldNanos;
    private String told = "";

    public WaitNotices(PrintWriter out) {
        this(out, System::nanoTime);
    }

    public WaitNotices(Consumer<String> lines) {
        this(lines, System::nanoTime);
    }

    WaitNotices(PrintWriter out, LongSupplier nanoClock) {
        this(
                line -> {
                    out.println(line);
                    out.flush();
                },
                nanoClock);
    }

    private WaitNotices(Consumer<String> lines, LongSupplier nanoClock) {
        this.lines = lines;
        this.nanoClock = nanoClock;
        toldNanos = nanoClock.getAsLong();
    }

    @Override
    public void accept(String awaited) {
        long nowNanos = nanoClock.getAsLong();
        if (nowNanos - toldNanos >= intervalNanos && !awaited.equals(told)) {
            toldNanos = nowNanos;
            intervalNanos *= 2;
            told = awaited;
            lines.accept("Still waiting for " + awaited);
        }
    }
}
