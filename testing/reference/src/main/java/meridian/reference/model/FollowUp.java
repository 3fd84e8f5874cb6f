package meridian.reference.model;

import java.util.List;
import java.util.function.IntSupplier;
import meridian.protocol.sbe.CancelReason;
import meridian.protocol.sbe.InstrumentStatus;

/** Section 11: the work on a book that is no request, in steps and rounds. */
final class FollowUp {
    private static final int STEP_WORK = 1_000;
    private static final int ROUND_WORK = 5_000;
    private static final long NANOS_PER_WORK = 400;

    private final Venue venue;
    private final Cancelling cancelling;
    private final Stops stops;
    private final Auctions auctions;
    private int lastTurn;
    private long pacedNanos;

    FollowUp(Venue venue, Cancelling cancelling, Stops stops, Auctions auctions) {
        this.auctions = auctions;
        this.venue = venue;
        this.cancelling = cancelling;
        this.stops = stops;
    }

    void onProceed() {
        if (pacedNanos - venue.nowNanos < 2 * Numbers.MILLION) {
            round();
        } else {
            venue.count(Case.PROCEED_TOO_SOON);
        }
    }

    /** For the end of a record that has triggered an order there. */
    void afterTriggering(Instrument book) {
        if (pacedNanos - venue.nowNanos < 10 * Numbers.MILLION) {
            step(book);
        } else {
            venue.count(Case.TRIGGERED_WITHOUT_STEP);
        }
    }

    void round() {
        int work = 0;
        for (Instrument book = nextBusy(); book != null && work < ROUND_WORK; book = nextBusy()) {
            venue.countIf(work > 0 && book.id != lastTurn, Case.ROUND_OVER_SEVERAL_BOOKS);
            lastTurn = book.id;
            work += step(book);
        }
        venue.countIf(work >= ROUND_WORK, Case.ROUND_AT_LIMIT);
    }

    /** Returns its work. */
    private int step(Instrument book) {
        int work = 0;
        for (IntSupplier item = nextItem(book); item != null && work < STEP_WORK; item = nextItem(book)) {
            work += item.getAsInt();
            work += venue.attachments.review();
        }
        if (work > 0) {
            pacedNanos = Math.max(pacedNanos, venue.nowNanos) + work * NANOS_PER_WORK;
        }
        return work;
    }

    void forget() {
        lastTurn = 0;
        pacedNanos = 0;
    }

    /** Null if no book is. */
    private Instrument nextBusy() {
        List<Instrument> busy = venue.instruments.values().stream()
                .filter(book -> nextItem(book) != null)
                .toList();
        return busy.stream().filter(book -> book.id > lastTurn).findFirst().orElse(busy.isEmpty() ? null : busy.get(0));
    }

    /** An item returns its work. Null unless the book is busy. */
    private IntSupplier nextItem(Instrument book) {
        if (book.auction != null) {
            return auctions.nextItem(book);
        }
        if (book.waiting.isEmpty()) {
            return null;
        }
        Order triggered = book.waiting.nextTriggered();
        boolean delisted = book.status == InstrumentStatus.Delisted;
        if (triggered != null && !delisted) {
            return () -> 10 + stops.release(triggered);
        }
        if (!delisted && !venue.rollingBack) {
            return null;
        }
        return () -> {
            venue.count(delisted ? Case.STOP_DELISTED : Case.STOP_ROLLED_BACK);
            cancelling.cancel(
                    triggered != null ? triggered : book.waiting.nextUntriggered(),
                    delisted ? CancelReason.Delisted : CancelReason.RulesChanged);
            return 1;
        };
    }
}
