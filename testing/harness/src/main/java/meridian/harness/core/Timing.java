package meridian.harness.core;

import com.fasterxml.jackson.databind.ObjectMapper;
import com.sun.management.OperatingSystemMXBean;
import java.io.File;
import java.io.IOException;
import java.lang.management.ManagementFactory;
import java.nio.file.Path;
import meridian.core.Core;
import meridian.protocol.Channel;
import meridian.protocol.Envelope;
import meridian.protocol.sbe.BookTradeDecoder;
import org.agrona.DirectBuffer;

/** The process that applies a tape once, and times its measured files. Arguments: the tape, the threads, the result's file. */
public final class Timing {
    private static final OperatingSystemMXBean SYSTEM =
            (OperatingSystemMXBean) ManagementFactory.getOperatingSystemMXBean();

    /** The processor time is the whole process's, so it counts the collector and the compiler. */
    record Result(long nanos, long cpuNanos, long fills, long chain) {}

    private final Core core = new Core(this::onOutput);
    private boolean measured;
    private long nanos;
    private long cpuNanos;
    private long fills;

    private Timing() {}

    public static void main(String[] arguments) throws IOException {
        Result result = new Timing().apply(Path.of(arguments[0]), Integer.parseInt(arguments[1]));
        new ObjectMapper().writeValue(new File(arguments[2]), result);
    }

    private Result apply(Path tape, int threads) throws IOException {
        Feeding feeding = Feeding.of(core, threads);
        Tape.forEachFile(tape, (bytes, isMeasured) -> {
            measured = isMeasured;
            long cpuBefore = SYSTEM.getProcessCpuTime();
            long before = System.nanoTime();
            Tape.play(bytes, core.sequence(), feeding.records());
            feeding.finish().run();
            if (measured) {
                nanos += System.nanoTime() - before;
                cpuNanos += SYSTEM.getProcessCpuTime() - cpuBefore;
            }
        });
        return new Result(nanos, cpuNanos, fills, core.chain());
    }

    private void onOutput(Channel channel, int key, long number, DirectBuffer message, int offset, int length) {
        if (measured
                && channel == Channel.FEED
                && Envelope.templateId(message, offset) == BookTradeDecoder.TEMPLATE_ID) {
            fills++;
        }
    }
}
