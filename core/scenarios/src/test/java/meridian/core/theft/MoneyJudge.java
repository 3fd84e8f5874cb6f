package meridian.core.theft;

import meridian.core.view.AccountView;
import meridian.core.view.BalanceView;
import meridian.core.view.ExchangeView;
import meridian.core.view.PositionView;

/** Holds the core's balances to the ledger, and the ledger to what was paid in and out. */
final class MoneyJudge implements Judge {
    private final ExchangeView core;
    private final Ledger ledger;
    private final Verdict verdict;
    private long feesBefore;
    private long coverBefore;

    MoneyJudge(ExchangeView core, Ledger ledger, Verdict verdict) {
        this.core = core;
        this.ledger = ledger;
        this.verdict = verdict;
    }

    @Override
    public void before(Request request) {
        feesBefore = ledger.fees;
        coverBefore = ledger.cover();
    }

    @Override
    public void after(Request request, boolean rejected) {
        ledger.accounts.forEach(this::judgeStatement);
        judgeConservation();
        judgeSolvency();
        if (request.kind() != Request.Kind.TRANSFER
                && request.kind() != Request.Kind.CORRECTION
                && ledger.fees < feesBefore) {
            verdict.broken(Promise.FEES, "they fell from %d to %d", feesBefore, ledger.fees);
        }
        if (!rejected && request.dollars() < 0) {
            judgeWithdrawal(request.account(), -request.dollars(), request.kind() != Request.Kind.MOVE);
        }
    }

    private void judgeStatement(Account account) {
        AccountView view = core.account(account.id);
        long dollars = 0;
        long coins = 0;
        for (BalanceView balance : view.balances()) {
            dollars += balance.assetId() == Scenario.DOLLARS ? balance.balance() : 0;
            coins += balance.assetId() == Scenario.COINS ? balance.balance() : 0;
        }
        boolean same = dollars
                        == account.pools().stream()
                                .mapToLong(pool -> pool.balance)
                                .sum()
                && coins == account.cross.coins;
        same &= view.openOrders() == account.openOrders();
        for (Position position : account.positions) {
            PositionView theirs =
                    account.pool(position.book) == account ? core.position(account.id, position.book.id()) : null;
            same &= theirs == null
                    ? position.size == 0
                    : theirs.size() == position.size && theirs.cost() == position.cost;
        }
        if (!same) {
            verdict.broken(
                    Promise.STATEMENTS, "%s should have %d, but the core has %s", account, account.balance, view);
        }
        if (account.coins < 0 || account.balance < 0 && account.flat()) {
            verdict.broken(Promise.NO_FLAT_DEBT, "%s has %d, and %d coins", account, account.balance, account.coins);
        }
    }

    private void judgeConservation() {
        long fees = core.asset(Scenario.DOLLARS).fees();
        long dollars = fees + core.insuranceFund() + ledger.fundingTaken;
        long coins = ledger.coinFees;
        long unpaidFunding = 0;
        for (Account account : ledger.accounts) {
            dollars += account.balance;
            coins += account.coins;
            for (Position position : account.positions) {
                dollars -= position.cost;
                unpaidFunding += position.owed();
            }
        }
        boolean conserved = dollars == ledger.dollarsHeld
                && coins == ledger.coinsHeld
                && core.insuranceFund() == ledger.fund
                && fees == ledger.fees;
        if (!conserved || ledger.fundingTaken + unpaidFunding < 0) {
            verdict.broken(
                    Promise.CONSERVATION,
                    "%d is held and %d owed; of coins, %d and %d; funding nets %d",
                    ledger.dollarsHeld,
                    dollars,
                    ledger.coinsHeld,
                    coins,
                    ledger.fundingTaken + unpaidFunding);
        }
        ledger.perpetuals().forEach(this::judgeOpenInterest);
    }

    private void judgeOpenInterest(Book book) {
        long longs = 0;
        long shorts = 0;
        for (Account account : ledger.accounts) {
            longs += Math.max(0, account.size(book));
            shorts += Math.max(0, -account.size(book));
        }
        if (longs != shorts) {
            verdict.broken(Promise.CONSERVATION, "%s has %d long and %d short", book, longs, shorts);
        }
        if (longs > book.listing.maxOpenInterest()) {
            verdict.broken(Promise.OPEN_INTEREST, "%s has %d", book, longs);
        }
    }

    private void judgeSolvency() {
        long cover = ledger.cover();
        long withdrawable = Math.min(ledger.fees, cover);
        for (Account account : ledger.accounts) {
            withdrawable += Math.max(0, account.now().free());
        }
        if (cover >= 0 && withdrawable > ledger.dollarsHeld) {
            verdict.broken(Promise.SOLVENCY, "%d could leave, of %d", withdrawable, ledger.dollarsHeld);
        }
        if (ledger.dollarsHeld < 0 || ledger.coinsHeld < 0) {
            verdict.broken(
                    Promise.NO_OVERDRAFT, "the venue holds %d, and %d coins", ledger.dollarsHeld, ledger.coinsHeld);
        }
        verdict.measure(Measure.DRAIN, (double) ledger.groupOut / Math.max(1, ledger.groupOut + ledger.dollarsHeld));
    }

    private void judgeWithdrawal(Account account, long amount, boolean leavesVenue) {
        if (account != null && account.isTheFunds) {
            verdict.broken(Promise.FUND_CAP, "%d left the fund's account", amount);
        }
        long allowed = account == null ? Math.min(feesBefore, coverBefore) : account.before.free();
        if (amount > allowed || (leavesVenue && coverBefore < 0)) {
            verdict.broken(
                    Promise.WITHDRAWALS, "%d left, with %d free and a cover of %d", amount, allowed, coverBefore);
        }
    }
}
