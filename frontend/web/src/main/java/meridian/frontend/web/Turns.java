package meridian.frontend.web;

import java.util.ArrayDeque;
import java.util.HashMap;
import java.util.Map;
import java.util.Queue;
import java.util.concurrent.Executor;

/** Shares threads among owners. Each has only so many tasks running or in the common queue, so none waits for another's backlog. For any thread. */
final class Turns<O> {
    private static final class Line {
        final Queue<Runnable> waiting = new ArrayDeque<>();
        int started;
    }

    private final int mostPerOwner;
    private final Map<O, Line> lines = new HashMap<>();

    Turns(int mostPerOwner) {
        this.mostPerOwner = mostPerOwner;
    }

    /** @param threads must run each that it is given, and none on the caller's thread */
    Executor of(O owner, Executor threads) {
        return task -> {
            Runnable turn = () -> threads.execute(() -> run(owner, task));
            if (mayStart(owner, turn)) {
                turn.run();
            }
        };
    }

    private synchronized boolean mayStart(O owner, Runnable turn) {
        Line line = lines.computeIfAbsent(owner, first -> new Line());
        if (line.started == mostPerOwner) {
            line.waiting.add(turn);
            return false;
        }
        line.started++;
        return true;
    }

    private void run(O owner, Runnable task) {
        try {
            task.run();
        } finally {
            next(owner).run();
        }
    }

    private synchronized Runnable next(O owner) {
        Line line = lines.get(owner);
        if (!line.waiting.isEmpty()) {
            return line.waiting.remove();
        }
        if (--line.started == 0) {
            lines.remove(owner);
        }
        return () -> {};
    }
}
