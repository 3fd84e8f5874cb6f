package meridian.replica.host;

import java.util.Queue;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.function.Consumer;
import java.util.function.Function;

/**
 * Carries a role's looks to the core's thread, and what they saw back, each in the order asked. An answer is queued before
 * the core applies another record. So a role that reads how far the output is certified, and only then asks for the next answer,
 * cannot pass the place of one that it has not seen.
 *
 * @param <S> what is looked at
 */
final class Looks<S> {
    /** @param sequence the last record that had been applied */
    record Answer(long sequence, long timeNanos, Runnable delivery) {}

    private final Queue<Function<S, Runnable>> asked = new ConcurrentLinkedQueue<>();
    private final Queue<Answer> answers = new ConcurrentLinkedQueue<>();

    /** For the role's thread. */
    <T> void ask(Function<S, T> look, Consumer<T> answer) {
        asked.add(subject -> {
            T seen = look.apply(subject);
            return () -> answer.accept(seen);
        });
    }

    /** For the core's thread. False if there was none. */
    boolean takeOne(S subject, long sequence, long timeNanos) {
        Function<S, Runnable> look = asked.poll();
        if (look == null) {
            return false;
        }
        answers.add(new Answer(sequence, timeNanos, look.apply(subject)));
        return true;
    }

    boolean hasQuestions() {
        return !asked.isEmpty();
    }

    /** Null if there is none. */
    Answer nextAnswer() {
        return answers.peek();
    }

    /** For the role's thread. */
    void deliverNextAnswer() {
        answers.remove().delivery().run();
    }
}
