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

    /** Whether a node of this role has a port for clients of the venue. */
    public boolean servesClients() {
        return this == GATEWAY || this == RISK || this == MARKETDATA || this == DROPCOPY;
    }

    /** The role's name in cluster files and reports. */
    public String label() {
        return name().toLowerCase(Locale.ROOT);
    }
}
