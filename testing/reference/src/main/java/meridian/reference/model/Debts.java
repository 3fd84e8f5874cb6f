package meridian.reference.model;

import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;

/** What corrections have cost the fee balance, by family and asset (docs/rules/transfers.md). There are none until version 7 is final. */
final class Debts {
    private static final class Debt {
        final long sequence;
        long amount;

        Debt(long sequence, long amount) {
            this.sequence = sequence;
            this.amount = amount;
        }
    }

    private record Debtor(Account head, int assetId) {}

    private final Venue venue;

    /** Oldest first. */
    private final Map<Debtor, List<Debt>> debts = new HashMap<>();

    Debts(Venue venue) {
        this.venue = venue;
    }

    void add(Account account, int assetId, long amount) {
        if (venue.finalVersion >= 7 && amount > 0) {
            debts.computeIfAbsent(new Debtor(account.head(), assetId), first -> new ArrayList<>())
                    .add(new Debt(venue.sequence, amount));
            venue.memory.apply(counts -> counts.transfers++);
        }
    }

    /** Of the debts that arose after that record. */
    long owed(Account account, int assetId, long afterSequence) {
        return after(account, assetId, afterSequence).stream()
                .mapToLong(debt -> debt.amount)
                .sum();
    }

    /** It moves no money. */
    void repay(Account account, int assetId, long afterSequence, long amount) {
        long left = amount;
        for (Debt debt : after(account, assetId, afterSequence)) {
            long part = Math.min(left, debt.amount);
            debt.amount -= part;
            left -= part;
        }
    }

    private List<Debt> after(Account account, int assetId, long sequence) {
        return debts.getOrDefault(new Debtor(account.head(), assetId), List.of()).stream()
                .filter(debt -> debt.sequence > sequence)
                .toList();
    }
}
