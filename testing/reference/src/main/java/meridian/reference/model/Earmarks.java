package meridian.reference.model;

import java.util.HashMap;
import java.util.List;
import java.util.Map;

/** What the fund will have to pay for bankrupt cross pools that still have a position (section 8, "Shortfalls"). There are none before version 7. */
final class Earmarks {
    private final Venue venue;
    private final Map<Pool, Long> positive = new HashMap<>();

    Earmarks(Venue venue) {
        this.venue = venue;
    }

    long ofAllBut(Pool pool) {
        return positive.values().stream().mapToLong(Long::longValue).sum() - positive.getOrDefault(pool, 0L);
    }

    void workOut(Pool pool) {
        if (venue.version < 7 || pool.isolated != null) {
            return;
        }
        boolean hasNone = pool.isHealthy() || pool.positions() == 0;
        long earmark = hasNone ? 0 : -(pool.equity() + pool.holds() + pool.sum(Liquidation::loss));
        venue.countIf(earmark > 0, Case.FUND_EARMARKED);
        set(pool, earmark);
    }

    void onShortfallPaid(Pool pool) {
        set(pool, 0);
    }

    void onTick() {
        long turn = venue.nowNanos / 100_000_000 % (1 + venue.highestAccountId / 20_000);
        List.copyOf(positive.keySet()).stream()
                .filter(pool -> pool.account.id / 20_000 == turn)
                .forEach(this::workOut);
    }

    void forget() {
        List.copyOf(positive.keySet()).forEach(pool -> set(pool, 0));
    }

    private void set(Pool pool, long earmark) {
        positive.compute(pool, (same, before) -> earmark > 0 ? earmark : null);
        venue.memory.apply(counts -> counts.earmarks = positive.size());
    }
}
