import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;

/** Where each timeline began, as nearly as clients can tell: after all that a connection of the one before was sent, and before its own first login. */
final class Timelines {
    private static final class Span {
        long firstLogin = Long.MAX_VALUE, lastHeard;
    }

    private final Checker checker;
    private final Map<Long, Span> spans = new HashMap<>();
    /** By a timeline's first login: the last record that is known to be of the one before. */
    private final TreeMap<Long, Long> starts = new TreeMap<>();

    Timelines(Checker checker) { this.checker = checker; }

    void read(long entry) {
        Span span = spans.computeIfAbsent(checker.tape.number(entry), name -> new Span());
        byte[] bytes = checker.tape.bytes(entry);
        long sequence = Bytes.view(bytes).getLong();
        span.lastHeard = Math.max(span.lastHeard, sequence);
        if (bytes[8] == 1) span.firstLogin = Math.min(span.firstLogin, sequence);
    }

    void check() {
        List<Span> all = spans.values().stream().filter(span -> span.firstLogin != Long.MAX_VALUE).sorted(Comparator.comparingLong(span -> span.firstLogin)).toList();
        for (int i = 1; i < all.size(); i++) starts.put(all.get(i).firstLogin, all.get(i - 1).lastHeard);
        starts.forEach((first, before) -> {
            if (before >= first) checker.findings.broken("timeline", "record " + before + " was sent under the name of a timeline that had ended before " + first);
        });
        checker.findings.count("timelines", spans.size());
    }

    boolean isFirstLogin(long sequence) { return starts.containsKey(sequence); }

    boolean mayBeginBetween(long earlier, long later) {
        Map.Entry<Long, Long> next = starts.higherEntry(earlier);
        return next != null && next.getValue() < later;
    }

    boolean beginsBetween(long earlier, long later) {
        Map.Entry<Long, Long> last = starts.floorEntry(later);
        return last != null && earlier <= last.getValue();
    }
}
