package meridian.replica.archive;

import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Arrays;
import meridian.core.Core;
import meridian.protocol.Channel;
import meridian.protocol.RecordKind;
import org.agrona.ExpandableArrayBuffer;
import org.agrona.concurrent.UnsafeBuffer;

/** The archive's packing against LZ4, on a tape's output in the order in which it is made. Argument: the tape. */
public final class LivePacking {
    private static final ExpandableArrayBuffer[] OUTPUT = {new ExpandableArrayBuffer(), new ExpandableArrayBuffer(), new ExpandableArrayBuffer()};
    private static final int[] ENDS = new int[3];
    private static boolean measured;
    private static long records;

    public static void main(String[] arguments) throws Exception {
        Core core = new Core((channel, key, number, message, offset, length) -> {
            if (measured) {
                ExpandableArrayBuffer to = OUTPUT[channel.ordinal()];
                int at = ENDS[channel.ordinal()];
                to.putBytes(at + 16, message, offset, length);
                to.putInt(at, length);
                to.putInt(at + 4, key);
                to.putLong(at + 8, number);
                ENDS[channel.ordinal()] = at + 16 + length;
            }
        });
        for (Path file : Files.list(Path.of(arguments[0])).sorted().toList()) {
            measured = file.toString().endsWith(".measured");
            UnsafeBuffer bytes = new UnsafeBuffer(Files.readAllBytes(file));
            for (int at = 0; at < bytes.capacity(); at += 16 + bytes.getShort(at + 12)) {
                RecordKind kind = RecordKind.values()[bytes.getShort(at + 14)];
                core.onRecord(core.sequence() + 1, bytes.getLong(at), kind, bytes.getInt(at + 8), bytes, at + 16, bytes.getShort(at + 12));
                records += measured ? 1 : 0;
            }
        }
        for (int round = 0; round < 3; round++) {
            for (Channel channel : Channel.values()) {
                compare(channel, channel == Channel.RESPONSE ? 8 << 10 : 64 << 10);
            }
        }
    }

    private static void compare(Channel channel, int batchBytes) {
        UnsafeBuffer all = new UnsafeBuffer(OUTPUT[channel.ordinal()].byteArray());
        byte[] packed = new byte[1 << 18], plain = new byte[1 << 18];
        long[] words = new long[64];
        PageEncoder encoder = new PageEncoder(packed);
        PageDecoder decoder = new PageDecoder();
        long[] sums = new long[7];
        for (int from = 0, to; from + 2 * batchBytes < ENDS[channel.ordinal()]; from = to) {
            for (to = from; to - from < batchBytes; to += 16 + all.getInt(to)) {
                sums[0]++;
            }
            long t0 = System.nanoTime();
            encoder.beginPageAt(0);
            for (int at = from, length; at < to; at += 16 + length) {
                length = all.getInt(at);
                int count = 0;
                for (; 8 * count < length - 8; count++) {
                    words[count] = all.getLong(at + 16 + 8 * count);
                }
                words[count] = MessageSum.lastWord(all, at + 16, length);
                encoder.add(all.getInt(at + 4), all.getLong(at + 8), words, 0, length);
            }
            long t1 = System.nanoTime();
            decoder.decode(packed, encoder.position());
            long t2 = System.nanoTime();
            int size = Chunk.LZ4.fastCompressor().compress(all.byteArray(), from, to - from, packed, 0);
            long t3 = System.nanoTime();
            Chunk.LZ4.safeDecompressor().decompress(packed, 0, size, plain, 0);
            long[] figures = {0, encoder.position(), t1 - t0, t2 - t1, size, t3 - t2, System.nanoTime() - t3};
            Arrays.setAll(sums, index -> sums[index] + figures[index]);
        }
        System.out.printf("%s: %.2f messages a record, of %d bytes. Packed %d bytes, %d + %d ns. LZ4 %d bytes, %d + %d ns%n", channel, sums[0] / (double) records,
                ENDS[channel.ordinal()] / sums[0], sums[1] / sums[0], sums[2] / sums[0], sums[3] / sums[0], sums[4] / sums[0], sums[5] / sums[0], sums[6] / sums[0]);
    }
}
