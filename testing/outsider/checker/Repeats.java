import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.NavigableSet;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;

/**
 * Which reports may come again although nobody rejected them. When an engine begins its numbers again or fills a gap, the venue repeats, once,
 * those that came after the last receipt that it had kept and that the engine does not ask for itself. All numbers but a report's are FIX numbers.
 */
final class Repeats {
    private record Doubt(long time, boolean isGapFill) { }

    private record Logon(long number, long askedFrom) { }

    private static final class Session {
        final List<Doubt> doubts = new ArrayList<>();
        /** By time. */
        final TreeMap<Long, Logon> logons = new TreeMap<>();
        final TreeMap<Long, Long> receipts = new TreeMap<>();
        /** By report: the numbers under which it has come. */
        final Map<Long, TreeSet<Long>> copies = new HashMap<>();
        /** By number. */
        final TreeMap<Long, Long> reports = new TreeMap<>();
        /** The time of a doubt and the number of a copy, for each repeat so far. */
        final Set<List<Long>> spent = new HashSet<>();

        /** A Logon that was never answered came before the next one that was. */
        Logon logonOf(Doubt doubt) {
            Map.Entry<Long, Logon> logon = doubt.isGapFill ? logons.floorEntry(doubt.time) : logons.ceilingEntry(doubt.time);
            return logon == null ? new Logon(Long.MAX_VALUE, Long.MAX_VALUE) : logon.getValue();
        }

        long receiptBefore(long time) { return receipts.lowerKey(time) == null ? 0 : receipts.lowerEntry(time).getValue(); }

        /** Repeats come in order, so they are owed until the last of them has come. */
        boolean mayOweRepeats(long time, long number) {
            Logon logon = logons.floorEntry(time).getValue();
            Map.Entry<Long, Long> last = reports.lowerEntry(logon.askedFrom);
            return last != null && last.getKey() > receiptBefore(time) && copies.get(last.getValue()).subSet(last.getKey(), false, number, false).isEmpty()
                    && doubts.stream().anyMatch(doubt -> logonOf(doubt).equals(logon));
        }
    }

    private final Map<Integer, Session> sessions = new HashMap<>();
    private final boolean isExact;

    /** @param isExact whether a repeat is wrong if the engine has asked for that report itself, or if its doubt has earned one already */
    Repeats(boolean isExact) { this.isExact = isExact; }

    void onDoubt(int session, long time, boolean isGapFill) { of(session).doubts.add(new Doubt(time, isGapFill)); }
    void onLogon(int session, long time, long number, long askedFrom) { of(session).logons.put(time, new Logon(number, askedFrom)); }
    void onReceipt(int session, long time, long number) { of(session).receipts.put(time, number); }

    void onCopy(int session, long report, long number) {
        of(session).copies.computeIfAbsent(report, first -> new TreeSet<>()).add(number);
        of(session).reports.put(number, report);
    }

    /** Once all has been read. The venue keeps no receipt while it owes repeats, and a session's very first Logon gives no cause although it has number 1. */
    void settle() {
        for (Session session : sessions.values()) {
            session.doubts.sort(Comparator.comparingLong(Doubt::time));
            if (!session.doubts.isEmpty()) session.doubts.remove(0);
            for (long time : List.copyOf(session.receipts.keySet())) if (session.mayOweRepeats(time, session.receipts.get(time))) session.receipts.remove(time);
        }
    }

    /**
     * Ask once for each repeat, in the order in which they first came.
     *
     * @param isProbed whether the session's engine reads only parts of its stream, so that an earlier copy may not have been seen
     */
    boolean isDue(int id, long report, long number, long time, boolean isProbed) {
        Session session = of(id);
        for (Doubt doubt : session.doubts) {
            if (doubt.time >= time) break;
            if (isProbed) return true;
            Logon logon = session.logonOf(doubt);
            NavigableSet<Long> earlier = session.copies.get(report).headSet(Math.min(number, isExact ? logon.askedFrom : logon.number), false);
            for (long copy : earlier) if (copy > session.receiptBefore(doubt.time) && (!isExact || session.spent.add(List.of(doubt.time, copy)))) return true;
        }
        return false;
    }

    private Session of(int session) { return sessions.computeIfAbsent(session, first -> new Session()); }
}
