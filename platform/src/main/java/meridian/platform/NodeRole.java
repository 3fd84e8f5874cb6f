package meridian.platform;

import java.util.Locale;

public enum NodeRole {
    SEQUENCER,
    RELAY,
    MATCHING,
    GATEWAY,
    RISK,
    MARKETDATA,
    DROPCOPY,
    SNAPSHOTTER;

    /** Whether a node of this role runs the core. */
    public boolean isReplica() {
        return this != SEQUENCER && this != RELAY;
    }

    /** The role's name in cluster files and reports. */
    public String label() {
        return name().toLowerCase(Locale.ROOT);
    }
}
