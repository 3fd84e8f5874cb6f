package meridian.stream.ingress;

import java.util.ArrayDeque;
import meridian.platform.net.Link;

/** One submitter's uncommitted batches, oldest first. */
final class Outbox {
    private final long submitter;
    private final boolean wide;
    private final ArrayDeque<Batch> sent = new ArrayDeque<>();
    private final ArrayDeque<Batch> unsent = new ArrayDeque<>();
    private final ArrayDeque<Batch> spare = new ArrayDeque<>();

    /** The newest batch, until it is first sent. From then on it must not change, as a copy may be in the log. */
    private Batch filling;

    private long newestNumber;
    private long newestSent;
    private long newestCommitted;
    private long closedBytes;
    private int sentBytes;
    private long committedBytes;

    Outbox(long submitter) {
        this(submitter, false);
    }

    private Outbox(long submitter, boolean wide) {
        this.submitter = submitter;
        this.wide = wide;
    }

    /** For a link whose round trips take seconds. Only the number of batches is limited. */
    static Outbox wide(long submitter) {
        return new Outbox(submitter, true);
    }

    Batch batchWithRoomFor(int payloadBytes) {
        if (filling != null && !filling.hasRoomFor(payloadBytes)) {
            stopFilling();
        }
        if (filling == null) {
            filling = spare.isEmpty() ? new Batch() : spare.pop();
            filling.begin(submitter, ++newestNumber);
            unsent.add(filling);
        }
        return filling;
    }

    /** Returns the number of batches that the window let through. */
    int send(Link link) {
        int count = 0;
        while (!unsent.isEmpty()
                && (wide || sentBytes < Window.bytesAfter(committedBytes))
                && sent.size() < Window.BATCHES) {
            Batch batch = unsent.remove();
            if (batch == filling) {
                stopFilling();
            }
            batch.sendOn(link);
            sent.add(batch);
            newestSent = Math.max(newestSent, Batch.number(batch.bytes(), 0));
            sentBytes += batch.length();
            count++;
        }
        return count;
    }

    /** Returns whether that was news. */
    boolean onCommitted(long number) {
        int before = sent.size();
        while (!sent.isEmpty() && Batch.number(sent.element().bytes(), 0) <= number) {
            Batch batch = sent.remove();
            newestCommitted = Batch.number(batch.bytes(), 0);
            sentBytes -= batch.length();
            closedBytes -= batch.length();
            committedBytes += batch.length();
            if (spare.size() < Window.BATCHES) {
                spare.push(batch);
            }
        }
        return sent.size() < before;
    }

    /** Makes the oldest uncommitted batch the next to be sent. */
    void rewind() {
        while (!sent.isEmpty()) {
            unsent.addFirst(sent.removeLast());
        }
        sentBytes = 0;
        committedBytes = 0;
    }

    boolean awaitsCommit() {
        return !sent.isEmpty();
    }

    /** To any leader. */
    long newestSent() {
        return newestSent;
    }

    long newestCommitted() {
        return newestCommitted;
    }

    long pendingBytes() {
        return closedBytes + (filling == null ? 0 : filling.length());
    }

    private void stopFilling() {
        closedBytes += filling.length();
        filling = null;
    }
}
