package meridian.operator.local;

import java.util.ArrayList;
import java.util.List;
import java.util.Locale;
import java.util.stream.Stream;
import meridian.platform.NodeConfig;
import meridian.platform.NodeRole;

/** Each kind of process has a file of JVM options in {@code jvm/}. The launcher chooses among them in the same way. */
public enum JvmKind {
    SEQUENCER,
    RELAY,
    REPLICA,
    FRONTEND,
    HISTORY,
    WEB,
    TOOL;

    public static JvmKind of(NodeConfig node) {
        if (node.isReplica()) {
            return REPLICA;
        }
        if (node.has(NodeRole.HISTORY)) {
            return HISTORY;
        }
        return node.isFrontEnd() ? FRONTEND : node.has(NodeRole.RELAY) ? RELAY : SEQUENCER;
    }

    /** Its heap and collector. A node's are followed by whatever {@code MERIDIAN_JVM_FLAGS} adds. */
    public List<String> flags() {
        if (this == TOOL || this == WEB) {
            return ownOptions();
        }
        List<String> flags = new ArrayList<>(Jvm.options("node"));
        if (this == FRONTEND) {
            flags.addAll(Jvm.options("sockets"));
        }
        flags.addAll(ownOptions());
        String extra = System.getenv().getOrDefault("MERIDIAN_JVM_FLAGS", "");
        Stream.of(extra.split("\\s+")).filter(flag -> !flag.isEmpty()).forEach(flags::add);
        return flags;
    }

    private List<String> ownOptions() {
        return Jvm.options(name().toLowerCase(Locale.ROOT));
    }
}
