/** Keeps fetching ranges of a firm's reports, under the session of an engine that is logged on and must not notice. */
final class Fetcher extends Engine {
    private long highest, due, last, askedAt, askAt;

    Fetcher(Loop loop, int frontEnd, int firm) { super(loop, Kind.PROBE, frontEnd, firm, 0, "MERIDIAN-RECOVERY"); }

    @Override
    public void onOpen(Wire opened) {
        mine = 1;
        askedAt = 0;
        logOn();
    }

    @Override
    void onLogon(long number) { accepted = true; }

    @Override
    void whileConnected(long now) {
        if (now - wire.sent > 900 * Bytes.MS) send("0", "");
        if (askedAt == 0 && now >= askAt) {
            due = 1 + loop.random.nextLong(Math.max(1, highest));
            last = Math.min(highest, due + 500);
            askedAt = now;
            send("AD", "568=" + mine + "|569=0|" + (highest == 0 ? "" : "571=" + due + "|818=" + last + "|"));
        } else if (askedAt != 0 && now - askedAt > 5 * Bytes.SECOND) {
            note("unserved", "for 5 s");
            move(0);
        }
    }

    @Override
    void onMessage(int type, long number, long next, byte[] report, byte[] message) {
        if (type == '8' || type == 'B') loop.record(Kind.FETCHED, who, due++, report);
        if (type == '1') send("0", "112=" + field(message, 112) + "|");
        if (type != 'A') return;
        if (!field(message, 750).equals("1") || due != last + 1 || Long.parseLong(field(message, 58)) < highest) note("notice", "not_fetched " + due + " to " + last + ": " + field(message, 58));
        else highest = Long.parseLong(field(message, 58));
        askedAt = 0;
        askAt = wire.heard + 300 * Bytes.MS;
    }
}
