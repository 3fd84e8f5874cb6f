package meridian.frontend.feeds;

/** One subscriber's interest in one instrument. While it has something to send, it takes turns with that subscriber's others. */
abstract class Subscription {
    final Subscriber subscriber;
    final int instrumentId;

    long queuedAtVenueNanos;
    private boolean queued;
    private boolean ended;

    Subscription(Subscriber subscriber, int instrumentId) {
        this.subscriber = subscriber;
        this.instrumentId = instrumentId;
    }

    /** Sends a bounded amount, and returns whether it sent anything. If more is to come it calls {@link #onNews}. */
    abstract boolean send(long nowNanos);

    /** While it waits for its turn. See {@link meridian.frontend.common.Cursor#oldestUnsentNanos}. */
    abstract long oldestUnsentNanos();

    abstract void onEnd();

    /** Returns whether the subscriber had nothing else to send. */
    final boolean onNews() {
        if (queued) {
            return false;
        }
        queued = true;
        queuedAtVenueNanos = subscriber.venueNanos();
        return subscriber.awaitTurn(this);
    }

    final boolean takeTurn(long nowNanos) {
        queued = false;
        return !ended && send(nowNanos);
    }

    final void end() {
        ended = true;
        onEnd();
    }
}
