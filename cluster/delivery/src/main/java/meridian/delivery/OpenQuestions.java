package meridian.delivery;

import static java.util.concurrent.TimeUnit.MICROSECONDS;
import static java.util.concurrent.TimeUnit.MILLISECONDS;

import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import meridian.platform.NodeConfig;
import meridian.protocol.links.AnswerDecoder;
import org.agrona.DirectBuffer;

/**
 * A front end's unanswered questions. Each goes to one replica, and soon to the other too, so a stall costs little. A refusal
 * is final only when every replica of the role has refused.
 */
final class OpenQuestions {
    private static final long SECOND_OPINION_NANOS = MILLISECONDS.toNanos(20);
    /** A question that only waits in a queue which moves is not put twice before this, or a rush would double its own load. */
    private static final long QUEUED_NANOS = MILLISECONDS.toNanos(200);

    private static final long AFTER_REFUSAL_NANOS = MILLISECONDS.toNanos(500);
    private static final long REVIEW_INTERVAL_NANOS = MILLISECONDS.toNanos(5);

    /** The pace at which those that every link has are looked at, while the links stay as they are. */
    private static final long NANOS_PER_SETTLED = MICROSECONDS.toNanos(50);

    private static final class Open {
        final long id;
        final long leastSequence;
        final int topic;
        final DirectBuffer body;
        final Asker asker;
        final List<Source> putTo = new ArrayList<>(2);

        boolean standing;
        long sinceNanos;
        /** When it was asked, or its replica last answered an earlier question. */
        long movedNanos;
        /** Null until the first refusal. Then it has the replicas that may still help. */
        List<NodeConfig> awaited;

        long oldestKept = Long.MAX_VALUE;

        Open(long id, long leastSequence, int topic, DirectBuffer body, Asker asker) {
            this.id = id;
            this.leastSequence = leastSequence;
            this.topic = topic;
            this.body = body;
            this.asker = asker;
        }

        void putTo(Source source) {
            if (source.isServing() && !putTo.contains(source) && (awaited == null || awaits(source))) {
                putTo.add(source);
                source.ask(id, leastSequence, topic, body);
            }
        }

        boolean awaits(Source source) {
            return awaited != null && awaited.contains(source.replica);
        }

        boolean isOverdue(long nowNanos) {
            movedNanos = putTo.get(0).earliestAnswered < id ? nowNanos : movedNanos;
            return nowNanos - movedNanos >= SECOND_OPINION_NANOS + asker.extraPatienceNanos()
                    || nowNanos - sinceNanos >= QUEUED_NANOS;
        }

        void withdraw() {
            putTo.forEach(source -> source.withdraw(id));
        }
    }

    private final Map<Long, Open> open = new LinkedHashMap<>();

    /** Those that have been put to every link, and only wait. Each FIX session and each follower has one for as long as it stays. */
    private final Map<Long, Open> settled = new LinkedHashMap<>();

    private final List<NodeConfig> replicas;
    private final Source[] sources;
    private final ThirdLink third;

    /** As of the last review: each link if it was serving, and then the third likewise. */
    private final Source[] serving;

    private long lastId;
    private long reviewedNanos;
    private long settledReviewedNanos;

    OpenQuestions(List<NodeConfig> replicas, Source[] sources, ThirdLink third) {

        this.replicas = replicas;
        this.sources = sources;
        this.third = third;
        serving = new Source[sources.length + 1];
    }

    void ask(Source first, long leastSequence, int topic, DirectBuffer body, Asker asker, long nowNanos) {
        Open question = new Open(++lastId, leastSequence, topic, body, asker);
        question.sinceNanos = question.movedNanos = nowNanos;
        open.put(question.id, question);
        question.putTo(first);
    }

    int count() {
        return open.size() + settled.size();
    }

    /** It stays open, and is put to each link once. */
    void askEach(long leastSequence, int topic, DirectBuffer body, Asker asker) {
        Open question = new Open(++lastId, leastSequence, topic, body, asker);
        question.standing = true;
        open.put(question.id, question);
        putToAll(question);
    }

    void onAnswer(Source from, Frame answer, long nowNanos) {
        long id = answer.as(new AnswerDecoder()).questionId();
        from.earliestAnswered = Math.min(from.earliestAnswered, id);
        Open question = open.containsKey(id) ? open.get(id) : settled.get(id);
        if (question == null) {
            return;
        }
        if (question.standing) {
            question.asker.onAnswer(answer.bytes(), answer.bodyOffset(), answer.bodyLength());
            return;
        }
        if (settled.remove(id) != null) {
            open.put(id, question); // A refusal makes it urgent again.
        }
        question.putTo.remove(from);
        long oldestKept = question.asker.oldestKeptIfRefusal(answer.bytes(), answer.bodyOffset());
        if (oldestKept == 0) {
            open.remove(question.id).withdraw();
            question.asker.onAnswer(answer.bytes(), answer.bodyOffset(), answer.bodyLength());
            return;
        }
        if (question.awaited == null) {
            question.awaited = new ArrayList<>(replicas);

            question.sinceNanos = nowNanos;
            pursue(question, nowNanos);
        }
        question.awaited.remove(from.replica);
        question.oldestKept = Math.min(question.oldestKept, oldestKept);
        if (question.awaited.isEmpty()) {
            open.remove(question.id).withdraw();
            question.asker.onRefused(question.oldestKept, true);
        } else {
            putToAll(question);
        }
    }

    void review(long nowNanos) {
        if (count() == 0 || (Math.abs(nowNanos - reviewedNanos) < REVIEW_INTERVAL_NANOS && !third.hasNews())) {
            return;
        }
        reviewedNanos = nowNanos;
        if (linksHaveChanged() || Math.abs(nowNanos - settledReviewedNanos) >= settled.size() * NANOS_PER_SETTLED) {
            settledReviewedNanos = nowNanos;
            reviewSettled();
        }

        List<Open> refused = null;
        for (var questions = open.values().iterator(); questions.hasNext(); ) {
            Open question = questions.next();
            question.putTo.removeIf(Source::isClosed);
            if (!question.asker.isWanted()) {
                question.withdraw();
                questions.remove();
            } else if (question.awaited != null && !pursue(question, nowNanos)) {
                question.withdraw();
                questions.remove();
                refused = refused == null ? new ArrayList<>() : refused;
                refused.add(question);
            } else if (question.standing
                    || question.awaited != null
                    || question.putTo.isEmpty()
                    || question.isOverdue(nowNanos)) {
                putToAll(question);
                if (question.awaited == null) {
                    questions.remove();
                    settled.put(question.id, question);
                }
            }
        }
        for (Source source : sources) {
            source.earliestAnswered = Long.MAX_VALUE;
        }
        // Last, since whoever is told may ask again at once.
        if (refused != null) {
            refused.forEach(question -> question.asker.onRefused(question.oldestKept, false));
        }
    }

    private void reviewSettled() {
        for (var questions = settled.values().iterator(); questions.hasNext(); ) {
            Open question = questions.next();
            question.putTo.removeIf(Source::isClosed);
            if (question.asker.isWanted()) {
                putToAll(question);
            } else {
                question.withdraw();
                questions.remove();
            }
        }
    }

    private boolean linksHaveChanged() {
        boolean changed = false;
        for (int index = 0; index < serving.length; index++) {
            Source source = index < sources.length ? sources[index] : third.source();
            Source present = source != null && source.isServing() ? source : null;
            changed |= present != serving[index];
            serving[index] = present;
        }
        return changed;
    }

    /** Returns whether a question that has been refused is worth keeping open. */
    private boolean pursue(Open question, long nowNanos) {
        if (third.source() != null && third.source().isClosed() && question.awaited.remove(third.source().replica)) {
            question.awaited.add(third.source().replica); // Any other is tried first.
        }
        for (NodeConfig replica : question.awaited) {
            if (!isServing(replica, sources[0]) && !isServing(replica, sources[sources.length - 1])) {
                third.want(replica, nowNanos);
            }
        }
        return !question.awaited.isEmpty() && nowNanos - question.sinceNanos < AFTER_REFUSAL_NANOS;
    }

    private static boolean isServing(NodeConfig replica, Source source) {
        return source.replica == replica && source.isServing();
    }

    private void putToAll(Open question) {
        for (Source source : sources) {
            question.putTo(source);
        }
        if (third.source() != null && (question.standing || question.awaited != null)) {
            question.putTo(third.source());
        }
    }
}
