package meridian.reference.check;

import meridian.reference.check.Expected.Stream;
import meridian.reference.check.Violations.Kind;
import meridian.reference.record.Event;
import meridian.reference.record.EventKind;
import org.agrona.DirectBuffer;

/** Holds each message of one subscription to conflated levels against the model's book at that message's number. */
final class ConflatedJudge implements Judge {
    private final Trial trial;
    private final String name;
    private final Spill.Cursor feed;
    private final Spill.Cursor times;
    private final Spill.Cursor bestLevels;
    private long lastNumber;

    ConflatedJudge(Trial trial, int subscriberId, int instrumentId) {
        this.trial = trial;
        name = "subscriber " + subscriberId + "'s conflated feed " + instrumentId;
        feed = trial.expected.cursor(Stream.FEED, instrumentId);
        times = trial.expected.cursor(Stream.FEED_TIMES, instrumentId);
        bestLevels = trial.expected.cursor(Stream.BEST_LEVELS, instrumentId);
    }

    @Override
    public void onEvent(Event event) {
        if (event.kind() == EventKind.DIGEST_OF_LEVELS) {
            DirectBuffer stamp = event.message();
            onLevels(event.first(), event.second(), stamp.getLong(0), stamp.getLong(Long.BYTES));
        } else if (event.kind() != EventKind.DIGEST_SUBSCRIBED) {
            trial.violations.add(Kind.WRONG_FEED, "%s was sent a message of another view", name);
        }
    }

    @Override
    public void finish() {
        long owed = Stamp.countThrough(feed, trial.evidence.drainedThrough());
        if (lastNumber < owed) {
            trial.violations.add(Kind.MISSING_FEED, "%s ends at number %d of %d", name, lastNumber, owed);
        }
    }

    private void onLevels(long number, long hash, long sequence, long timeNanos) {
        if (number <= lastNumber) {
            trial.violations.add(Kind.FEED_ORDER, "%s went from number %d to %d", name, lastNumber, number);
        }
        lastNumber = number;
        if (number < 1 || number > feed.size() || hash != bestLevels.get(number)) {
            trial.violations.add(Kind.BOOK, "%s has other levels than the model's book at number %d", name, number);
        } else if (!wasLastAfter(number, sequence, timeNanos)) {
            trial.violations.add(
                    Kind.WRONG_FEED,
                    "%s has number %d, which was not the last after record %d at time %d",
                    name,
                    number,
                    sequence,
                    timeNanos);
        }
    }

    /** So no subscriber sees a book in the middle of a record. */
    private boolean wasLastAfter(long number, long sequence, long timeNanos) {
        long causedBy = Stamp.sequence(feed.get(number));
        boolean notBefore = sequence == causedBy
                ? timeNanos == times.get(number)
                : sequence > causedBy && timeNanos >= times.get(number);
        return notBefore
                && (number == feed.size()
                        || (sequence < Stamp.sequence(feed.get(number + 1)) && timeNanos <= times.get(number + 1)));
    }
}
