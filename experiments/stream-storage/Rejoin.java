import java.nio.file.*;
import java.util.*;
import meridian.core.*;
import meridian.protocol.*;
import meridian.replica.output.RecentOutput;
import meridian.replica.snapshot.SnapshotStore;
import meridian.stream.log.SegmentReader;

/** Times the steps of a replica's return, on files from a real run. Arguments: a snapshot, and a stream directory. */
public class Rejoin {
    public static void main(String[] arguments) {
        for (int round = 0; round < 6; round++) {
            RecentOutput recent = new RecentOutput(round % 2 == 0 ? Set.of() : Set.of(Channel.RESPONSE), 128 << 20);
            long start = System.nanoTime();
            Core core = SnapshotStore.read(Path.of(arguments[0]), recent);
            long loaded = System.nanoTime(), first = core.sequence();
            ReadAhead ahead = core.readingAhead(core);
            SegmentReader.replay(Path.of(arguments[1]), first + 1, Long.MAX_VALUE, (n, time, kind, writer, bytes, at, length) -> {
                ahead.onRecord(n, time, kind, writer, bytes, at, length);
                if (n % 256 == 0) {
                    recent.release(n - 256, OutputHandler.NOBODY);
                }
            });
            ahead.flush();
            System.out.printf("%s: load %d ms, replay %d ns a record%n", round % 2 == 0 ? "no output" : "responses",
                    (loaded - start) / 1_000_000, (System.nanoTime() - loaded) / (core.sequence() - first));
        }
    }
}
