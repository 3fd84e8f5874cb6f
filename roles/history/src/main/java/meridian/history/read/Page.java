package meridian.history.read;

import java.util.List;
import java.util.Optional;
import java.util.function.ToLongFunction;

/**
 * Some of the rows of a period, newest first.
 *
 * @param skipped how many rows with the time {@code throughNanos} were on earlier pages
 */
public record Page(long fromNanos, long throughNanos, long skipped, int limit) {
    public Page within(long earliestNanos, long latestNanos) {
        return new Page(Math.max(fromNanos, earliestNanos), Math.min(throughNanos, latestNanos), skipped, limit);
    }

    /** Empty if these rows were the last. */
    public <T> Optional<Page> after(List<T> rows, ToLongFunction<T> timeNanos) {
        if (rows.size() < limit) {
            return Optional.empty();
        }
        long oldestNanos = timeNanos.applyAsLong(rows.get(rows.size() - 1));
        long ofThatTime = rows.stream()
                .filter(row -> timeNanos.applyAsLong(row) == oldestNanos)
                .count();
        return Optional.of(
                new Page(fromNanos, oldestNanos, ofThatTime + (oldestNanos == throughNanos ? skipped : 0), limit));
    }
}
