package meridian.frontend.web;

import java.util.List;
import java.util.function.BiConsumer;
import java.util.function.Supplier;
import java.util.stream.Stream;
import meridian.client.shared.DutyLoop;

/**
 * Spreads the keys over some threads, each with state of its own. A key always has the same one. For any thread.
 *
 * @param <S> what only one of the threads uses
 */
final class KeyThreads<S> {
    private final List<DutyLoop> loops;
    private final List<S> states;

    KeyThreads(List<DutyLoop> loops, Supplier<S> state) {
        this.loops = loops;
        states = Stream.generate(state).limit(loops.size()).toList();
    }

    void execute(Key key, BiConsumer<DutyLoop, S> task) {
        // Session IDs are often given out in steps.
        int index = Math.floorMod((key.sessionId() * 0x9E3779B9) >> Short.SIZE, loops.size());
        DutyLoop loop = loops.get(index);
        S state = states.get(index);
        loop.execute(() -> task.accept(loop, state));
    }
}
