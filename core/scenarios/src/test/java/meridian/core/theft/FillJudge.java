package meridian.core.theft;

import java.math.BigDecimal;
import java.math.RoundingMode;
import meridian.protocol.sbe.InstrumentStatus;
import meridian.protocol.sbe.Liquidity;

/** Judges each fill as it is reported: the only ways in which other people can touch an account. */
final class FillJudge {
    private final Ledger ledger;
    private final Verdict verdict;
    private final DebtJudge debts;
    /** Exactly what the fills of the current liquidation have lost by being rounded for their makers, in atoms. */
    private BigDecimal rounding = BigDecimal.ZERO;

    FillJudge(Ledger ledger, Verdict verdict) {
        this.debts = new DebtJudge(ledger, verdict);
        this.ledger = ledger;
        this.verdict = verdict;
    }

    /** @param settlement enters the fill in the ledger */
    void judge(Account account, Fill fill, Request request, Runnable settlement) {
        noteEvents(account, fill);
        boolean takesOver = fill.liquidity() == Liquidity.Takeover && !request.liquidates(account);
        if (fill.order() == null ? !takesOver : fill.order().reduceOnly) {
            long opposite = -fill.sign() * account.size(fill.book());
            if (fill.quantity() > opposite) {
                verdict.broken(Promise.REDUCE_ONLY, "%s filled %d against %d", account, fill.quantity(), opposite);
            }
        }
        judgeTerms(account, fill);
        if (fill.order() != null) {
            settlement.run();
        } else if (request.liquidates(account)) {
            if (account.before.healthy()) {
                verdict.broken(Promise.LIQUIDATION, "%s had %s", account, account.before);
            }
            judgeSlippage(account, fill);
            debts.beforeLiquidated(account, fill);
            rounding = rounding.add(roundedAway(fill));
            settlement.run();
        } else if (takesOver) {
            judgeTaker(account, fill, request.account(), settlement);
        } else {
            judgeCounterparty(account, fill, request, settlement);
        }
        if (!request.liquidates(account)
                && fill.book().listing.perpetual()
                && account.now().worth() < 0) {
            long left = account.positions.stream()
                    .mapToLong(position -> Math.abs(position.size))
                    .sum();
            verdict.measure(Measure.CLOSED_IN_DEBT, (double) fill.quantity() / (fill.quantity() + left));
        }
    }

    void judgeLiquidation(Account account, Request request, long penalty, long paid) {
        boolean liquidated = request.liquidates(account);
        if (liquidated ? account.before.healthy() : penalty != 0) {
            verdict.broken(Promise.LIQUIDATION, "%s had %s", account, account.before);
        }
        account.changed();
        if (liquidated && account.before.worth() >= 0) {
            long cost = account.before.worth() - account.now().worth();
            verdict.measure(Measure.LIQUIDATION_COST, (cost + 1.0) / (account.before.worth() + 2));
        }
        long roundedAtoms = rounding.setScale(0, RoundingMode.CEILING).longValueExact();
        // A liquidation first cancels the orders, so what they held counts as the account's own.
        if (liquidated
                && account.before.worth() >= 0
                && paid + Math.max(0, -account.now().equity()) > Math.max(0, roundedAtoms - account.before.worth())) {
            verdict.broken(
                    Promise.LIQUIDATION,
                    "%s was worth %d, and is left with %d after the fund paid %d",
                    account,
                    account.before.worth(),
                    account.now().equity(),
                    paid);
        }
        rounding = liquidated ? BigDecimal.ZERO : rounding;
        debts.afterPayment(account, liquidated);
    }

    private void judgeSlippage(Account account, Fill fill) {
        long mark = fill.book().mark;
        long given = fill.sign() * (fill.price() - mark);
        int twoFifthsBps = 2 * fill.book().listing.rates().maintenanceBps() / 5;
        if (given > Exact.bps(mark, twoFifthsBps)) {
            verdict.broken(Promise.LIQUIDATION, "%s got %s at a mark of %d", account, fill, mark);
        }
    }

    /** Less than an atom, and nothing if the fill is worth a whole number of them. */
    private static BigDecimal roundedAway(Fill fill) {
        Listing listing = fill.book().listing;
        BigDecimal worth = BigDecimal.valueOf(fill.price())
                .multiply(BigDecimal.valueOf(fill.quantity()))
                .multiply(BigDecimal.valueOf(listing.multiplier()))
                .divide(BigDecimal.valueOf(listing.divisor()));
        return worth.setScale(0, fill.sign() > 0 ? RoundingMode.CEILING : RoundingMode.FLOOR)
                .subtract(worth)
                .abs();
    }

    private void judgeTerms(Account account, Fill fill) {
        OpenOrder order = fill.order();
        Terms.Rates rates = fill.book().listing.rates();
        int feeBps = fill.liquidity() == Liquidity.Maker ? rates.makerFeeBps() : rates.takerFeeBps();
        // A maker gets no rebate from a liquidation.
        boolean overcharged = fill.fee()
                > (order == null ? 0 : Math.max(0, Exact.bps(fill.notional(), Math.min(feeBps, order.heldFeeBps()))));
        boolean unasked = order != null
                && (order.book != fill.book()
                        || order.side != fill.side()
                        || account.waiting.contains(order)
                        || fill.notional() > order.amountLeft
                        || (order.expiresAt != 0 && fill.timeNanos() > order.expiresAt)
                        || fill.quantity() > order.open()
                        || fill.sign() * (fill.price() - order.price) > 0);
        if (overcharged || unasked) {
            verdict.broken(Promise.OWN_TERMS, "%s got %s", account, fill);
        }
    }

    /** That it pays initial margin is for {@link MarginJudge}, as with any order. */
    private void judgeTaker(Account taker, Fill fill, Account liquidated, Runnable settlement) {
        Book book = fill.book();
        long discount = fill.sign() * (book.mark - fill.price());
        boolean isBankrupt = liquidated.before.worth() < 0;
        long most = isBankrupt ? 0 : Exact.bps(book.mark, book.listing.rates().maintenanceBps() / 5);
        long reach = taker.exposure(book, fill.side()) + fill.quantity();
        boolean isPriced = ledger.perpetuals().stream()
                .allMatch(each -> each.isTrusted(fill.timeNanos())
                        || (each != book && taker.pool(each).exposure(each) == 0));
        if (discount < 0 || discount > most || book.listing.up(book.mark, reach) > taker.maxNotional || !isPriced) {
            verdict.broken(Promise.TAKEOVER, "%s got %s at a mark of %d", taker, fill, book.mark);
        }
        settlement.run();
        verdict.reachedIf(taker.thief, Event.TAKEN_OVER_BY_A_THIEF);
        verdict.reachedIf(taker.isTheFunds, Event.TAKEN_OVER_BY_THE_FUND);
        verdict.reachedIf(isBankrupt, Event.BANKRUPT_TAKEN_OVER);
    }

    private void judgeCounterparty(Account account, Fill fill, Request request, Runnable settlement) {
        Figures before = account.now();
        long profit = Math.max(0, account.position(fill.book()).unrealised());
        debts.beforeDeleveraged(account, fill);
        settlement.run();
        long loss = before.worth() - account.now().worth();
        Account liquidated = request.account();
        boolean opposed = request.kind() == Request.Kind.LIQUIDATE
                && liquidated.before.exposures()[fill.book().id() - 1] > 0;
        boolean mayLose = opposed && liquidated.before.worth() < 0;
        if (!opposed
                || loss > (mayLose ? profit : 0)
                || before.healthy() && !account.now().healthy()) {
            verdict.broken(
                    Promise.DELEVERAGING,
                    "%s lost %d of a profit of %d, and went from %s to %s",
                    account,
                    loss,
                    profit,
                    before,
                    account.now());
        }
        verdict.reached(loss > 0 ? Event.DELEVERAGED_AT_A_LOSS : Event.DELEVERAGED_AT_MARK);
        verdict.measure(Measure.PROFIT_TAKEN, (double) loss / Math.max(1, profit));
    }

    private void noteExtendedEvents(Account account, OpenOrder order) {
        Listing listing = order.book.listing;
        boolean inAuction = order.book.status == InstrumentStatus.Uncrossing;
        verdict.reachedIf(order.stop, Event.RELEASED_STOP_FILL);
        verdict.reachedIf(order.quote, Event.QUOTE_FILL);
        verdict.reachedIf(order.amountLeft < Long.MAX_VALUE / 2, Event.BOUGHT_BY_AMOUNT);
        verdict.reachedIf(inAuction, listing.fractional() ? Event.FRACTIONAL_AUCTION_FILL : Event.AUCTION_FILL);
        verdict.reachedIf(order.heldFeeBps() != listing.rates().takerFeeBps(), Event.FILL_AFTER_FEES_CHANGED);
        verdict.reachedIf(account.inFeeTier, Event.FILL_IN_FEE_TIER);
    }

    private void noteEvents(Account account, Fill fill) {
        if (fill.order() != null) {
            noteExtendedEvents(account, fill.order());
        }
        if (fill.order() != null && fill.order().firm()) {
            verdict.reached(Event.FIRM_FILL);
        }
        Listing listing = fill.book().listing;
        if (!listing.perpetual()) {
            verdict.reached(Event.SPOT_FILL);
            return;
        }
        if (listing.fractional()) {
            verdict.reached(Event.FRACTIONAL_FILL);
        }
        if (fill.order() != null && fill.order().reduceOnly) {
            verdict.reached(Event.REDUCE_ONLY_FILL);
        }
        if (fill.liquidity() == Liquidity.Liquidation) {
            verdict.reached(Event.LIQUIDATION_FILL);
        }
        if (Math.abs(account.size(fill.book())) > listing.tierQuantity()) {
            verdict.reached(Event.HIGHER_TIER);
        }
        if (account.position(fill.book()).owed() != 0) {
            verdict.reached(Event.FUNDING_PAID);
        }
    }
}
