package meridian.operator.venue;

import java.io.IOException;
import java.nio.channels.FileChannel;
import java.nio.channels.OverlappingFileLockException;
import java.nio.file.Files;
import java.nio.file.StandardOpenOption;
import java.nio.file.attribute.BasicFileAttributes;
import java.time.Duration;
import java.util.function.Supplier;
import meridian.operator.cluster.Await;
import meridian.operator.cluster.Cluster;
import org.agrona.CloseHelper;

/**
 * Has the commands that share a file of passwords use each session in turn. Two that only asked the venue could both find it free. The
 * turn is a lock on one byte, so it ends with its process.
 */
final class SessionTurn {
    static final Duration LONGEST_WAIT = Duration.ofSeconds(10);
    private static final Duration REST = Duration.ofMillis(20);

    private SessionTurn() {}

    /** It goes on without a turn if it cannot have one, since a halt must not depend on a writable directory or a frozen command. */
    static <T> T during(Cluster cluster, Passwords passwords, int sessionId, Supplier<T> use) {
        FileChannel turns = null;
        try {
            long startNanos = System.nanoTime();
            BasicFileAttributes lockFile;
            try {
                turns = FileChannel.open(passwords.turnsFile(), StandardOpenOption.CREATE, StandardOpenOption.WRITE);
                lockFile = Files.readAttributes(passwords.turnsFile(), BasicFileAttributes.class);
                while (!tryLock(turns, sessionId) && System.nanoTime() - startNanos < LONGEST_WAIT.toNanos()) {
                    Await.pause(REST);
                }
            } catch (IOException cannotLock) {
                return use.get();
            }
            // The lock shows that any earlier turn of this machine is over, so the file serves as the machine's name.
            try (var turn =
                    new TurnsAcrossMachines(cluster, sessionId, lockFile.fileKey() + " " + lockFile.creationTime())) {
                while (!turn.tryTake() && System.nanoTime() - startNanos < LONGEST_WAIT.toNanos()) {
                    Await.pause(REST);
                }
                return use.get();
            }
        } finally {
            CloseHelper.quietClose(turns);
        }
    }

    private static boolean tryLock(FileChannel turns, int sessionId) throws IOException {
        try {
            return turns.tryLock(Integer.toUnsignedLong(sessionId), 1, false) != null;
        } catch (OverlappingFileLockException inThisProcess) {
            return false;
        }
    }
}
