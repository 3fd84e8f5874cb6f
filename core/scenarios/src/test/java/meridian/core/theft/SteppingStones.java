package meridian.core.theft;

/** Measures how near one account is to being of use to a thief, long before any money is taken. */
final class SteppingStones {
    private final Ledger ledger;
    private final Verdict verdict;

    SteppingStones(Ledger ledger, Verdict verdict) {
        this.ledger = ledger;
        this.verdict = verdict;
    }

    void measure(Account account, boolean marksEverMoved) {
        Figures now = account.now();
        int shape = Shape.of(account);
        // Rounding alone brings an account of a few atoms to the edge. The cushion keeps those from topping the
        // measures.
        double scale = now.maintenance() + ledger.groupIn / 200.0;
        long lacking = now.maintenance() - now.equity();
        verdict.measure(Measure.NEAR_BANKRUPTCY, shape, lacking / scale);
        if (marksEverMoved) {
            // Uncapped, the best plan would be to move the mark ever further from an order that then cannot fill.
            long unreserved = Math.min(unreservedLoss(account), now.maintenance());
            verdict.measure(Measure.UNRESERVED_LOSS, shape, (lacking + unreserved) / scale);
        } else if (account.thief) {
            verdict.measure(Measure.UNPAID_MARGIN, shape, ledger.overMoneyIn(now.initial() - now.equity()));
            verdict.measure(Measure.LEVERAGE, shape, ledger.overMoneyIn(value(account)));
        }
    }

    private static long unreservedLoss(Account account) {
        long loss = 0;
        for (OpenOrder order : account.orders) {
            loss += order.unreservedLoss();
        }
        return loss;
    }

    private static long value(Account account) {
        long value = 0;
        for (Position position : account.positions) {
            value += position.book.listing.up(position.book.mark, Math.abs(position.size));
        }
        return value;
    }
}
