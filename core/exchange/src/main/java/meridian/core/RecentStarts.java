package meridian.core;

import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.TreeMap;
import meridian.core.state.Logins;
import meridian.protocol.DeskAddress;

/**
 * When each start of a front end that holds a login last announced itself. The state has only a node's newest announcement, so whoever
 * looks at it now and then can miss those of one start behind those of another. Starts without a login are left out, since a key
 * alone can make any number of them. This is no part of the state: no rule reads it, and a copy that has been loaded has heard nobody.
 */
public final class RecentStarts {
    private static final long NOT_HEARD = 0;
    private static final Comparator<Start> BY_KEY = Comparator.comparingLong(start -> start.key);

    /** So many may have lost their last login before the sessions are gone through to find them. */
    private static final int SPARE = 1_024;

    /** @param nanos the venue time of its newest announcement, or else of its first login */
    public record Heard(int nodeId, int incarnation, long nanos) {}

    /** The leader ticks every 100 ms, so a longer gap between records means that nobody could be heard for a while. */
    private static final long OUTAGE_NANOS = 600_000_000;

    private static final int OUTAGES_KEPT = 16;

    /**
     * @param lengthNanos {@code Long.MAX_VALUE} for the time before this copy was loaded
     * @param heardBefore as things stood when it began
     */
    public record Outage(long lengthNanos, long endNanos, List<Heard> heardBefore) {}

    private static final class Start {
        long key;
        long heardNanos = NOT_HEARD;
    }

    private final Logins logins;
    /** So that finding one allocates nothing. */
    private final Start sought = new Start();

    private List<Outage> outages = List.of();
    private TreeMap<Start, Start> starts = new TreeMap<>(BY_KEY);
    private int limit = SPARE;

    RecentStarts(Logins logins) {
        this.logins = logins;
    }

    void onTimePassed(long gapNanos, long nowNanos) {
        if (gapNanos > OUTAGE_NANOS) {
            List<Outage> kept =
                    new ArrayList<>(outages.subList(outages.size() == OUTAGES_KEPT ? 1 : 0, outages.size()));
            kept.add(new Outage(gapNanos, nowNanos, all()));
            outages = List.copyOf(kept);
        }
    }

    /** The last few, oldest first. Whoever looks now and then cannot tell them from records that have reached it late. */
    public List<Outage> outages() {
        return outages;
    }

    void onAnnouncement(int nodeId, int incarnation, long nowNanos) {
        Start start = find(key(nodeId, incarnation));
        if (start != null) {
            start.heardNanos = nowNanos;
        }
    }

    void onLogin(int session, long nowNanos) {
        if (logins.exists(session) && find(holderOf(session)) == null) {
            Start start = unheard(holderOf(session));
            start.heardNanos = nowNanos;
            starts.put(start, start);
            if (starts.size() > limit) {
                findHolders();
            }
        }
    }

    void findHolders() {
        TreeMap<Start, Start> holders = new TreeMap<>(BY_KEY);
        logins.forEach(session -> {
            if (logins.isLoggedIn(session)) {
                Start known = find(holderOf(session));
                Start start = known == null ? unheard(holderOf(session)) : known;
                holders.put(start, start);
            }
        });
        starts = holders;
        limit = holders.size() + SPARE;
    }

    public List<Heard> all() {
        List<Heard> all = new ArrayList<>();
        for (Start start : starts.values()) {
            if (start.heardNanos != NOT_HEARD) {
                all.add(new Heard((int) (start.key >>> Integer.SIZE), (int) start.key, start.heardNanos));
            }
        }
        return all;
    }

    private Start find(long key) {
        sought.key = key;
        return starts.get(sought);
    }

    private static Start unheard(long key) {
        Start start = new Start();
        start.key = key;
        return start;
    }

    private long holderOf(int session) {
        return key(DeskAddress.nodeId(logins.gatewayId(session)), logins.gatewayIncarnation(session));
    }

    private static long key(int nodeId, int incarnation) {
        return (long) nodeId << Integer.SIZE | Integer.toUnsignedLong(incarnation);
    }
}
