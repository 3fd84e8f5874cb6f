package meridian.core.theft;

/** Judges a liquidation that overdraws the fund: that must be because the other side could give no more, and never by rounding. */
final class DebtJudge {
    private final Ledger ledger;
    private final Verdict verdict;

    /** Of the current liquidation. */
    private boolean hasBegun;

    private boolean needsOthers;
    private boolean isExcused;
    private boolean hasTakenAll;
    private boolean hasConcession;

    DebtJudge(Ledger ledger, Verdict verdict) {
        this.ledger = ledger;
        this.verdict = verdict;
    }

    /** The other side of a book answers only for what the account has lost there. */
    void beforeLiquidated(Account account, Fill fill) {
        if (!hasBegun) {
            long missing = -(account.now().worth() + ledger.fund);
            long lost = -account.position(fill.book()).unrealised();
            needsOthers = missing > 0;
            isExcused |= ledger.fund < 0
                    || (needsOthers
                            && (account.before.positions() > 1
                                    || lost < missing + fill.book().listing.slack()));
        }
        hasBegun = true;
    }

    void beforeDeleveraged(Account counterparty, Fill fill) {
        Listing listing = fill.book().listing;
        Position position = counterparty.position(fill.book());
        long given = Math.abs(fill.price() - fill.book().mark);
        long spare = counterparty.now().equity() - counterparty.now().maintenance();
        hasConcession |= given > 0;
        hasTakenAll |= listing.up(given + 1, Math.abs(position.size)) > position.unrealised()
                || listing.up(given + 1, fill.quantity()) > spare
                || fill.price() <= listing.units().tick()
                || fill.price() >= listing.maxPrice();
    }

    /** @param isLiquidated if not, the fund has paid for somebody whom a fill left with a shortfall */
    void afterPayment(Account account, boolean isLiquidated) {
        if (!isLiquidated) {
            isExcused = true;
            return;
        }
        if (hasBegun && !isExcused && !(needsOthers && hasTakenAll)) {
            verdict.reachedIf(hasConcession, Event.OTHER_SIDE_PAID_ALL);
            if (ledger.fund < 0) {
                verdict.broken(Promise.NO_DEBT_BY_ROUNDING, "%s has left the fund at %d", account, ledger.fund);
            }
        }
        hasBegun = false;
        isExcused = false;
        hasTakenAll = false;
        hasConcession = false;
    }
}
