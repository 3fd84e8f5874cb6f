package meridian.protocol.soup;

import static java.util.concurrent.TimeUnit.MILLISECONDS;

/** What gateways and their clients agree on beyond SoupBinTCP itself. See docs/protocol.md. */
public final class OrderEntry {
    /** A SoupBinTCP session is a timeline. This name, like a blank, stands for whichever the venue is in. */
    public static final String SESSION_NAME = "MERIDIAN";

    /** An order's deadline is this long after it is first sent, which leaves its outcome time to arrive within 2 s. */
    public static final long ORDER_LIFETIME_NANOS = MILLISECONDS.toNanos(1_500);

    /** A gateway that owes a client an answer sends it a heartbeat after this long, instead of after a second. */
    public static final long WAITING_HEARTBEAT_NANOS = MILLISECONDS.toNanos(250);

    /** So a client that is owed an answer and hears nothing for this long should go to another gateway. */
    public static final long PATIENCE_NANOS = MILLISECONDS.toNanos(700);

    /** A scout or a session is kept while it sends heartbeats, and this often is enough. */
    public static final long SPARSE_HEARTBEAT_NANOS = MILLISECONDS.toNanos(5_000);

    /** A client sends no order while its oldest request without an outcome is older than this. A failover is over in less. */
    public static final long WINDOW_NANOS = MILLISECONDS.toNanos(1_250);

    /** Whatever its window says, a session may have so many reduce-only orders without an outcome. See {@link Closes}. */
    public static final int CLOSES_IN_WINDOW = 16;

    /** The text of {@code unavailable} from a gateway that is slow, but better than one whose client has run out of patience. */
    public static final String AWAKE = "awake";

    private OrderEntry() {}

    public static boolean saysAwake(Notice toScout) {
        return toScout.text().equals(AWAKE);
    }
}
