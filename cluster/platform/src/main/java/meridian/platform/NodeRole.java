package meridian.platform;

import java.util.Arrays;
import java.util.Locale;
import java.util.Optional;

/** What a node does. One node may have several roles, if they are all a replica's or all a front end's. */
public enum NodeRole {
    SEQUENCER,
    RELAY,

    MATCHING,
    GATEWAY,
    RISK,
    MARKETDATA,
    DROPCOPY,
    SNAPSHOTTER,

    ORDERS(GATEWAY),
    FEEDS(MARKETDATA),
    QUERIES(RISK),
    CLEARING(DROPCOPY),
    HISTORY;

    private final NodeRole behind;

    NodeRole() {
        this(null);
    }

    NodeRole(NodeRole behind) {
        this.behind = behind;
    }

    /** Whether a node of this role runs the core in step with the venue. The history role runs one at its database's pace. */
    public boolean isReplica() {
        return this != SEQUENCER && this != RELAY && this != HISTORY && !isFrontEnd();
    }

    /** Whether a node of this role holds the sockets of the venue's clients. It runs no core. */
    public boolean isFrontEnd() {
        return behind != null;
    }

    /** The role of the replicas from which a front end of this role takes its output. */
    public NodeRole behind() {
        if (behind == null) {
            throw new IllegalStateException(label() + " is not a front end's role");
        }
        return behind;
    }

    /** The role of the front ends that a replica of this role feeds, if it feeds any. */
    public Optional<NodeRole> inFront() {
        return Arrays.stream(values()).filter(role -> role.behind == this).findFirst();
    }

    /** Whether the role has a port of its own, for clients on a front end and for front ends on a replica. */
    public boolean isServed() {
        return isFrontEnd() || inFront().isPresent();
    }

    public boolean canShareANodeWith(NodeRole other) {
        return this == other || isReplica() && other.isReplica() || isFrontEnd() && other.isFrontEnd();
    }

    /** Whether no order can have its outcome unless some node of this role works. */
    public boolean carriesOrders() {
        return switch (this) {
            case SEQUENCER, RELAY, MATCHING, GATEWAY, ORDERS -> true;
            default -> false;
        };
    }

    /** The role's name in cluster files and reports. */
    public String label() {
        return name().toLowerCase(Locale.ROOT);
    }
}
