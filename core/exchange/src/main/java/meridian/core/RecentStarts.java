package meridian.core;

import java.util.ArrayList;
import java.util.List;
import meridian.core.state.Logins;
import meridian.protocol.DeskAddress;
import org.agrona.collections.Long2LongHashMap;

/**
 * When each start of a front end that holds a login last announced itself. The state has only a node's newest announcement, so whoever
 * looks at it now and then can miss those of one start behind those of another. Starts without a login are left out, since a key
 * alone can make any number of them. This is no part of the state: no rule reads it, and a copy that has been loaded has heard nobody.
 */
public final class RecentStarts {
    private static final long UNKNOWN = -1;
    private static final long NOT_HEARD = 0;

    /** So many may have lost their last login before the sessions are gone through to find them. */
    private static final int SPARE = 1_024;

    /** @param nanos the venue time of its newest announcement, or else of its first login */
    public record Heard(int nodeId, int incarnation, long nanos) {}

    private final Logins logins;

    private Long2LongHashMap heardNanos = new Long2LongHashMap(UNKNOWN);
    private int limit = SPARE;

    RecentStarts(Logins logins) {
        this.logins = logins;
    }

    void onAnnouncement(int nodeId, int incarnation, long nowNanos) {
        if (heardNanos.containsKey(key(nodeId, incarnation))) {
            heardNanos.put(key(nodeId, incarnation), nowNanos);
        }
    }

    void onLogin(int session, long nowNanos) {
        if (logins.exists(session) && heardNanos.get(holderOf(session)) == UNKNOWN) {
            heardNanos.put(holderOf(session), nowNanos);
            if (heardNanos.size() > limit) {
                findHolders();
            }
        }
    }

    void findHolders() {
        Long2LongHashMap holders = new Long2LongHashMap(UNKNOWN);
        logins.forEach(session -> {
            if (logins.isLoggedIn(session)) {
                holders.put(holderOf(session), Math.max(NOT_HEARD, heardNanos.get(holderOf(session))));
            }
        });
        heardNanos = holders;
        limit = holders.size() + SPARE;
    }

    public List<Heard> all() {
        List<Heard> all = new ArrayList<>();
        heardNanos.forEachLong((key, nanos) -> {
            if (nanos != NOT_HEARD) {
                all.add(new Heard((int) (key >>> Integer.SIZE), (int) key, nanos));
            }
        });
        return all;
    }

    private long holderOf(int session) {
        return key(DeskAddress.nodeId(logins.gatewayId(session)), logins.gatewayIncarnation(session));
    }

    private static long key(int nodeId, int incarnation) {
        return (long) nodeId << Integer.SIZE | Integer.toUnsignedLong(incarnation);
    }
}
