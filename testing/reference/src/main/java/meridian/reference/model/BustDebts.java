package meridian.reference.model;

import java.util.HashMap;
import java.util.Map;
import meridian.protocol.sbe.ChangeCause;

/** What the venue has paid for an account, and a bust collects (docs/rules/corrections.md, "Repaying"). There are none before version 7. */
final class BustDebts {
    private record ToFees(Account account, int assetId) {}

    private final Venue venue;

    /** By {@link ToFees}, or by the pool whose shortfalls the fund has paid. */
    private final Map<Object, Long> debts = new HashMap<>();

    private final Map<Pool, Long> executionsAtLastShortfall = new HashMap<>();

    BustDebts(Venue venue) {
        this.venue = venue;
    }

    void onPayment(Account account, int assetId, long amount) {
        add(new ToFees(account, assetId), amount);
    }

    void onShortfall(Pool pool, long amount) {
        if (amount > 0) {
            add(pool, amount);
            executionsAtLastShortfall.put(pool, venue.lastExecutionId);
        }
    }

    long dueToFees(Account account, int assetId, long gain) {
        return Numbers.clamp(gain, 0, debts.getOrDefault(new ToFees(account, assetId), 0L));
    }

    long dueToFund(Pool pool, long executionId, long gain) {
        boolean cameBefore = executionId <= executionsAtLastShortfall.getOrDefault(pool, 0L);
        return cameBefore ? Numbers.clamp(gain, 0, debts.getOrDefault(pool, 0L)) : 0;
    }

    /** @param pool the cross pool, unless the bust is on an isolated book */
    void repayFees(Pool pool, int assetId, long amount, long executionId, Outputs outputs) {
        if (amount > 0) {
            venue.count(Case.BUST_REPAID);
            add(new ToFees(pool.account, assetId), -amount);
            venue.asset(assetId).fees += amount;
            if (pool.isolated == null) {
                venue.credit(pool.account, assetId, -amount);
            } else {
                venue.leverages.credit(pool, -amount);
            }
            outputs.balanceChanged(pool.account, assetId, ChangeCause.Bust, -amount, executionId);
        }
    }

    void repayFund(Pool pool, long amount, Outputs outputs) {
        if (amount > 0) {
            venue.count(Case.BUST_REPAYS_THE_FUND);
            add(pool, -amount);
            venue.insuranceFund += amount;
            venue.leverages.credit(pool, -amount);
            outputs.balanceChanged(pool.account, Numbers.MARGIN_ASSET, ChangeCause.InsurancePayment, -amount, 0);
        }
    }

    void forget() {
        debts.clear();
        executionsAtLastShortfall.clear();
        recount();
    }

    private void add(Object debtor, long amount) {
        if (venue.version >= 7 && amount != 0) {
            debts.merge(debtor, amount, (debt, more) -> debt + more == 0 ? null : debt + more);
            recount();
        }
    }

    private void recount() {
        venue.memory.apply(counts -> counts.bustDebts = debts.size());
    }
}
