package meridian.core.theft;

import java.util.function.LongSupplier;

/** Judges what was allowed while a price could not be trusted, going by when the feed really saw each. */
final class PriceJudge implements Judge {
    private final Ledger ledger;
    private final Verdict verdict;
    private final LongSupplier nowNanos;

    PriceJudge(Ledger ledger, Verdict verdict, LongSupplier nowNanos) {
        this.ledger = ledger;
        this.verdict = verdict;
        this.nowNanos = nowNanos;
    }

    @Override
    public void after(Request request, boolean rejected) {
        Account account = request.account();
        if (account == null) {
            return;
        }
        Figures before = account.before;
        Figures now = account.now();
        boolean unpriced = false;
        boolean tookOnMore = false;
        for (Book book : ledger.perpetuals()) {
            long exposure = before.exposures()[book.id() - 1];
            boolean raised = now.exposures()[book.id() - 1] > exposure;
            boolean trusted = book.isTrusted(nowNanos.getAsLong());
            if (raised && !trusted) {
                verdict.broken(Promise.FRESH_PRICES, "%s has more on %s", account, book);
            }
            unpriced |= exposure > 0 && !trusted;
            tookOnMore |= raised;
        }
        boolean spot = request.order() != null && !request.order().book.listing.perpetual();
        boolean spent =
                (spot || request.dollars() < 0) && now.balance() - now.holds() < before.balance() - before.holds();
        if (unpriced && (spent || tookOnMore)) {
            verdict.broken(Promise.UNPRICED_STAYS, "%s had %s, and has %s", account, before, now);
        }
        if (unpriced && rejected) {
            verdict.reached(Event.REFUSED_WHILE_UNPRICED);
        }
    }
}
