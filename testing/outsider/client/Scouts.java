import java.util.Arrays;
import java.util.List;

/** One trader's connections to other front ends, which ask whether those are doing better, as docs/protocol.md, section 3, advises. */
final class Scouts implements Wire.Owner {
    private static final long MS = Bytes.MS, NO_OUTCOMES = Long.MAX_VALUE, AVAILABLE = -1;

    private final Loop loop;
    private final int session;
    private final List<Client.Address> frontEnds = Client.addresses(Kind.ORDERS);
    private final Wire[] wires = new Wire[frontEnds.size()];
    /** For each front end: the silence from which it is the better place, and when it may be dialled again. */
    private final long[] betterAfter = new long[wires.length], restUntil = new long[wires.length];
    private int sent;
    private long nextAt;

    Scouts(Loop loop, int session) {
        this.loop = loop;
        this.session = session;
    }

    /** Returns the scout to log in on, if there is one. The others are then closed. */
    Wire look(long now, int home, long silence) {
        if (sent < wires.length - 1 && now >= nextAt) {
            sent++;
            nextAt = now + 500 * MS;
        }
        for (int step = 1; step <= sent; step++) {
            int index = (home + step) % wires.length;
            if (wires[index] == null && now >= restUntil[index]) {
                wires[index] = new Wire(loop, this, frontEnds.get(index), session, false);
                betterAfter[index] = NO_OUTCOMES;
            } else if (wires[index] != null && betterAfter[index] < silence) {
                Wire chosen = wires[index];
                wires[index] = null;
                close();
                return chosen;
            }
        }
        return null;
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
        String[] notice = Bytes.text(payload).split(" ");
        int index = frontEnds.indexOf(from.address);
        if (type != '+') return;
        if (notice[0].equals("available")) betterAfter[index] = AVAILABLE;
        else betterAfter[index] = notice[0].equals("unavailable") && !notice[1].equals("0") ? (Long.parseLong(notice[1]) + 350) * MS : NO_OUTCOMES;
    }

    @Override
    public void onLost(Wire lost, String why) {
        int index = frontEnds.indexOf(lost.address);
        wires[index] = null;
        restUntil[index] = Client.now() + loop.random.nextLong(100 * MS, 500 * MS);
    }
}
