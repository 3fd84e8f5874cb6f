package meridian.reference.model;

import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.Stream;

/** What the fund and counterparties have paid for a family, and a bust repays (docs/rules/corrections.md). There are none before version 7. */
final class BorneLosses {
    /** @param isolatedBook null for the cross pools */
    private record Bearer(Account head, Instrument isolatedBook) {}

    private record Loss(long amount, long executions) {}

    private final Venue venue;
    private final Map<Bearer, Loss> losses = new HashMap<>();

    BorneLosses(Venue venue) {
        this.venue = venue;
    }

    void add(Pool pool, long amount) {
        if (venue.version >= 7 && amount > 0) {
            losses.merge(
                    new Bearer(pool.account.head(), pool.isolated == null ? null : pool.isolated.instrument),
                    new Loss(amount, venue.lastExecutionId),
                    (earlier, more) -> new Loss(earlier.amount + more.amount, more.executions));
            recount();
        }
    }

    /** What a bust of that execution may collect. */
    long owed(Account account, Instrument book, long executionId) {
        return collectable(account, book, executionId).stream()
                .mapToLong(bearer -> losses.get(bearer).amount)
                .sum();
    }

    /** It moves no money. */
    void repay(Account account, Instrument book, long executionId, long amount) {
        long left = amount;
        for (Bearer bearer : collectable(account, book, executionId)) {
            Loss loss = losses.remove(bearer);
            if (loss.amount > left) {
                losses.put(bearer, new Loss(loss.amount - left, loss.executions));
            }
            left = Math.max(0, left - loss.amount);
        }
        recount();
    }

    void forget() {
        losses.clear();
        recount();
    }

    private List<Bearer> collectable(Account account, Instrument book, long executionId) {
        return Stream.of(new Bearer(account.head(), book), new Bearer(account.head(), null))
                .filter(bearer -> losses.containsKey(bearer) && executionId <= losses.get(bearer).executions)
                .toList();
    }

    private void recount() {
        venue.memory.apply(counts -> counts.borneLosses = losses.size());
    }
}
