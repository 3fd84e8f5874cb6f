import java.io.*; import java.nio.*; import java.nio.file.*; import java.util.*;
import meridian.protocol.*; import meridian.protocol.sbe.*; import org.agrona.concurrent.UnsafeBuffer;

/** Adds two risk replicas that are behind to a tape. Each repeats every proposal, on lines of its own. Arguments: the tape, and the new tape. */
public final class Thrice {
    private static final int[] RECORDS_BEHIND = {5_000, 100_000};
    private record Late(long due, byte[] record) {}

    public static void main(String[] arguments) throws IOException {
        Path to = Files.createDirectories(Path.of(arguments[1]));
        PriorityQueue<Late> late = new PriorityQueue<>(Comparator.comparingLong(Late::due));
        long count = 0;
        for (Path file : Files.list(Path.of(arguments[0])).sorted().toList()) {
            UnsafeBuffer in = new UnsafeBuffer(Files.readAllBytes(file));
            try (OutputStream out = new BufferedOutputStream(Files.newOutputStream(to.resolve(file.getFileName())), 1 << 20)) {
                for (int at = 0, length; at < in.capacity(); at += length, count++) {
                    length = 16 + in.getShort(at + 12);
                    out.write(in.byteArray(), at, length);
                    boolean proposes = in.getShort(at + 14) == RecordKind.SERVICE.ordinal() && length > 24 && Envelope.templateId(in, at + 16) == LiquidateDecoder.TEMPLATE_ID;
                    for (int replica = 0; proposes && replica < RECORDS_BEHIND.length; replica++) {
                        UnsafeBuffer copy = new UnsafeBuffer(Arrays.copyOfRange(in.byteArray(), at, at + length));
                        int line = 24 + LiquidateDecoder.lineEncodingOffset();
                        if (length >= line + Long.BYTES && copy.getLong(line) != 0) {
                            copy.putLong(line, copy.getLong(line) + ((replica + 1L) << 40));
                        }
                        late.add(new Late(count + RECORDS_BEHIND[replica], copy.byteArray()));
                    }
                    while (!late.isEmpty() && late.peek().due() <= count) {
                        byte[] record = late.poll().record();
                        new UnsafeBuffer(record).putLong(0, in.getLong(at));
                        out.write(record);
                    }
                }
            }
        }
    }
}
