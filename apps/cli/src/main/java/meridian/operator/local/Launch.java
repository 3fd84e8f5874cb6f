package meridian.operator.local;

import java.util.List;
import java.util.stream.Stream;

/**
 * How a local process is started.
 *
 * @param jvmFlags for a node, these come after those of its role
 * @param detached whether it outlives the process that starts it
 */
public record Launch(Distribution distribution, List<String> jvmFlags, boolean faultInjection, boolean detached) {
    /** For benchmarks and tests: faults can be injected, and the node ends when this process does, however it ends. */
    public static Launch supervised() {
        return new Launch(Distribution.current(), List.of(), true, false);
    }

    public Launch with(Distribution other) {
        return new Launch(other, jvmFlags, faultInjection, detached);
    }

    /** A later flag overrides an earlier one. */
    public Launch withFlags(String... more) {
        List<String> flags = Stream.concat(jvmFlags.stream(), Stream.of(more)).toList();
        return new Launch(distribution, flags, faultInjection, detached);
    }
}
