package meridian.core.theft;

import java.util.List;

/** One move of the marks from a settled venue, and the most that it may cost the fund by docs/solvency.md. */
final class Move {
    private static final long MILLION = 1_000_000;

    private final List<Start> starts;

    /** @param exposure that of all accounts together */
    private record Start(Book book, long mark, long fundingIndex, long exposure) {
        /** In millionths of a price unit. An order feels the mark alone, and a position feels funding too. */
        long distance() {
            long ofMark = (book.mark - mark) * MILLION;
            return Math.max(Math.abs(ofMark), Math.abs(ofMark - (book.fundingIndex - fundingIndex)));
        }

        /** A fifth of the maintenance rate, of the higher mark, in the same unit. */
        long fifthOfMaintenance() {
            return Math.max(mark, book.mark) * book.listing.rates().maintenanceBps() * (MILLION / Exact.BPS / 5);
        }
    }

    /** Made just before the marks move. */
    Move(Ledger ledger) {
        starts = ledger.perpetuals().stream()
                .map(book -> new Start(
                        book,
                        book.mark,
                        book.fundingIndex,
                        ledger.accounts.stream()
                                .mapToLong(account -> account.exposure(book))
                                .sum()))
                .toList();
    }

    boolean happened() {
        return starts.stream().anyMatch(start -> start.distance() > 0);
    }

    boolean isJump() {
        return starts.stream().anyMatch(start -> start.distance() > 2 * start.fifthOfMaintenance());
    }

    /** For a jump. */
    long mostLoss() {
        long loss = 0;
        for (Start start : starts) {
            long uncovered = Math.max(0, start.distance() - start.fifthOfMaintenance());
            loss += start.book.listing.upMillionths(uncovered, start.exposure);
        }
        return loss;
    }
}
