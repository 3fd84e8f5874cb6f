package meridian.operator.keys;

import static java.nio.file.StandardOpenOption.CREATE;
import static java.nio.file.StandardOpenOption.WRITE;

import java.io.IOException;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.util.function.Supplier;
import meridian.operator.OperatorException;
import meridian.platform.Keys;

/** Every change of keys reads files and then replaces them, so two at once could undo each other. They take turns. */
final class KeysLock {
    private KeysLock() {}

    /** A lock on a file keeps out only other processes, so this also keeps out other threads. */
    static synchronized <T> T holding(Keys keys, Supplier<T> change) {
        try {
            Files.createDirectories(keys.directory());
            try (FileChannel file = FileChannel.open(keys.directory().resolve(".lock"), CREATE, WRITE)) {
                file.lock();
                return change.get();
            }
        } catch (IOException e) {
            throw new OperatorException("cannot lock " + keys.directory() + ": " + e, e);
        }
    }

    static void during(Keys keys, Runnable change) {
        holding(keys, () -> {
            change.run();
            return null;
        });
    }
}
