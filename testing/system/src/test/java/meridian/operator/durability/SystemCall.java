package meridian.operator.durability;

import java.nio.charset.StandardCharsets;
import java.nio.file.Path;
import java.util.List;

/**
 * One call, as strace shows it when it begins.
 *
 * @param file what its first argument is a descriptor of, or null if that is not a file
 * @param localPort the same for a TCP socket, or 0
 * @param strings its paths or its buffers
 * @param lastNumber its last argument, if that is a number: an offset or a length
 */
record SystemCall(String name, Path file, int localPort, List<byte[]> strings, long lastNumber) {
    boolean isFsync() {
        return name.equals("fsync") || name.equals("fdatasync");
    }

    Path path(int position) {
        return Path.of(new String(strings.get(position), StandardCharsets.UTF_8));
    }

    interface Listener {
        /** The kernel has yet to begin it. */
        void onEntry(SystemCall call);

        /** It has succeeded, and its thread has yet to hear of that. */
        void onSuccess(SystemCall call, long result);
    }
}
