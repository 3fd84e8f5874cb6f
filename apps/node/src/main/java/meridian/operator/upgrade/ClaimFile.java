package meridian.operator.upgrade;

import java.io.IOException;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import java.util.List;
import java.util.UUID;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.concurrent.TimeUnit;
import meridian.platform.disk.SharedDisk;

/** The names of some claims, for this node's next process to know. A node is often drained because of its disk, so nobody waits long for it. */
final class ClaimFile {
    private static final long PATIENCE_MILLIS = 1_000;

    private final Path file;
    private final Executor background;
    private CompletableFuture<Boolean> lastWrite = CompletableFuture.completedFuture(true);

    ClaimFile(Path file, Executor background) {
        this.file = file;
        this.background = background;
    }

    /** A file that cannot be read counts as somebody's claim. */
    List<String> read() {
        try {
            return Files.readAllLines(file);
        } catch (NoSuchFileException none) {
            return List.of();
        } catch (IOException unreadable) {
            return Files.exists(file) ? List.of("unknown-" + UUID.randomUUID()) : List.of();
        }
    }

    /** Writes take effect in the order of the calls. The result says whether this one has, in time. */
    synchronized CompletableFuture<Boolean> write(List<String> claimants) {
        lastWrite = lastWrite.handleAsync((earlier, failure) -> replace(claimants), background);
        return lastWrite.copy().completeOnTimeout(false, PATIENCE_MILLIS, TimeUnit.MILLISECONDS);
    }

    private boolean replace(List<String> claimants) {
        try {
            if (!claimants.isEmpty()) {
                SharedDisk.replace(file, (String.join("\n", claimants) + "\n").getBytes(StandardCharsets.UTF_8));
            } else if (Files.deleteIfExists(file)) {
                SharedDisk.forceDirectory(file.getParent());
            }
            return true;
        } catch (IOException fullOrReadOnly) {
            return false;
        }
    }
}
