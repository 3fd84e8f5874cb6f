package meridian.reference.check;

import meridian.protocol.sbe.Side;
import meridian.protocol.sbe.SnapshotEndDecoder;
import meridian.protocol.sbe.SnapshotEntryDecoder;
import meridian.protocol.sbe.SnapshotStartDecoder;
import meridian.reference.check.Expected.Stream;
import meridian.reference.check.Violations.Kind;
import meridian.reference.record.Event;
import meridian.reference.record.EventKind;
import org.agrona.DirectBuffer;

/** Holds one subscriber's feed of one instrument against the model's, and rebuilds the book from it. */
final class FeedJudge implements Judge {
    private final Trial trial;
    private final Stamp stamp;
    private final int instrumentId;
    private final String name;
    private final Spill.Cursor feed;
    private RebuiltBook book = new RebuiltBook();
    /** Null unless a snapshot is arriving. One that a failover cuts short is never used. */
    private RebuiltBook snapshot;

    private long lastNumber;
    private long joinedAfterSequence;
    private boolean intact = true;

    FeedJudge(Trial trial, Stamp stamp, int subscriberId, int instrumentId) {
        this.trial = trial;
        this.stamp = stamp;
        this.instrumentId = instrumentId;
        name = "subscriber " + subscriberId + "'s feed " + instrumentId;
        feed = trial.expected.cursor(Stream.FEED, instrumentId);
    }

    @Override
    public void onEvent(Event event) {
        if (event.kind() != EventKind.FEED_RECEIVED) {
            return;
        }
        DirectBuffer message = event.message();
        switch (Messages.template(message)) {
            case SnapshotStartDecoder.TEMPLATE_ID ->
                onSnapshotStart(Messages.read(new SnapshotStartDecoder(), message));
            case SnapshotEntryDecoder.TEMPLATE_ID -> onSnapshotEntry(message);
            case SnapshotEndDecoder.TEMPLATE_ID -> onSnapshotEnd(Messages.feedNumber(message), message);
            default -> onMessage(Messages.feedNumber(message), message);
        }
    }

    @Override
    public void finish() {
        trial.followed(instrumentId, joinedAfterSequence);
        long owed = Stamp.countThrough(feed, trial.evidence.drainedThrough());
        if (lastNumber < owed) {
            trial.violations.add(Kind.MISSING_FEED, "%s ends at number %d of %d", name, lastNumber, owed);
        }
        compareBook();
    }

    private void onMessage(long number, DirectBuffer message) {
        if (number != lastNumber + 1) {
            trial.violations.add(Kind.FEED_ORDER, "%s went from number %d to %s", name, lastNumber, message);
        }
        lastNumber = number;
        trial.matches(feed, number, stamp.digest(message), Kind.WRONG_FEED, name, message);
        trial.rules.onFeed(message);
        trial.expected.executions.onReceived(message, trial.violations);
        if (intact) {
            complain(book.apply(message), message);
        }
    }

    private void onSnapshotStart(SnapshotStartDecoder start) {
        snapshot = new RebuiltBook();
        snapshot.noteStatus(start.buffer());
        trial.rules.onSign(instrumentId, start.sequence(), start.rules());
    }

    private void onSnapshotEntry(DirectBuffer message) {
        SnapshotEntryDecoder entry = Messages.read(new SnapshotEntryDecoder(), message);
        if (snapshot != null) {
            complain(snapshot.add(entry.orderId(), entry.side(), entry.price(), entry.quantity()), message);
        }
    }

    private void onSnapshotEnd(long number, DirectBuffer message) {
        if (snapshot == null || number < 0 || number > feed.size()) {
            trial.violations.add(
                    Kind.WRONG_FEED,
                    "%s has a snapshot with no start, or of a number that never was: %s",
                    name,
                    message);
            return;
        }
        if (lastNumber == 0) {
            joinedAfterSequence = number == 0 ? 0 : Stamp.sequence(feed.get(number));
        } else if (number != lastNumber) {
            trial.violations.add(
                    Kind.FEED_ORDER, "%s went from number %d to a snapshot at %d", name, lastNumber, number);
        }
        book = snapshot;
        snapshot = null;
        lastNumber = number;
        compareBook();
    }

    /** The model keeps only its last book whole; for earlier numbers there is the fingerprint. */
    private void compareBook() {
        if (!intact || lastNumber < 1 || lastNumber > feed.size()) {
            return;
        }
        boolean same = lastNumber == feed.size()
                ? sameAsModel(Side.Buy) && sameAsModel(Side.Sell)
                : RebuiltBook.fingerprint(book::orders)
                        == trial.expected.cursor(Stream.BOOKS, instrumentId).get(lastNumber);
        if (!same) {
            intact = false;
            trial.violations.add(Kind.BOOK, "%s builds another book than the model's at number %d", name, lastNumber);
        }
    }

    private boolean sameAsModel(Side side) {
        return book.orders(side).equals(trial.model.book(instrumentId, side));
    }

    private void complain(String problem, DirectBuffer message) {
        if (problem != null) {
            intact = false;
            trial.violations.add(Kind.BOOK, "%s has %s: %s", name, problem, message);
        }
    }
}
