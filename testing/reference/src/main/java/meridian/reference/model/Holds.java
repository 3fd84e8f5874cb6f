package meridian.reference.model;

import meridian.protocol.sbe.InstrumentStatus;
import meridian.protocol.sbe.RejectReason;

/** Section 9, "Holds". */
final class Holds {
    private final Venue venue;
    private final Auctions auctions;

    Holds(Venue venue, Auctions auctions) {
        this.venue = venue;
        this.auctions = auctions;
    }

    static void requireConfirmedAccess(Venue venue) {
        venue.check(!venue.accessUnconfirmed, RejectReason.AccessUnconfirmed, Case.REFUSED_FOR_UNCONFIRMED_ACCESS);
    }

    void closeBooks() {
        for (Instrument book : venue.instruments.values()) {
            if (book.status == InstrumentStatus.Open || book.auction != null || book.awaitsClocks) {
                auctions.setStatus(book, InstrumentStatus.CancelOnly);
            }
        }
    }

    void afterALoss() {
        venue.accessUnconfirmed = true;
        closeBooks();
    }

    void confirmAccess() {
        venue.countIf(venue.accessUnconfirmed, Case.ACCESS_CONFIRMED);
        venue.accessUnconfirmed = false;
    }

    void doubtTheClocks() {
        venue.clocksInDoubt = true;
        for (Instrument book : venue.instruments.values()) {
            if (book.status == InstrumentStatus.Uncrossing) {
                auctions.begin(book, 1_000);
            } else if (book.status == InstrumentStatus.Open) {
                auctions.setStatus(book, InstrumentStatus.CancelOnly);
                book.awaitsClocks = true;
            }
        }
    }

    void onEmptyTick() {
        venue.clocksInDoubt = false;
        for (Instrument book : venue.instruments.values()) {
            if (book.awaitsClocks) {
                venue.count(Case.BOOK_OPENED_BY_CLOCKS);
                auctions.setStatus(book, InstrumentStatus.Open);
            }
        }
    }
}
