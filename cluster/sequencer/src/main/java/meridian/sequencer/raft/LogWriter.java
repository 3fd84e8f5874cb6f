package meridian.sequencer.raft;

import java.io.IOException;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.locks.LockSupport;
import meridian.platform.Daemons;
import meridian.sequencer.rejoin.Position;
import org.apache.ratis.proto.RaftProtos.LogEntryProto;
import org.apache.ratis.thirdparty.com.google.common.util.concurrent.Uninterruptibles;

/**
 * The thread that makes the disk follow the {@link LogMemory}. Each round writes all that has been added since the last, and fsyncs
 * once. Callers hold the memory's lock, which this thread never holds while it waits for the disk.
 */
final class LogWriter {
    private static final long NO_CUT = Long.MAX_VALUE;

    /** So that a member which is catching up acknowledges as it goes. */
    private static final int ROUND_BYTES = 1 << 20;

    private final LogMemory memory;
    private final Segments segments;
    private final Hooks hooks;
    private final Runnable afterSync;
    private final Thread thread;
    private final List<LogEntryProto> round = new ArrayList<>();

    // Guarded by the memory.
    private final Deque<Waiter> waiters = new ArrayDeque<>();
    private long cutIndex = NO_CUT;
    private Throwable failure;

    private volatile long syncedIndex;
    private volatile boolean hasWork;
    private volatile boolean closing;

    private record Waiter(long index, CompletableFuture<Long> synced) {}

    LogWriter(LogMemory memory, Segments segments, Hooks hooks, Runnable afterSync) {
        this.memory = memory;
        this.segments = segments;
        this.hooks = hooks;
        this.afterSync = afterSync;
        thread = new Daemons("raft-log").newThread(this::run);
    }

    /** The memory and the disk hold the same. */
    void start() {
        syncedIndex = memory.nextIndex() - 1;
        thread.start();
    }

    /** For any thread, without the lock. */
    long syncedIndex() {
        return syncedIndex;
    }

    /** For any thread, without the lock, which the woken thread needs. */
    void wakeUp() {
        hasWork = true;
        LockSupport.unpark(thread);
    }

    /** Completes on the log's thread, unless the entry is on disk already. Fails if the entry is taken back first. */
    CompletableFuture<Long> whenSynced(long index) {
        if (failure != null) {
            return CompletableFuture.failedFuture(failure);
        } else if (index <= syncedIndex) {
            return CompletableFuture.completedFuture(index);
        }
        // Answers leave in the order of their requests, also for a copy of older entries.
        long awaited =
                waiters.isEmpty() ? index : Math.max(index, waiters.getLast().index());
        waiters.add(new Waiter(awaited, new CompletableFuture<>()));
        return waiters.getLast().synced();
    }

    /** Returns what waited for those entries, which the caller fails once it has let go of the lock. */
    List<CompletableFuture<Long>> cutFrom(long index) {
        cutIndex = Math.min(cutIndex, index);
        syncedIndex = Math.min(syncedIndex, index - 1);
        List<CompletableFuture<Long>> inVain = new ArrayList<>();
        while (!waiters.isEmpty() && waiters.getLast().index() >= index) {
            inVain.add(waiters.removeLast().synced());
        }
        return inVain;
    }

    private void run() {
        try (segments) {
            while (awaitWork()) {
                writeRound();
            }
            end(new IOException("the log is closed"));
        } catch (IOException | RuntimeException | Error e) {
            hooks.onLogFailure(e);
            end(e);
        }
    }

    private boolean awaitWork() {
        for (long startNanos = System.nanoTime(); !closing && !hasWork; ) {
            if (System.nanoTime() - startNanos < hooks.keeper().spinNanos()) {
                Thread.onSpinWait();
            } else {
                LockSupport.park();
            }
        }
        return hasWork;
    }

    private void writeRound() throws IOException {
        hasWork = false;
        long cut;
        Position kept;
        synchronized (memory) {
            cut = cutIndex;
            cutIndex = NO_CUT;
            kept = new Position(memory.termAt(syncedIndex), syncedIndex);
            gather();
        }
        if (cut != NO_CUT) {
            hooks.keeper().onSynced(kept);
            segments.cutFrom(cut);
        }
        if (round.isEmpty()) {
            return;
        }
        hooks.keeper().beforeWriting();
        for (LogEntryProto entry : round) {
            segments.append(entry);
        }
        segments.force();
        LogEntryProto last = round.get(round.size() - 1);
        round.clear();
        hooks.keeper().onSynced(new Position(last.getTerm(), last.getIndex()));
        announce(last.getIndex());
    }

    private void gather() {
        long index = syncedIndex + 1;
        for (int bytes = 0; index < memory.nextIndex() && bytes < ROUND_BYTES; index++) {
            LogEntryProto entry = memory.recent(index);
            round.add(entry);
            bytes += entry.getSerializedSize();
        }
        if (index < memory.nextIndex()) {
            hasWork = true;
        }
    }

    private void announce(long writtenIndex) {
        synchronized (memory) {
            syncedIndex = Math.min(writtenIndex, cutIndex - 1);
            memory.onSynced(syncedIndex);
        }
        afterSync.run();
        for (Waiter waiter = nextDone(); waiter != null; waiter = nextDone()) {
            waiter.synced().complete(waiter.index());
        }
    }

    private Waiter nextDone() {
        synchronized (memory) {
            return waiters.isEmpty() || waiters.element().index() > syncedIndex ? null : waiters.remove();
        }
    }

    /** A failure is final: after a failed write or fsync nobody can say what the file holds. */
    private void end(Throwable cause) {
        List<Waiter> inVain;
        synchronized (memory) {
            failure = cause;
            inVain = List.copyOf(waiters);
            waiters.clear();
        }
        inVain.forEach(waiter -> waiter.synced().completeExceptionally(cause));
    }

    /** Returns once the thread has written what it was given, and can no longer touch the files. Not under the lock. */
    void close() {
        closing = true;
        LockSupport.unpark(thread);
        if (thread != Thread.currentThread()) {
            Uninterruptibles.joinUninterruptibly(thread);
        }
    }
}
