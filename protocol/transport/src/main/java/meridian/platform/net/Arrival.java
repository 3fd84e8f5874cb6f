package meridian.platform.net;

/** What an accepted link tells the port that counts it. The limits themselves are the server's business. */
interface Arrival {
    /** Has a step of the caller's TLS handshake done on another thread, in its turn. Returns what withdraws it, if it has not begun. */
    Runnable submit(Runnable handshakeStep);

    void onAnswered();

    /** The link waits for its handshake no longer: it has made it, or has ended. */
    void leave();

    /** Counts a link that has finished its handshake, unless the port has too many. */
    boolean tryOpenLink();

    void onLinkClosed();
}
