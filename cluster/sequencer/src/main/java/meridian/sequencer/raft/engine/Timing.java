package meridian.sequencer.raft.engine;

/** The engine's intervals, which follow from {@code election_timeout_ms}. Safety depends on none of them. */
record Timing(long timeoutNanos) {
    /** How soon a follower that was still writing is probed again. */
    static final long PROBE_AGAIN_NANOS = 2_000_000;

    static final long URGE_AGAIN_NANOS = 10_000_000;

    /** No entries are kept for a follower that has been silent for this long. */
    static final long AWAY_NANOS = 5_000_000_000L;

    /** A newcomer that is silent for this long is not added. */
    static final long NEWCOMER_NANOS = 10_000_000_000L;

    long heartbeatNanos() {
        return timeoutNanos / 8;
    }

    /** The engine's own timer is a fallback, which keeps out of the way of {@code LeaderWatch}. */
    long shortestTimerNanos() {
        return 2 * timeoutNanos;
    }

    long longestTimerNanos() {
        return 5 * timeoutNanos / 2;
    }

    long handoverNanos() {
        return 5 * timeoutNanos;
    }

    /** A longer gap between two steps was this member's own pause, and is nobody else's silence. */
    long longestStepNanos() {
        return timeoutNanos / 2;
    }
}
