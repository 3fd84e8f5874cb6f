package meridian.frontend.feeds.snapshot;

import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Queue;
import java.util.function.Consumer;
import meridian.delivery.Asker;
import meridian.delivery.ReplicaPair;
import meridian.delivery.topics.BookRange;
import org.agrona.DirectBuffer;

/** The books that one thread is copying, a few at a time. Accounts take turns, and a copy lasts only while somebody waits for it. */
public final class BookCopies {
    /** Every feed message is shown to each of these. */
    private static final int MAX_RUNNING = 32;

    /** A replica reads books in the order asked, so these are what one account can put ahead of another's. */
    private static final int MAX_RUNNING_PER_OWNER = 24;

    /** A copy of orders counts as so many of levels, which is about what it costs a replica. */
    private static final int WEIGHT_BY_ORDER = 6;

    private final ReplicaPair replicas;

    /** By owner, in the order of their turns. A job is in the queue of each who waits for it. */
    private final Map<Integer, Queue<Job>> waiting = new LinkedHashMap<>();

    private final List<Job> running = new ArrayList<>();

    public BookCopies(ReplicaPair replicas) {
        this.replicas = replicas;
    }

    /** When the copy is handed over, the next message of its feed is the next that this thread gets. */
    public Job copy(int instrumentId, boolean byOrder, Consumer<BookCopy> then) {
        return new Job(new BookCopy(instrumentId, byOrder), then);
    }

    public void onFeed(int instrumentId, DirectBuffer message, int offset, int length) {
        for (int index = 0; index < running.size(); index++) {
            BookCopy copy = running.get(index).copy;
            if (copy.instrumentId == instrumentId && !running.get(index).hasMissedFeed) {
                copy.onFeed(message, offset, length);
            }
        }
    }

    /** Some of the feed has been missed, so the copies that are under way must begin again. */
    public void onSkip() {
        running.forEach(job -> job.hasMissedFeed = true);
    }

    public void clear() {
        waiting.clear();
        running.clear();
    }

    private void startMore() {
        for (Integer owner; running.size() < MAX_RUNNING && (owner = nextOwner()) != null; ) {
            Queue<Job> jobs = waiting.remove(owner);
            jobs.remove().start(owner);
            if (!jobs.isEmpty()) {
                waiting.put(owner, jobs);
            }
        }
    }

    private Integer nextOwner() {
        for (int owner : waiting.keySet()) {
            int weight = running.stream()
                    .filter(job -> job.startedFor == owner)
                    .mapToInt(job -> job.copy.byOrder ? WEIGHT_BY_ORDER : 1)
                    .sum();
            if (weight < MAX_RUNNING_PER_OWNER) {
                return owner;
            }
        }
        return null;
    }

    public final class Job implements Asker {
        private final Consumer<BookCopy> then;

        /** Null once it is over. */
        private BookCopy copy;

        private boolean hasMissedFeed;
        private boolean started;
        private int startedFor;
        private int waiters;

        private Job(BookCopy copy, Consumer<BookCopy> then) {
            this.copy = copy;
            this.then = then;
        }

        /** Each call must be undone by {@link #leave}. Once the last has been, the job is over. */
        public void join(int owner) {
            waiters++;
            if (!started) {
                waiting.computeIfAbsent(owner, absent -> new ArrayDeque<>()).add(this);
                startMore();
            }
        }

        public void leave(int owner) {
            Queue<Job> jobs = waiting.get(owner);
            if (jobs != null && jobs.remove(this) && jobs.isEmpty()) {
                waiting.remove(owner);
            }
            if (--waiters == 0 && running.remove(this)) {
                copy = null;
                startMore();
            }
        }

        @Override
        public boolean isWanted() {
            return running.contains(this);
        }

        @Override
        public void onAnswer(DirectBuffer answer, int offset, int length) {
            if (!isWanted()) {
                return;
            }
            boolean complete = !hasMissedFeed && copy.add(BookRange.Contents.decode(answer, offset, length));
            if (hasMissedFeed || copy.isDamaged()) {
                hasMissedFeed = false;
                copy = new BookCopy(copy.instrumentId, copy.byOrder);
                askForNextRange();
            } else if (complete) {
                running.remove(this);
                then.accept(copy);
                copy = null;
                startMore();
            } else {
                askForNextRange();
            }
        }

        private void start(int owner) {
            if (!started) {
                started = true;
                startedFor = owner;
                running.add(this);
                askForNextRange();
            }
        }

        private void askForNextRange() {
            replicas.ask(BookRange.TOPIC, copy.nextRange().encode(), this);
        }
    }
}
