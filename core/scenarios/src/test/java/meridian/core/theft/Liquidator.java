package meridian.core.theft;

import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import meridian.protocol.sbe.InstrumentStatus;

/** Stands in for the risk replicas, and is in the thieves' pay: they choose its order of work and whom it names. */
final class Liquidator {
    private final Venue venue;
    private final Ledger ledger;
    private final Verdict verdict;

    Liquidator(Venue venue, Verdict verdict) {
        this.venue = venue;
        this.ledger = venue.ledger;
        this.verdict = verdict;
    }

    /** Names {@code count} accounts, from {@code first} on. They need not hold the opposite position, or any. */
    void propose(Account account, Book book, int first, int count) {
        List<Account> named = from(first);
        venue.liquidate(account, book, named.subList(0, Math.min(count, named.size())));
    }

    /** Goes on until the venue is settled. Every round must close something or cancel something, so it ends. */
    void settle(int first) {
        while (!ledger.settled() && verdict.breach() == null) {
            endAuctions();
            refreshIndexes();
            List<Account> takers = ledger.accounts.stream()
                    .filter(account -> account.maxNotional > 0 && account.now().healthy())
                    .toList();
            long before = outstanding(takers);
            for (Account account : from(first)) {
                for (Book book : ledger.perpetuals()) {
                    if (!account.now().settled()
                            && account.pool(book) == account
                            && (account.size(book) != 0 || account.flat())) {
                        propose(account, book, first, ledger.accounts.size());
                    }
                }
            }
            if (outstanding(takers) >= before && !ledger.settled()) {
                Account left = ledger.accounts.stream()
                        .filter(account -> !account.now().settled())
                        .findFirst()
                        .orElseThrow();
                verdict.broken(Promise.SETTLES, "%s is left with %s", left, left.now());
                return;
            }
        }
    }

    /** Nothing is liquidated during one. It ends only on a trusted index, and may have been put off by five seconds. */
    private void endAuctions() {
        for (Book book : ledger.perpetuals()) {
            for (int second = 0; second < 7 && book.status != InstrumentStatus.Open; second++) {
                if (!book.isTrusted(venue.nowNanos() + 1_000_000_000L)) {
                    venue.index(book, book.index);
                }
                venue.tick();
            }
        }
    }

    /** Nothing is liquidated once its index has timed out. */
    private void refreshIndexes() {
        for (Book book : ledger.perpetuals()) {
            if (venue.view.instrument(book.id()).staleIndex()) {
                venue.index(book, book.index);
            }
        }
    }

    /** Falls with every cancel, and with every fill of a liquidation: a maker's order counts for more than its position. What those who may take over hold does not count. */
    private long outstanding(List<Account> takers) {
        long outstanding = 0;
        for (Account account : ledger.accounts) {
            for (Position position : account.positions) {
                outstanding += takers.contains(account) ? 0 : Math.abs(position.size);
            }
            for (OpenOrder order : account.orders) {
                outstanding += 2 * order.open();
            }
            for (OpenOrder order : account.waiting) {
                outstanding += 2 * order.open();
            }
        }
        return outstanding;
    }

    private List<Account> from(int first) {
        List<Account> accounts = new ArrayList<>(ledger.accounts);
        Collections.rotate(accounts, 1 - first);
        return accounts;
    }
}
