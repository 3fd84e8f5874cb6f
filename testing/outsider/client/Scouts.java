import java.util.Arrays;
import java.util.List;

/** One trader's connections to other front ends, which ask whether those are doing better, as docs/protocol.md, section 3, advises. */
final class Scouts implements Wire.Owner {
    private static final long MS = Bytes.MS, NO_OUTCOMES = Long.MAX_VALUE, AVAILABLE = -1;

    private final Loop loop;
    private final int session;
    private final List<Client.Address> frontEnds = Client.addresses(Kind.ORDERS);
    private final Wire[] wires = new Wire[frontEnds.size()];
    /** For each front end: how long its outcomes take, and when it may be dialled again. */
    private final long[] delays = new long[wires.length], restUntil = new long[wires.length];
    private int sent;
    private long nextAt;

    Scouts(Loop loop, int session) {
        this.loop = loop;
        this.session = session;
    }

    /** Returns the scout to log in on, if there is one. The others are then closed. The own front end's delay is 0 unless it has asked for scouts. */
    Wire look(long now, int home, long silence, long ownDelay) {
        if (sent < wires.length - 1 && now >= nextAt) {
            sent++;
            nextAt = now + 500 * MS;
        }
        for (int step = 1; step <= sent; step++) {
            int index = (home + step) % wires.length;
            if (wires[index] == null && now >= restUntil[index]) {
                wires[index] = new Wire(loop, this, frontEnds.get(index), session, false);
                delays[index] = NO_OUTCOMES;
            }
        }
        return best(silence, ownDelay);
    }

    /** As look, but it sends no more scouts. */
    Wire best(long silence, long ownDelay) {
        for (int index = 0; index < wires.length; index++) {
            if (wires[index] != null && isBetter(delays[index], silence, ownDelay)) {
                Wire chosen = wires[index];
                wires[index] = null;
                close();
                return chosen;
            }
        }
        return null;
    }

    private static boolean isBetter(long delay, long silence, long ownDelay) {
        return delay == AVAILABLE || delay != NO_OUTCOMES && (silence > delay + 350 * MS || ownDelay > 2 * delay);
    }

    static long delayIn(String notice) {
        long millis = Long.parseLong(notice.split(" ")[1]);
        return millis == 0 ? NO_OUTCOMES : millis * MS;
    }

    void close() {
        if (sent == 0) return;
        for (Wire wire : wires) {
            if (wire != null && !wire.open) loop.note(Kind.ORDERS, session, "abandoned " + wire.address.name());
            if (wire != null) wire.close();
        }
        Arrays.fill(wires, null);
        Arrays.fill(restUntil, 0);
        nextAt = sent = 0;
    }

    @Override
    public void onOpen(Wire opened) { opened.send('R', Bytes.NOTHING); }

    @Override
    public void onPacket(Wire from, int type, byte[] payload) {
        String notice = Bytes.text(payload);
        int index = frontEnds.indexOf(from.address);
        if (type == '+') delays[index] = notice.startsWith("available") ? AVAILABLE : notice.startsWith("unavailable") ? delayIn(notice) : NO_OUTCOMES;
    }

    @Override
    public void onLost(Wire lost, String why) {
        int index = frontEnds.indexOf(lost.address);
        wires[index] = null;
        restUntil[index] = Client.now() + loop.random.nextLong(100 * MS, 500 * MS);
    }
}
