/**
 * Holds passwords that are about to be changed, or just have been, and records how far into the sequence each lets it see.
 * At the port for orders it tries only the latter, since a login with a good password would take the session from its trader.
 */
final class Thief extends Reader {
    private final int port;
    private int session;
    private long leaveAt, askAt;

    Thief(Loop loop, int port, int frontEnd) {
        super(loop, port, Kind.PROBE, frontEnd, Bytes.SECOND);
        this.port = port;
    }

    @Override
    public void onOpen(Wire opened) {
        boolean outdated = port == Kind.ORDERS || loop.random.nextBoolean();
        session = Access.inTurn(outdated ? -1 : 1);
        int generation = Access.generation(session) - (outdated ? 1 : 0);
        if (generation < 0) move(50 * Bytes.MS);
        else opened.login(session, generation, 0);
    }

    @Override
    void whileConnected(long now) {
        wire.beat(now);
        if (port == Kind.QUERIES && now > askAt) {
            wire.send('U', Bytes.message(Bytes.ACCOUNT_QUERY, 20).putLong(now).array());
            askAt = now + 20 * Bytes.MS;
        }
        if (now > leaveAt) move(0);
    }

    @Override
    public void onLost(Wire lost, String why) { move(50 * Bytes.MS); }

    @Override
    public void onPacket(Wire from, int type, byte[] payload) {
        if (type == 'A' && port == Kind.ORDERS) loop.shown(port, session, from, Long.MAX_VALUE);
        if (type == 'A' && port == Kind.FEEDS) from.send('U', Bytes.message(Bytes.SUBSCRIBE, 11).putShort((short) 1).put((byte) Bytes.ORDERS_VIEW).array());
        if (type == 'A') {
            accepted = true;
            leaveAt = Client.now() + 3 * Bytes.SECOND;
        }
        if (type != 'S') return;
        int template = Bytes.template(payload);
        if (template < Bytes.SUBSCRIBE || template == Bytes.SNAPSHOT_START || template == Bytes.ANSWERED) loop.shown(port, session, from, Bytes.i64(payload, 0));
    }
}
