package meridian.replica.archive;

import meridian.replica.peer.OutputKind;
import java.lang.management.ManagementFactory;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import meridian.core.Core;
import meridian.protocol.Channel;
import meridian.protocol.RecordKind;
import meridian.protocol.fix.ExecutionReport;
import meridian.protocol.fix.Fix;
import meridian.protocol.fix.FixReader;
import meridian.protocol.fix.FixWriter;
import meridian.protocol.sbe.ClearingFillDecoder;
import meridian.protocol.sbe.ClearingFillEncoder;
import meridian.protocol.sbe.MessageHeaderDecoder;
import meridian.replica.lineage.Stamp;
import org.agrona.ExpandableArrayBuffer;
import org.agrona.concurrent.UnsafeBuffer;

/** The processor time that a tape's output costs the archive and FIX. Arguments: the tape, and a scratch file on a real disk. */
public final class OutputCosts {
    private static final int FILLS = 20_000;

    private record Output(long stream, long number, UnsafeBuffer message) {}

    private static final List<Output> outputs = new ArrayList<>();
    private static boolean measured;
    private static long records;

    public static void main(String[] arguments) throws Exception {
        play(Path.of(arguments[0]));
        archive(Path.of(arguments[1]));
        fix();
    }

    private static void play(Path tape) throws Exception {
        Core core = new Core((channel, key, number, message, offset, length) -> {
            if (measured) {
                UnsafeBuffer copy = new UnsafeBuffer(new byte[length]);
                copy.putBytes(0, message, offset, length);
                outputs.add(new Output(StreamId.of(channel, key), number, copy));
            }
        });
        for (Path file : Files.list(tape).sorted().toList()) {
            measured = file.toString().endsWith(".measured");
            UnsafeBuffer bytes = new UnsafeBuffer(Files.readAllBytes(file));
            for (int at = 0; at < bytes.capacity(); at += 16 + bytes.getShort(at + 12)) {
                RecordKind kind = RecordKind.values()[bytes.getShort(at + 14)];
                core.onRecord(core.sequence() + 1, bytes.getLong(at), kind, bytes.getInt(at + 8), bytes, at + 16, bytes.getShort(at + 12));
                records += measured ? 1 : 0;
            }
        }
    }

    private static void archive(Path file) throws Exception {
        ChunkWriter writer = new ChunkWriter();
        OutputBatch[] batches = {new OutputBatch(), new OutputBatch()};
        for (int round = 0; round < 6; round++) {
            long cpu = 0, wall = 0, raw = 0, stored = 0, all = 0;
            for (Output output : outputs) {
                OutputBatch batch = batches[StreamId.kindOf(output.stream).ordinal()];
                all -= batch.bytes();
                batch.add(output.stream, output.number, output.message, 0, output.message.capacity());
                all += batch.bytes();
                if (batch.bytes() >= 32 << 20) {
                    raw += batch.bytes();
                    cpu -= cpuNanos();
                    wall -= System.nanoTime();
                    stored += writer.write(batch == batches[OutputKind.PRIVATE.ordinal()] ? file : file.resolveSibling("feeds"), Stamp.EMPTY, batch);
                    cpu += cpuNanos();
                    wall += System.nanoTime();
                }
            }
            double written = (double) records * raw / all;
            System.out.printf("archive, for a record: %.0f ns of processor, %.0f ns in all, %d bytes stored as %.0f%n", cpu / written, wall / written, all / records, stored / written);
        }
        read(file);
        Files.delete(file);
    }

    private static void read(Path file) throws Exception {
        ChunkReader reader = new ChunkReader();
        for (int round = 0; round < 3; round++) {
            long start = cpuNanos();
            for (int key = 1; key <= 20_000; key++) {
                reader.visit(file, StreamId.of(Channel.RESPONSE, 3 * key), 0, (number, bytes, offset, length) -> false);
            }
            long middle = cpuNanos();
            reader.verify(file);
            System.out.printf("reading one session: %d ns; verifying the chunk: %d ms%n", (middle - start) / 20_000, (cpuNanos() - middle) / 1_000_000);
        }
    }

    private static void fix() {
        var header = new MessageHeaderDecoder();
        var fill = new ClearingFillDecoder();
        var copy = new ClearingFillEncoder().wrap(new UnsafeBuffer(new byte[256]), 0);
        var notation = new ExecutionReport.Notation("B17-PERP", 2, 4, 6);
        var fills = new UnsafeBuffer(new byte[FILLS * 256]);
        int count = 0;
        for (Output output : outputs) {
            if (count < FILLS && header.wrap(output.message, 0).templateId() == ClearingFillDecoder.TEMPLATE_ID) {
                fills.putBytes(256 * count++, output.message.byteArray());
            }
        }
        var writer = new FixWriter(Fix.VENUE, "FIRM-3");
        var reader = new FixReader(message -> ExecutionReport.read(message, copy));
        var wire = new ExpandableArrayBuffer();
        long writing = Long.MAX_VALUE, reading = Long.MAX_VALUE;
        int end = 0;
        for (int round = 0; round < 200; round++) {
            long start = cpuNanos();
            end = 0;
            for (int index = 0; index < count; index++) {
                fill.wrapAndApplyHeader(fills, 256 * index, header);
                ExecutionReport.write(fill, notation, writer.begin(Fix.EXECUTION_REPORT, 1_000_000 + index, fill.time()));
                wire.putBytes(end, writer.finish(), writer.offset(), writer.length());
                end += writer.length();
            }
            long middle = cpuNanos();
            reader.read(wire, 0, end);
            writing = Math.min(writing, middle - start);
            reading = Math.min(reading, cpuNanos() - middle);
        }
        System.out.printf("FIX, for a fill of %d bytes, in the best of 200 rounds: writing %d ns, reading %d ns%n", end / count, writing / count, reading / count);
    }

    private static long cpuNanos() {
        return ManagementFactory.getThreadMXBean().getCurrentThreadCpuTime();
    }
}
