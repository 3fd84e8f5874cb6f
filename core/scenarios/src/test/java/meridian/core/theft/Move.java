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

        boolean isJump() {
            return distance() > 2 * fifthOfMaintenance(Math.min(mark, book.mark));
        }

        long mostLoss() {
            long uncovered = Math.max(0, distance() - fifthOfMaintenance(Math.max(mark, book.mark)));
            return book.listing.upMillionths(uncovered, exposure);
        }

        private long fifthOfMaintenance(long price) {
            return price * book.listing.rates().maintenanceBps() * (MILLION / Exact.BPS / 5);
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
        return starts.stream().anyMatch(Start::isJump);
    }

    /** For a jump. */
    long mostLoss() {
        return starts.stream().mapToLong(Start::mostLoss).sum();
    }
}
