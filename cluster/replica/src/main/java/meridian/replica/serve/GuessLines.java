package meridian.replica.serve;

import static java.util.concurrent.TimeUnit.MILLISECONDS;

import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Queue;
import java.util.Set;
import meridian.delivery.Guesses;
import meridian.delivery.Question;
import meridian.platform.Allowance;
import meridian.platform.net.Link;
import meridian.replica.serve.PasswordChecks.Result;

/**
 * Limits the guesses that one front end's key can make at one session, over however many links. After a wrong password the
 * next ones wait in line, right or wrong, or the wait itself would be the answer. None is refused, since an honest front end
 * passes on strangers' guesses too. {@link WrongPasswords} limits those at all sessions together.
 */
final class GuessLines {
    private static final long TURN_NANOS = MILLISECONDS.toNanos(10);
    private static final long BURST_NANOS = Guesses.MOST_CHECKS * TURN_NANOS;

    /** Far more first checks than an honest front end has open for one session. */
    private static final int MOST_NEW_ON_A_LINK = 8 * Guesses.MOST_CHECKS;

    private record Target(int frontEndId, int sessionId) {}

    private record Waiting(Question question, Runnable askAgain) {}

    private static final class Line {
        final Allowance allowance;
        final Queue<Waiting> waiting = new ArrayDeque<>();

        /** These have had their turn, and are reading the session again. */
        final Set<Question> called = new HashSet<>();

        Line(long nowNanos) {
            allowance = new Allowance(BURST_NANOS, nowNanos);
        }
    }

    private final Map<Target, Line> lines = new LinkedHashMap<>();
    private final Map<Integer, WrongPasswords> byKey = new LinkedHashMap<>();
    private final long mostWaitingOnALink;
    private long nowNanos;
    private long servedNanos;

    /** @param connections the most that a session may have at a front end, since a change of password has all of them checked again */
    GuessLines(long connections) {
        mostWaitingOnALink = MOST_NEW_ON_A_LINK + connections;
    }

    /** Returns whether the password may be compared now. If not, {@code askAgain} runs when it may. */
    boolean takeTurn(Question question, int sessionId, Runnable askAgain) {
        WrongPasswords ofKey = byKey.get(question.frontEndId());
        return takeTurnAtSession(question, sessionId, askAgain)
                && (ofKey == null || ofKey.takeTurn(question, askAgain, nowNanos));
    }

    private boolean takeTurnAtSession(Question question, int sessionId, Runnable askAgain) {
        Line line = lines.get(new Target(question.frontEndId(), sessionId));
        if (line == null || line.called.contains(question)) {
            return true;
        }
        if (line.waiting.isEmpty() && line.allowance.isLeft(nowNanos)) {
            call(line, question);
            return true;
        }
        line.waiting.removeIf(earlier -> !earlier.question().isWanted());
        if (line.waiting.stream()
                        .filter(earlier -> earlier.question().sharesLinkWith(question))
                        .count()
                >= mostWaitingOnALink) {
            question.hangUp();
        } else {
            line.waiting.add(new Waiting(question, askAgain));
        }
        return false;
    }

    /** A slow hash starts a line too, or any number of guesses could queue for one before the first had been found wrong. */
    void onCompared(Question question, int sessionId, Result result) {
        if (result == Result.RIGHT) {
            return;
        }
        if (result == Result.WRONG && question.frontEndId() != Link.UNPROVEN) {
            byKey.computeIfAbsent(question.frontEndId(), any -> new WrongPasswords(nowNanos))
                    .add(nowNanos);
        }
        Line line = new Line(nowNanos);
        if (lines.putIfAbsent(new Target(question.frontEndId(), sessionId), line) == null) {
            call(line, question);
        }
    }

    void poll(long cycleNanos) {
        nowNanos = cycleNanos;
        if ((lines.isEmpty() && byKey.isEmpty()) || Math.abs(nowNanos - servedNanos) < TURN_NANOS) {
            return;
        }
        servedNanos = nowNanos;
        List<Runnable> due = new ArrayList<>();
        lines.values().removeIf(line -> !serve(line, due));
        byKey.values().forEach(ofKey -> ofKey.serve(due, nowNanos));
        due.forEach(Runnable::run);
    }

    /** Returns whether the line is still needed. It is kept until it has saved up a whole burst, which a new one starts with. */
    private boolean serve(Line line, List<Runnable> due) {
        line.called.removeIf(question -> !question.isWanted());
        while (!line.waiting.isEmpty() && line.allowance.isLeft(nowNanos)) {
            Waiting next = line.waiting.remove();
            if (next.question().isWanted()) {
                call(line, next.question());
                due.add(next.askAgain());
            }
        }
        return !line.waiting.isEmpty() || !line.called.isEmpty() || !line.allowance.isLeft(nowNanos - BURST_NANOS);
    }

    private void call(Line line, Question question) {
        line.allowance.spend(TURN_NANOS, nowNanos);
        line.called.add(question);
    }
}
