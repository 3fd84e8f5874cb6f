package meridian.replica;

import java.util.Locale;

enum ReplicaState {
    /** Finding and reading a snapshot. */
    LOADING,
    /** Replaying, or waiting for the witnesses to agree. Serves nobody. */
    CATCHING_UP,
    LIVE,
    /** Found to be wrong. Silent until it has rebuilt. */
    FENCED;

    String label() {
        return name().toLowerCase(Locale.ROOT);
    }
}
