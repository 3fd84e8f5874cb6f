import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.TreeSet;

/**
 * Which reports may come again although nobody rejected them. When an engine begins its numbers again or fills a gap, the venue repeats
 * those that came before that connection's Logon and after the last receipt that it had kept. All numbers but a report's are FIX numbers.
 */
final class Repeats {
    private record Doubt(long time, boolean isGapFill) { }

    private static final class Session {
        final List<Doubt> doubts = new ArrayList<>();
        /** By time. */
        final TreeMap<Long, Long> logons = new TreeMap<>(), receipts = new TreeMap<>();
        /** By report: the numbers under which it has come. */
        final Map<Long, TreeSet<Long>> copies = new HashMap<>();
    }

    private final Map<Integer, Session> sessions = new HashMap<>();

    void onDoubt(int session, long time, boolean isGapFill) { of(session).doubts.add(new Doubt(time, isGapFill)); }
    void onLogon(int session, long time, long number) { of(session).logons.put(time, number); }
    void onReceipt(int session, long time, long number) { of(session).receipts.put(time, number); }
    void onCopy(int session, long report, long number) { of(session).copies.computeIfAbsent(report, first -> new TreeSet<>()).add(number); }

    /** @param isProbed whether the session's engine reads only parts of its stream, so that an earlier copy may not have been seen */
    boolean isDue(int id, long report, long number, long time, boolean isProbed) {
        Session session = of(id);
        // A session's very first Logon has number 1 too, and gives no cause.
        long firstLogon = session.doubts.stream().mapToLong(Doubt::time).min().orElse(0);
        for (Doubt doubt : session.doubts) {
            if (doubt.time == firstLogon || doubt.time >= time) continue;
            // A Logon that was never answered came before the next one that was.
            Map.Entry<Long, Long> logon = doubt.isGapFill ? session.logons.floorEntry(doubt.time) : session.logons.ceilingEntry(doubt.time);
            Map.Entry<Long, Long> receipt = session.receipts.lowerEntry(doubt.time);
            Long earlier = session.copies.get(report).lower(logon == null ? number : Math.min(number, logon.getValue()));
            if (isProbed || earlier != null && (receipt == null || earlier > receipt.getValue())) return true;
        }
        return false;
    }

    private Session of(int session) { return sessions.computeIfAbsent(session, first -> new Session()); }
}
