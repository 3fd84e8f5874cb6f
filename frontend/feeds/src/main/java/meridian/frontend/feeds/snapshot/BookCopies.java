package meridian.frontend.feeds.snapshot;

import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.List;
import java.util.Queue;
import java.util.function.Consumer;
import meridian.delivery.Asker;
import meridian.delivery.ReplicaPair;
import meridian.delivery.topics.BookRange;
import org.agrona.DirectBuffer;

/** The books that one thread is copying, a few at a time and in the order asked for. */
public final class BookCopies {
    /** Every feed message is shown to each of these. */
    private static final int MAX_RUNNING = 32;

    private final ReplicaPair replicas;
    private final Queue<Job> waiting = new ArrayDeque<>();
    private final List<Job> running = new ArrayList<>();

    public BookCopies(ReplicaPair replicas) {
        this.replicas = replicas;
    }

    /** When the copy is handed over, the next message of its feed is the next that this thread gets. */
    public void copy(int instrumentId, boolean byOrder, Consumer<BookCopy> then) {
        waiting.add(new Job(new BookCopy(instrumentId, byOrder), then));
        startNext();
    }

    public void onFeed(int instrumentId, DirectBuffer message, int offset, int length) {
        for (int index = 0; index < running.size(); index++) {
            BookCopy copy = running.get(index).copy;
            if (copy.instrumentId == instrumentId) {
                copy.onFeed(message, offset, length);
            }
        }
    }

    public void clear() {
        waiting.clear();
        running.clear();
    }

    private void startNext() {
        if (running.size() < MAX_RUNNING && !waiting.isEmpty()) {
            Job job = waiting.remove();
            running.add(job);
            job.askForNextRange();
        }
    }

    private final class Job implements Asker {
        final BookCopy copy;
        final Consumer<BookCopy> then;

        Job(BookCopy copy, Consumer<BookCopy> then) {
            this.copy = copy;
            this.then = then;
        }

        void askForNextRange() {
            replicas.ask(BookRange.TOPIC, copy.nextRange().encode(), this);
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
            if (copy.add(BookRange.Contents.decode(answer, offset, length))) {
                running.remove(this);
                then.accept(copy);
                startNext();
            } else {
                askForNextRange();
            }
        }
    }
}
