import java.nio.channels.FileChannel;
import java.nio.file.*;
import meridian.core.*;
import meridian.protocol.*;
import meridian.protocol.sbe.*;
import org.agrona.*;
import org.agrona.concurrent.UnsafeBuffer;

/** Plays a tape. After each 100,000 records of its fall it lists the offers of 20 books, and looks at 200 sessions as a login does. */
public final class LevelCost {
    public static void main(String[] arguments) throws Exception {
        Core core = new Core(meridian.replica.CoreOutput.toNobody());
        long sequence = 0, levels = 0, levelNanos = 0, logins = 0, loginNanos = 0, sum = 0, longest = 0;
        var random = new java.util.SplittableRandom(1);
        for (Path file : Files.list(Path.of(arguments[0])).sorted().toList()) {
            var bytes = new UnsafeBuffer(IoUtil.mapExistingFile(file.toFile(), FileChannel.MapMode.READ_ONLY, "tape"));
            for (int at = 0; at < bytes.capacity(); at += 16 + bytes.getShort(at + 12)) {
                core.onRecord(++sequence, bytes.getLong(at), RecordKind.values()[bytes.getShort(at + 14)], bytes.getInt(at + 8), bytes, at + 16, bytes.getShort(at + 12));
                if (sequence % 100_000 == 0) {
                    for (int look = 0; look < 20; look++) {
                        long began = System.nanoTime();
                        var found = core.levels(15 + random.nextInt(300), Side.Sell, 8_193);
                        long spent = System.nanoTime() - began;
                        levelNanos += spent;
                        longest = Math.max(longest, spent);
                        levels += found.size();
                        sum = 31 * sum + found.hashCode();
                    }
                    long began = System.nanoTime();
                    for (int look = 0; look < 200; look++, logins++) {
                        int id = 1 + random.nextInt(core.highestSessionId());
                        if (core.session(id) != null) {
                            sum += core.lastNumber(Channel.RESPONSE, id) + core.control().responseHistory(id).firstSent();
                        }
                    }
                    loginNanos += System.nanoTime() - began;
                    if (sequence % 2_000_000 == 0) {
                        System.out.printf("%d: %d levels a book, %d ns a level, longest %d us, %d ns a login, sum %x%n", sequence, levels / 400, levelNanos / Math.max(1, levels), longest / 1000, loginNanos / logins, sum);
                        levels = levelNanos = logins = loginNanos = longest = 0;
                    }
                }
            }
        }
    }
}
