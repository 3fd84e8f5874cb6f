package meridian.marketdata.snapshot;

import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.List;
import java.util.Queue;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import meridian.protocol.sbe.BookView;
import meridian.replica.ReplicaContext;
import org.agrona.DirectBuffer;

/**
 * Makes snapshots one step in each cycle, so that live subscribers are served in between. All who ask meanwhile share
 * one, and a large one is shared for a second more: it splices just as exactly, with a little more replayed after it.
 */
public final class Snapshots {
    private static final int LARGE_ENTRIES = 5_000;
    private static final long SHARE_NANOS = TimeUnit.SECONDS.toNanos(1);

    /** Every feed message is shown to each of these. */
    private static final int MAX_RUNNING = 4;

    private final ReplicaContext replica;
    private final Queue<Job> waiting = new ArrayDeque<>();
    private final List<Job> running = new ArrayList<>();
    private final Queue<Job> shared = new ArrayDeque<>();

    public Snapshots(ReplicaContext replica) {
        this.replica = replica;
    }

    /** Completed on the replica's thread. The instrument must be listed. */
    public CompletableFuture<Snapshot> of(int instrumentId, BookView view) {
        for (Iterable<Job> jobs : List.of(shared, running, waiting)) {
            for (Job job : jobs) {
                if (job.instrumentId == instrumentId && job.view == view) {
                    return job.result;
                }
            }
        }
        Job job = new Job(instrumentId, view);
        waiting.add(job);
        return job.result;
    }

    /** Takes every certified feed message. */
    public void onFeed(int instrumentId, DirectBuffer message, int offset) {
        for (int index = 0; index < running.size(); index++) {
            running.get(index).onFeed(instrumentId, message, offset);
        }
    }

    public int poll(long nowNanos) {
        while (!shared.isEmpty() && nowNanos - shared.peek().finishedAtNanos > SHARE_NANOS) {
            shared.remove();
        }
        if (running.size() < MAX_RUNNING && !waiting.isEmpty()) {
            running.add(waiting.remove());
        }
        int work = 0;
        for (int index = running.size() - 1; index >= 0; index--) {
            Job job = running.get(index);
            work += job.step();
            if (job.result.isDone()) {
                running.remove(index);
                job.finishedAtNanos = nowNanos;
                if (job.result.join().entries() >= LARGE_ENTRIES) {
                    shared.add(job);
                }
            }
        }
        return work;
    }

    /** First copies, then writes. */
    private final class Job {
        final int instrumentId;
        final BookView view;
        final CompletableFuture<Snapshot> result = new CompletableFuture<>();
        long finishedAtNanos;
        private BookCopy copy;
        private SnapshotEncoder writer;

        Job(int instrumentId, BookView view) {
            this.instrumentId = instrumentId;
            this.view = view;
        }

        void onFeed(int ofInstrumentId, DirectBuffer message, int offset) {
            if (ofInstrumentId == instrumentId && writer == null) {
                copy.onFeed(message, offset);
            }
        }

        int step() {
            if (copy == null) {
                copy = new BookCopy(replica, instrumentId);
            }
            if (writer == null) {
                int work = copy.step();
                if (!copy.exact()) {
                    return work;
                }
                writer = new SnapshotEncoder(replica, instrumentId, view, copy);
            }
            Snapshot snapshot = writer.step();
            if (snapshot != null) {
                result.complete(snapshot);
            }
            return 1;
        }
    }
}
