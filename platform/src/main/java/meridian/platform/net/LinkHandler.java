package meridian.platform.net;

import org.agrona.DirectBuffer;

/** Called from {@link Network#poll}, never from inside a call on the link. */
public interface LinkHandler {
    void onOpen(Link link);

    /** The frame comes without its length prefix and is valid only during the call. */
    void onFrame(Link link, DirectBuffer frame, int offset, int length);

    /**
     * For a handler of thousands of links: this one is about to be read, so bring what its frames need into the cache. It
     * must change nothing, and may come before {@link #onOpen}. The result only keeps the compiler from dropping the loads.
     */
    default long touch(Link link) {
        return 0;
    }

    /** Called exactly once for each link, whoever closed it. */
    void onClose(Link link, String reason);
}
