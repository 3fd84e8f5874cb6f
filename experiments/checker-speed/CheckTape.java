package meridian.harness.core;

import java.io.IOException;
import java.lang.management.ManagementFactory;
import java.nio.file.Files;
import java.nio.file.Path;
import meridian.harness.workload.Workload;
import meridian.harness.workload.WorkloadFile;
import meridian.reference.check.Checker;
import org.agrona.IoUtil;
import org.agrona.concurrent.UnsafeBuffer;

/** Times the model's thread on a workload's traffic. The arguments are the workload, and a directory in which its tape is kept. */
public final class CheckTape {
    private static final int STEP = 4_000_000;
    private static long lastNanos;

    public static void main(String[] arguments) throws IOException {
        Workload workload = WorkloadFile.parse(Files.readString(Path.of(arguments[0])));
        Path tape = Files.createDirectories(Path.of(arguments[1]));
        if (Tape.files(tape).isEmpty()) {
            Traffic.record(workload, tape);
        }
        lap();
        try (Checker checker = new Checker(tape.resolveSibling("scratch"), false, workload.accounts())) {
            long last = 0;
            for (Path file : Tape.files(tape)) {
                UnsafeBuffer bytes = new UnsafeBuffer(IoUtil.mapExistingFile(file.toFile(), "tape"));
                last = Tape.play(bytes, last, (sequence, time, kind, writer, payload, offset, length) -> {
                    checker.onRecord(sequence, time, kind, writer, payload, offset, length);
                    if (sequence % STEP == 0) {
                        System.out.printf("%,d records: %,d ns each%n", sequence, lap() / STEP);
                    }
                });
            }
        }
    }

    private static long lap() {
        long before = lastNanos;
        lastNanos = ManagementFactory.getThreadMXBean().getCurrentThreadCpuTime();
        return lastNanos - before;
    }
}
