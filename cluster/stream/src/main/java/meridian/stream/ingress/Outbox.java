package meridian.stream.ingress;

import java.util.ArrayDeque;
import meridian.platform.net.Link;

/** One submitter's uncommitted batches, oldest first. */
final class Outbox {
    /** Bounds what a leader can be holding for us, which also shares it out among submitters under overload. */
    private static final int WINDOW_BYTES = 512 * 1024;

    /**
     * A new leader gets every submitter's backlog at once. If each sent a whole window, the oldest order of the last would
     * be sequenced behind the newest of all the others. So the window starts small, and grows by what is committed.
     */
    private static final int FIRST_WINDOW_BYTES = Batch.MAX_BYTES / 2;

    private static final int WINDOW_BATCHES = 256;

    private final long submitter;
    private final int firstWindowBytes;
    private final int widestWindowBytes;
    private final ArrayDeque<Batch> sent = new ArrayDeque<>();
    private final ArrayDeque<Batch> unsent = new ArrayDeque<>();
    private final ArrayDeque<Batch> spare = new ArrayDeque<>();

    /** The newest batch, until it is first sent. From then on it must not change, as a copy may be in the log. */
    private Batch filling;

    private long newestNumber;
    private long closedBytes;
    private int sentBytes;
    private int windowBytes;

    Outbox(long submitter) {
        this(submitter, FIRST_WINDOW_BYTES, WINDOW_BYTES);
    }

    private Outbox(long submitter, int firstWindowBytes, int widestWindowBytes) {
        this.submitter = submitter;
        this.firstWindowBytes = windowBytes = firstWindowBytes;
        this.widestWindowBytes = widestWindowBytes;
    }

    /** For a link whose round trips take seconds. Only the number of batches is limited. */
    static Outbox wide(long submitter) {
        return new Outbox(submitter, WINDOW_BATCHES * Batch.MAX_BYTES, WINDOW_BATCHES * Batch.MAX_BYTES);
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
        while (!unsent.isEmpty() && sentBytes < windowBytes && sent.size() < WINDOW_BATCHES) {
            Batch batch = unsent.remove();
            if (batch == filling) {
                stopFilling();
            }
            batch.sendOn(link);
            sent.add(batch);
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
            sentBytes -= batch.length();
            closedBytes -= batch.length();
            windowBytes = Math.min(widestWindowBytes, windowBytes + batch.length());
            if (spare.size() < WINDOW_BATCHES) {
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
        windowBytes = firstWindowBytes;
    }

    boolean awaitsCommit() {
        return !sent.isEmpty();
    }

    long pendingBytes() {
        return closedBytes + (filling == null ? 0 : filling.length());
    }

    private void stopFilling() {
        closedBytes += filling.length();
        filling = null;
    }
}
