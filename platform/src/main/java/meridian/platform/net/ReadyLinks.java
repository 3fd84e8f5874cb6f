package meridian.platform.net;

import java.util.ArrayList;
import java.util.List;

/**
 * The sockets that one look has found ready. Among thousands of links each is cold, and served straight away it would
 * wait for its objects one after another. A short loop that touches several first lets those waits overlap (journal/068).
 */
final class ReadyLinks {
    /** Few enough to be still cached when their turn comes. */
    private static final int TOUCHED_AT_ONCE = 32;

    private final List<SocketLink> links = new ArrayList<>();
    /** Keeps the compiler from dropping loads that only fill the cache. */
    private long touched;

    void add(SocketLink link) {
        links.add(link);
    }

    void serve() {
        for (int from = 0; from < links.size(); from += TOUCHED_AT_ONCE) {
            int to = Math.min(links.size(), from + TOUCHED_AT_ONCE);
            for (int index = from; index < to; index++) {
                touched += links.get(index).touchWithHandler();
            }
            for (int index = from; index < to; index++) {
                links.get(index).serve();
            }
        }
        links.clear();
    }
}
