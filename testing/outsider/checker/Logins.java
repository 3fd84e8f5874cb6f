import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;

/** A password shows nothing from after the record that changed it. Only a trader's LoggedOut comes from that record itself. */
final class Logins {
    private final Checker checker;
    private final List<Long> shown = new ArrayList<>();

    Logins(Checker checker) { this.checker = checker; }

    void read(long entry) { shown.add(entry); }

    void check() {
        Tape tape = checker.tape;
        Map<Integer, List<Long>> changes = changesBySession();
        for (long entry : shown) {
            ByteBuffer values = Bytes.view(tape.bytes(entry));
            int generation = (int) values.getLong(), port = (int) values.getLong();
            List<Long> ends = changes.getOrDefault(tape.who(entry), List.of());
            if (generation < ends.size() && tape.number(entry) > ends.get(generation) - (port == Kind.ORDERS ? 0 : 1))
                checker.findings.broken("trespass", () -> Kind.PORTS[port] + ", session " + tape.who(entry) + ", " + checker.timing.where(tape.time(entry))
                        + ": a password that was changed at " + ends.get(generation) + " was shown " + tape.number(entry));
        }
    }

    private Map<Integer, List<Long>> changesBySession() {
        Map<Integer, List<Long>> changes = new HashMap<>();
        Sessions.Session treasurer = checker.sessions.all[Market.TREASURER];
        for (int id = 1; id <= treasurer.requests.last; id++) {
            byte[] request = checker.tape.bytes(treasurer.requests.get(id));
            if (Bytes.template(request) != Bytes.CHANGE_PASSWORD || treasurer.outcomes.get(id) == 0) continue;
            changes.computeIfAbsent(Bytes.i32(request, 8), session -> new ArrayList<>()).add(Bytes.i64(checker.tape.bytes(treasurer.outcomes.get(id)), 0));
            checker.findings.count("changes of password", 1);
        }
        return changes;
    }
}
