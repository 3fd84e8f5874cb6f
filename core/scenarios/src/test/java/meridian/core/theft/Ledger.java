package meridian.core.theft;

import java.util.ArrayList;
import java.util.List;
import meridian.protocol.sbe.Liquidity;

/** The venue's money, as its transfers and outputs say that it must be. It records, and decides nothing. */
final class Ledger {
    final List<Book> books;
    /** By ID, and then the isolated pools. */
    final List<Account> accounts = new ArrayList<>();

    /** Deposits less withdrawals. */
    long dollarsHeld;

    long coinsHeld;
    long fees;
    long coinFees;
    long fund;
    /** All that the fund has paid. Penalties do not lessen it. */
    long fundPaid;
    /** Taken from balances, less that paid to them. */
    long fundingTaken;

    long groupIn;
    long groupOut;
    /** Dollars that honest traders lost in fills of their own orders, or of their own liquidation, and that they or the fee balance lost by corrections. */
    long honestLoss;

    /** From an isolated fill to the end of its record, the margin of that position is a guess. */
    boolean isGuessing;

    Ledger(Scenario scenario) {
        books = scenario.listings().stream().map(Book::new).toList();
        for (int id = 1; id <= scenario.accounts(); id++) {
            accounts.add(
                    new Account(id, id <= scenario.thieves(), scenario.firmBps().get(id - 1), books));
        }
        for (int id = 1; id < scenario.marketMaker() - (scenario.backstops() ? 1 : 0) && scenario.isolates(); id += 2) {
            Account pool = new Account(id, account(id).thief, account(id).firmBps, books);
            pool.cross = account(id);
            pool.cross.isolated = pool;
            accounts.add(pool);
        }
    }

    Book book(int id) {
        return books.get(id - 1);
    }

    List<Book> perpetuals() {
        return books.subList(0, Scenario.PERPETUALS);
    }

    Account account(int id) {
        return accounts.get(id - 1);
    }

    void transfer(Request request) {
        Account account = request.account();
        long dollars = request.dollars();
        if (request.kind() == Request.Kind.MOVE) {
            return;
        }
        dollarsHeld += dollars;
        coinsHeld += request.coins();
        if (request.kind() == Request.Kind.FUND) {
            fund += dollars;
        } else if (account == null) {
            fees += dollars;
            coinFees += request.coins();
        } else {
            account.balance += dollars;
            account.coins += request.coins();
            account.changed();
            groupIn += account.thief ? Math.max(0, dollars) : 0;
            groupOut += account.thief ? Math.max(0, -dollars) : 0;
        }
    }

    void move(Account from, Account to, long dollars) {
        from.balance -= dollars;
        to.balance += dollars;
        from.changed();
        to.changed();
    }

    void payFromFees(Account account, int asset, long amount) {
        long dollars = asset == Scenario.DOLLARS ? amount : 0;
        fees -= dollars;
        coinFees -= amount - dollars;
        account.balance += dollars;
        account.cross.coins += amount - dollars;
        honestLoss += account.thief ? dollars : 0;
        account.changed();
    }

    /** For either end of a move that a correction makes within a family. */
    void gather(Account account, int asset, long amount) {
        long dollars = asset == Scenario.DOLLARS ? amount : 0;
        account.balance += dollars;
        account.coins += amount - dollars;
        account.changed();
    }

    /** Out of the fund, or if it is negative back into it. */
    void payFromFund(Account account, long dollars) {
        fund -= dollars;
        account.balance += dollars;
        account.changed();
    }

    void settle(Account account, Fill fill, Request request) {
        fees += fill.fee();
        fundingTaken +=
                fill.book().listing.perpetual() ? account.position(fill.book()).owed() : 0;
        if (fill.liquidity() == Liquidity.Bust) {
            honestLoss += (account.thief ? 0 : fill.loss()) - fill.fee();
        } else if (!account.thief && (fill.order() != null || request.liquidates(account))) {
            honestLoss += fill.loss();
        }
        account.settle(fill);
    }

    void liquidated(Account account, long penalty, long paid) {
        account.balance += paid - penalty;
        fund += penalty - paid;
        fundPaid += paid;
    }

    boolean settled() {
        for (Account account : accounts) {
            if (!account.now().settled()) {
                return false;
            }
        }
        return true;
    }

    /** What bankrupt accounts owe. */
    long deficits() {
        long deficits = 0;
        for (Account account : accounts) {
            deficits += Math.max(0, -account.now().equity());
        }
        return deficits;
    }

    long cover() {
        return fund + fees - deficits();
    }

    double overMoneyIn(long dollars) {
        return (double) dollars / Math.max(1, groupIn);
    }
}
