package meridian.operator.cluster;

import java.time.Duration;
import java.util.Optional;
import java.util.concurrent.atomic.AtomicReference;
import java.util.function.Consumer;
import java.util.function.Supplier;
import meridian.operator.OperatorException;

/** Waiting for a condition that can explain itself. */
public final class Await {
    private static final Duration RETRY_INTERVAL = Duration.ofMillis(40);

    private Await() {}

    /** Returns once there is no reason left to wait; after the timeout, throws with the last reason given. */
    public static void until(String goal, Duration timeout, Supplier<Optional<String>> whyNot) {
        until(goal, timeout, awaited -> {}, whyNot);
    }

    /** @param notices is given the goal and the reason after each look in vain */
    public static void until(
            String goal, Duration timeout, Consumer<String> notices, Supplier<Optional<String>> whyNot) {
        long deadlineNanos = System.nanoTime() + timeout.toNanos();
        for (Optional<String> reason = whyNot.get(); reason.isPresent(); reason = whyNot.get()) {
            if (System.nanoTime() - deadlineNanos > 0) {
                throw new OperatorException("waited " + timeout.toSeconds() + " s for " + goal + ": " + reason.get());
            }
            notices.accept(goal + ": " + reason.get());
            pause(RETRY_INTERVAL);
        }
    }

    /** Returns the first thing that a search finds; after the timeout, throws with the reason. */
    public static <T> T found(String goal, Duration timeout, String whyNot, Supplier<Optional<T>> search) {
        AtomicReference<Optional<T>> found = new AtomicReference<>();
        until(goal, timeout, () -> {
            found.set(search.get());
            return unless(found.get().isPresent(), whyNot);
        });
        return found.get().orElseThrow();
    }

    public static Optional<String> unless(boolean satisfied, String reason) {
        return satisfied ? Optional.empty() : Optional.of(reason);
    }

    public static void pause(Duration duration) {
        try {
            Thread.sleep(duration.toMillis());
        } catch (InterruptedException e) {
            Thread.currentThread().interrupt();
            throw new OperatorException("interrupted", e);
        }
    }
}
