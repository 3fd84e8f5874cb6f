package meridian.reference.check;

import meridian.reference.check.Expected.Stream;
import meridian.reference.check.Violations.Kind;
import meridian.reference.record.Event;

/** Holds what a {@link FeedDigest} recorded of the order view against the same sums over the model's feed. */
final class DigestJudge implements Judge {
    private final Trial trial;
    private final String name;
    private final Spill.Cursor feed;
    private final Spill.Cursor sums;
    private final Spill.Cursor books;
    private long lastNumber;

    DigestJudge(Trial trial, int subscriberId, int instrumentId) {
        this.trial = trial;
        name = "subscriber " + subscriberId + "'s feed " + instrumentId;
        feed = trial.expected.cursor(Stream.FEED, instrumentId);
        sums = trial.expected.cursor(Stream.ORDER_SUMS, instrumentId);
        books = trial.expected.cursor(Stream.BOOKS, instrumentId);
    }

    @Override
    public void onEvent(Event event) {
        switch (event.kind()) {
            case DIGEST_OF_SNAPSHOT -> onSnapshot(event.first(), event.second());
            case DIGEST_OF_RUN ->
                onRun(event.first(), event.second(), event.message().getLong(0));
            case DIGEST_OF_LEVELS ->
                trial.violations.add(Kind.WRONG_FEED, "%s was sent a message of another view", name);
            default -> {}
        }
    }

    @Override
    public void finish() {
        long owed = Stamp.countThrough(feed, trial.evidence.drainedThrough());
        if (lastNumber < owed) {
            trial.violations.add(Kind.MISSING_FEED, "%s ends at number %d of %d", name, lastNumber, owed);
        }
    }

    private void onSnapshot(long number, long fingerprint) {
        if (lastNumber != 0 && number != lastNumber) {
            trial.violations.add(
                    Kind.FEED_ORDER, "%s went from number %d to a snapshot at %d", name, lastNumber, number);
        }
        lastNumber = number;
        if (number < 0 || number > books.size() || fingerprint != through(books, number)) {
            trial.violations.add(Kind.BOOK, "%s has another snapshot than the model's book at number %d", name, number);
        }
    }

    private void onRun(long first, long last, long sum) {
        if (first != lastNumber + 1) {
            trial.violations.add(Kind.FEED_ORDER, "%s went from number %d to %d", name, lastNumber, first);
        }
        lastNumber = last;
        if (first < 1 || last > sums.size() || sum != through(sums, last) - through(sums, first - 1)) {
            trial.violations.add(Kind.WRONG_FEED, "%s differs from the model's in numbers %d to %d", name, first, last);
        }
    }

    private static long through(Spill.Cursor totals, long number) {
        return number == 0 ? 0 : totals.get(number);
    }
}
