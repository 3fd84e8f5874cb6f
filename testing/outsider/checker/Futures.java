import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;

/**
 * What the venue's own library told its caller, against the same sessions' responses as the outsider's client read them back.
 * Each order has a quantity of its own, which is its tag. Its cancel has the negative of that.
 */
final class Futures {
    private static final class Session {
        final Tape.Numbered history = new Tape.Numbered();
        final List<Long> results = new ArrayList<>(), heard = new ArrayList<>();
    }

    private final Checker checker;
    private final Tape tape;
    private final Map<Integer, Session> sessions = new HashMap<>();

    Futures(Checker checker) {
        this.checker = checker;
        tape = checker.tape;
    }

    void read(byte kind, long entry) {
        Session session = sessions.computeIfAbsent(tape.who(entry), who -> new Session());
        if (kind == Kind.RESULT) session.results.add(entry);
        if (kind == Kind.HEARD) session.heard.add(entry);
        if (kind == Kind.RESPONSE) checker.agree(session.history, tape.number(entry), entry, tape.bytes(entry), "session ", tape.who(entry));
    }

    void check() {
        sessions.forEach((id, session) -> {
            checkResults(id, session);
            for (int i = 0; i < session.heard.size(); i++) {
                long entry = session.heard.get(i), truth = session.history.get(tape.number(entry));
                boolean next = i == 0 || tape.number(entry) == tape.number(session.heard.get(i - 1)) + 1;
                if (!next || truth == 0 || Bytes.i64(tape.bytes(truth), 0) != Bytes.view(tape.bytes(entry)).getLong()) wrong(id, entry, "its listener had response " + tape.number(entry));
            }
        });
    }

    private void checkResults(int id, Session session) {
        Map<Long, Long> executed = new HashMap<>();
        for (int number = 1; number <= session.history.last; number++) {
            byte[] response = tape.bytes(session.history.get(number));
            long tag = Bytes.template(response) == Bytes.ACCEPTED ? Bytes.i64(response, 35) : Bytes.template(response) == Bytes.CANCELLED ? -Bytes.i64(response, 32) : 0;
            if (tag != 0 && executed.put(tag, Bytes.i64(response, 0)) != null) wrong(id, session.history.get(number), "request " + tag + " executed twice");
        }
        for (long entry : session.results) {
            ByteBuffer values = Bytes.view(tape.bytes(entry));
            long tag = values.getLong(), told = values.getLong(), due = tape.number(entry), truth = executed.containsKey(tag) ? executed.remove(tag) : Kind.REFUSED;
            if (told != truth) wrong(id, entry, "request " + tag + " was said to be at " + told + ", and is at " + truth);
            if (!checker.timing.during(due)) continue;
            checker.timing.note(due, "library's worst ms", (tape.time(entry) - due) / Bytes.MS, true);
            if (told == Kind.REFUSED) checker.timing.note(due, "library's rejections", 1, false);
            if (checker.timing.counted(due, tape.time(entry), false) > Timing.LIMIT)
                checker.findings.broken("library-late", () -> "session " + id + ", due " + checker.timing.where(due) + ", answered after " + (tape.time(entry) - due) / Bytes.MS + " ms");
        }
        if (!executed.isEmpty()) checker.findings.broken("library-wrong", "session " + id + " was never told of " + executed.size() + " requests that executed");
        checker.findings.count("futures of the library", session.results.size());
    }

    private void wrong(int id, long entry, String what) {
        checker.findings.broken("library-wrong", () -> "session " + id + ", " + checker.timing.where(tape.time(entry)) + ": " + what);
    }
}
