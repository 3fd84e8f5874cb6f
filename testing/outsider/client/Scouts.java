import java.util.Arrays;
import java.util.List;

/**
 * One trader's connections to other front ends, which ask whether those are doing better, as docs/protocol.md, section 3, advises.
 * Under TLS one of them, the standby, is kept between searches.
 */
final class Scouts implements Wire.Owner {
    private static final long MS = Bytes.MS, SECOND = Bytes.SECOND, NO_OUTCOMES = Long.MAX_VALUE, AVAILABLE = -1;
    private static final int NONE = -1;

    private final Loop loop;
    private final int session;
    private final boolean keepsAStandby;
    private final List<Client.Address> frontEnds = Client.addresses(Kind.ORDERS);
    private final Wire[] wires = new Wire[frontEnds.size()];
    /** For each front end: how long its outcomes take, and when it may be dialled again. */
    private final long[] delays = new long[wires.length], restUntil = new long[wires.length];
    private final boolean[] answered = new boolean[wires.length];
    private int sent, standby = NONE;
    private long searchBegan, nextAt, standbyAt, longestRest = 20 * SECOND;
    private boolean crowdedOut;

    Scouts(Loop loop, int session) {
        this.loop = loop;
        this.session = session;
        keepsAStandby = Client.tls != null && Client.market.number("standbys") > 0 && wires.length > 1 && !Client.market.sleeps(session);
    }

    /** Returns the scout to log in on, if there is one. The others are then closed. The own front end's delay is 0 unless it has asked for scouts. */
    Wire look(long now, int home, long silence, long ownDelay) {
        if (sent == 0) begin(now);
        if (sent < wires.length - 1 && now >= nextAt) {
            sent++;
            nextAt = now + 500 * MS;
        }
        int left = sent - (standby == NONE ? 0 : 1);
        for (int step = 1; step < wires.length && left > 0; step++) {
            int index = (home + step) % wires.length;
            if (index == standby) continue;
            left--;
            if (wires[index] == null && now >= restUntil[index]) open(index);
        }
        return best(silence, ownDelay);
    }

    private void begin(long now) {
        searchBegan = now;
        if (standby == NONE) return;
        delays[standby] = NO_OUTCOMES;
        answered[standby] = false;
        if (wires[standby].open) wires[standby].send('R', Bytes.NOTHING);
    }

    private void open(int index) {
        wires[index] = new Wire(loop, this, frontEnds.get(index), session, false);
        delays[index] = NO_OUTCOMES;
        answered[index] = false;
    }

    /** As look, but it sends no more scouts. */
    Wire best(long silence, long ownDelay) {
        for (int index = 0; index < wires.length && sent > 0; index++) if (wires[index] != null && isBetter(delays[index], silence, ownDelay)) return take(index);
        return null;
    }

    /** For a trader whose connection has ended. It is null if there is none. */
    Wire takeStandby() { return standby != NONE && wires[standby].open ? take(standby) : null; }

    private Wire take(int index) {
        Wire chosen = wires[index];
        forget(index);
        close();
        return chosen;
    }

    private void forget(int index) {
        wires[index] = null;
        if (index != standby) return;
        standby = NONE;
        standbyAt = Client.now() + loop.random.nextLong(2 * SECOND, longestRest);
    }

    /** Opens the standby when that is due, and keeps every scout alive. */
    void tend(long now, int home, boolean loggedIn) {
        if (!keepsAStandby) return;
        if (loggedIn && standbyAt == 0) standbyAt = now + loop.random.nextLong(2 * SECOND, 9 * SECOND);
        if (standby != NONE && (loggedIn && standby == home % wires.length || wires[standby].silence(now) > 15 * SECOND)) {
            wires[standby].close();
            forget(standby);
        }
        if (loggedIn && sent == 0 && standby == NONE && now >= standbyAt) open(standby = (home + 1 + loop.random.nextInt(wires.length - 1)) % wires.length);
        for (Wire wire : wires) if (wire != null && wire.open && now - wire.sent > 5 * SECOND) wire.send('R', Bytes.NOTHING);
    }

    private static boolean isBetter(long delay, long silence, long ownDelay) {
        return delay == AVAILABLE || delay != NO_OUTCOMES && (silence > delay + 350 * MS || ownDelay > 2 * delay);
    }

    static long delayIn(String notice) {
        long millis = Long.parseLong(notice.split(" ")[1]);
        return millis == 0 ? NO_OUTCOMES : millis * MS;
    }

    /** Ends a search. The best scout that is left becomes the standby. */
    void close() {
        if (sent == 0) return;
        for (int index = 0; index < wires.length && keepsAStandby; index++)
            if (wires[index] != null && (standby == NONE || delays[index] < delays[standby])) standby = index;
        for (int index = 0; index < wires.length; index++) {
            if (wires[index] == null || index == standby) continue;
            if (!wires[index].open) loop.note(Kind.ORDERS, session, "abandoned " + wires[index].address.name());
            wires[index].close();
            wires[index] = null;
        }
        Arrays.fill(restUntil, 0);
        nextAt = sent = 0;
    }

    @Override
    public void onOpen(Wire opened) { opened.send('R', Bytes.NOTHING); }

    @Override
    public void onPacket(Wire from, int type, byte[] payload) {
        if (type != '+') return;
        String notice = Bytes.text(payload);
        int index = frontEnds.indexOf(from.address);
        crowdedOut = notice.startsWith("try_again");
        boolean answer = notice.startsWith("available") || notice.startsWith("unavailable");
        delays[index] = !answer ? NO_OUTCOMES : notice.startsWith("available") ? AVAILABLE : delayIn(notice);
        // A better answer ends the search, so this rest follows only one that is not.
        if (answer && keepsAStandby && sent > 0 && !answered[index]) nextAt = Client.now() + loop.random.nextLong(sent * 10 * SECOND);
        answered[index] |= answer;
    }

    @Override
    public void onLost(Wire lost, String why) {
        int index = frontEnds.indexOf(lost.address);
        long now = Client.now(), looking = crowdedOut && sent > 0 ? Math.min(now - searchBegan, 10 * SECOND) : 0;
        if (crowdedOut && index == standby) longestRest = Math.min(2 * longestRest, 3600 * SECOND);
        forget(index);
        restUntil[index] = now + loop.random.nextLong(100 * MS, 500 * MS + looking);
        crowdedOut = false;
    }
}
