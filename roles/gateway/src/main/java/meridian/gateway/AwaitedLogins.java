package meridian.gateway;

import java.util.ArrayDeque;
import java.util.Queue;
import java.util.function.BiPredicate;
import java.util.function.Consumer;
import meridian.delivery.Question;
import meridian.delivery.Replay;
import org.agrona.collections.Int2ObjectHashMap;

/** Replays that wait for their session's next login. Each session has at most one, from a desk that has shown its password. */
final class AwaitedLogins {
    private final BiPredicate<Question, Integer> holdsSession;
    private final Int2ObjectHashMap<Question> waiting = new Int2ObjectHashMap<>();
    private final Queue<Question> due = new ArrayDeque<>();
    private final Consumer<Question> replay;

    /** @param replay shows nothing to a desk whose login has lost */
    AwaitedLogins(BiPredicate<Question, Integer> holdsSession, Consumer<Question> replay) {
        this.holdsSession = holdsSession;
        this.replay = replay;
    }

    void onQuestion(Question question) {
        int sessionId = Replay.decode(question.body()).key();
        if (!question.followsPassword(sessionId)) {
            question.leaveUnanswered();
        } else if (holdsSession.test(question, sessionId)) {
            due.add(question);
        } else {
            Question earlier = waiting.put(sessionId, question);
            if (earlier != null) {
                earlier.leaveUnanswered();
            }
        }
    }

    void onLoggedIn(int sessionId) {
        Question question = waiting.remove(sessionId);
        if (question != null) {
            due.add(question);
        }
    }

    /** No answer may come in the middle of a record's output. */
    void poll() {
        while (!due.isEmpty()) {
            Question question = due.remove();
            if (question.isWanted()) {
                replay.accept(question);
            }
        }
    }
}
