package meridian.delivery;

import static java.util.concurrent.TimeUnit.MILLISECONDS;

import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import org.agrona.DirectBuffer;

/** A front end's unanswered questions. Each goes to one replica, and soon to the other too, so a stall costs little. */
final class OpenQuestions {
    private static final long SECOND_OPINION_NANOS = MILLISECONDS.toNanos(20);
    private static final long AFTER_REFUSAL_NANOS = MILLISECONDS.toNanos(100);
    private static final long REVIEW_INTERVAL_NANOS = MILLISECONDS.toNanos(5);

    private record Open(
            long id,
            long leastSequence,
            int topic,
            DirectBuffer body,
            Asker asker,
            long askedNanos,
            boolean refused,
            boolean standing,
            List<Source> putTo) {
        void putTo(Source source) {
            if (source.isServing() && !putTo.contains(source)) {
                putTo.add(source);
                source.ask(id, leastSequence, topic, body);
            }
        }

        /** The replica that refused is asked again if the other takes long. */
        Open afterRefusal(long nowNanos) {
            return new Open(id, leastSequence, topic, body, asker, nowNanos + AFTER_REFUSAL_NANOS, true, false, putTo);
        }

        void withdraw() {
            putTo.forEach(source -> source.withdraw(id));
        }
    }

    private final Map<Long, Open> open = new LinkedHashMap<>();

    private long lastId;
    private long reviewedNanos;

    void ask(Source first, long leastSequence, int topic, DirectBuffer body, Asker asker, long nowNanos) {
        Open question =
                new Open(++lastId, leastSequence, topic, body, asker, nowNanos, false, false, new ArrayList<>(2));
        open.put(question.id(), question);
        question.putTo(first);
    }

    /** It stays open, and is put to each link once. */
    void askEach(Source[] sources, long leastSequence, int topic, DirectBuffer body, Asker asker) {
        Open question = new Open(++lastId, leastSequence, topic, body, asker, 0, false, true, new ArrayList<>(2));
        open.put(question.id(), question);
        for (Source source : sources) {
            question.putTo(source);
        }
    }

    void onAnswer(Source from, Source other, Frame answer, long nowNanos) {
        Open question = open.get(answer.first());
        if (question == null) {
            return;
        }
        if (question.standing()) {
            question.asker().onAnswer(answer.bytes(), Frame.BODY, answer.bodyLength());
            return;
        }
        open.remove(question.id());
        question.putTo().remove(from);
        if (!question.refused()
                && other != from
                && other.isServing()
                && question.asker().isRefusal(answer.bytes(), Frame.BODY)) {
            open.put(question.id(), question.afterRefusal(nowNanos));
            question.putTo(other);
        } else {
            question.withdraw();
            question.asker().onAnswer(answer.bytes(), Frame.BODY, answer.bodyLength());
        }
    }

    void review(Source[] sources, long nowNanos) {
        if (open.isEmpty() || Math.abs(nowNanos - reviewedNanos) < REVIEW_INTERVAL_NANOS) {
            return;
        }
        reviewedNanos = nowNanos;
        for (var questions = open.values().iterator(); questions.hasNext(); ) {
            Open question = questions.next();
            question.putTo().removeIf(Source::isClosed);
            if (!question.asker().isWanted()) {
                question.withdraw();
                questions.remove();
            } else if (question.standing()
                    || question.putTo().isEmpty()
                    || nowNanos - question.askedNanos() >= SECOND_OPINION_NANOS) {
                for (Source source : sources) {
                    question.putTo(source);
                }
            }
        }
    }
}
