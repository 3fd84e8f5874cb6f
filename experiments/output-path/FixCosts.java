import java.lang.management.ManagementFactory;
import java.nio.file.Files;
import java.nio.file.Path;
import meridian.protocol.fix.*;
import meridian.protocol.sbe.*;
import org.agrona.ExpandableArrayBuffer;
import org.agrona.concurrent.UnsafeBuffer;

/** Writing and reading FIX alone. Argument: the file CLEARING that OutputPath leaves beside its tape. */
public final class FixCosts {
    public static void main(String[] arguments) throws Exception {
        var fills = new UnsafeBuffer(Files.readAllBytes(Path.of(arguments[0])));
        var header = new MessageHeaderDecoder();
        var fill = new ClearingFillDecoder();
        var copy = new ClearingFillEncoder().wrap(new UnsafeBuffer(new byte[256]), 0);
        var notation = new ExecutionReport.Notation("B17-PERP", 2, 4, 6);
        var writer = new FixWriter(Fix.VENUE, "FIRM-3");
        var reader = new FixReader(message -> ExecutionReport.read(message, copy));
        var wire = new ExpandableArrayBuffer();
        long writing = Long.MAX_VALUE, reading = Long.MAX_VALUE;
        for (int round = 0; round < 200; round++) {
            long start = ManagementFactory.getThreadMXBean().getCurrentThreadCpuTime();
            int end = 0;
            for (int index = 0, at = 0; index < 20_000; index++, at += 8 + fills.getInt(at)) {
                fill.wrapAndApplyHeader(fills, at + 8, header);
                ExecutionReport.write(fill, notation, writer.begin(Fix.EXECUTION_REPORT, 1_000_000 + index, fill.time()));
                wire.putBytes(end, writer.finish(), writer.offset(), writer.length());
                end += writer.length();
            }
            long middle = ManagementFactory.getThreadMXBean().getCurrentThreadCpuTime();
            reader.read(wire, 0, end);
            writing = Math.min(writing, middle - start);
            reading = Math.min(reading, ManagementFactory.getThreadMXBean().getCurrentThreadCpuTime() - middle);
        }
        System.out.printf("writing %d ns, reading %d ns; bytes %08x%n", writing / 20_000, reading / 20_000, java.util.Arrays.hashCode(wire.byteArray()));
    }
}
