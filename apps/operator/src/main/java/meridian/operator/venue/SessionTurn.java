package meridian.operator.venue;

import java.io.IOException;
import java.nio.channels.FileChannel;
import java.nio.channels.OverlappingFileLockException;
import java.nio.file.StandardOpenOption;
import java.time.Duration;
import java.util.function.Supplier;
import meridian.operator.cluster.Await;
import org.agrona.CloseHelper;

/**
 * Has the commands that share a file of passwords use each session in turn. Two that only asked the venue could both find it free. The
 * turn is a lock on one byte, so it ends with its process.
 */
final class SessionTurn {
    private static final Duration LONGEST_WAIT = Duration.ofSeconds(10);
    private static final Duration REST = Duration.ofMillis(20);

    private SessionTurn() {}

    /** It goes on without a turn if it cannot have one, since a halt must not depend on a writable directory or a frozen command. */
    static <T> T during(Passwords passwords, int sessionId, Supplier<T> use) {
        FileChannel turns = null;
        try {
            try {
                turns = FileChannel.open(passwords.turnsFile(), StandardOpenOption.CREATE, StandardOpenOption.WRITE);
                long startNanos = System.nanoTime();
                while (!tryLock(turns, sessionId) && System.nanoTime() - startNanos < LONGEST_WAIT.toNanos()) {
                    Await.pause(REST);
                }
            } catch (IOException cannotLock) {
                return use.get();
            }
            return use.get();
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
