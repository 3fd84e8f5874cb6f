package meridian.marketdata;

import meridian.protocol.Channel;
import meridian.protocol.sbe.BookView;
import meridian.replica.serve.OutputCursor;
import org.agrona.DirectBuffer;

/** One subscriber's place in one instrument's feed. While it is behind, it queues for turns at history. */
final class Subscription implements OutputCursor.Sink {
    private final Subscriber subscriber;
    private final int instrumentId;
    private final BookView view;
    private final OutputCursor cursor;
    private boolean queued;

    Subscription(Subscriber subscriber, int instrumentId, BookView view) {
        this.subscriber = subscriber;
        this.instrumentId = instrumentId;
        this.view = view;
        this.cursor = new OutputCursor(subscriber, Channel.FEED, instrumentId, this);
    }

    int instrumentId() {
        return instrumentId;
    }

    void start(long number) {
        cursor.seek(number);
        queueIfBehind();
    }

    void stop() {
        cursor.stop();
    }

    void offer(long number, DirectBuffer message, int offset, int length) {
        cursor.offer(number, message, offset, length);
        queueIfBehind();
    }

    int catchUp(long nowNanos) {
        queued = false;
        int work = cursor.poll(nowNanos);
        queueIfBehind();
        return work;
    }

    @Override
    public void deliver(long number, DirectBuffer message, int offset, int length) {
        subscriber.send(view, message, offset, length);
    }

    @Override
    public void onGone(long oldestRetained) {
        subscriber.onGone(this, oldestRetained);
    }

    private void queueIfBehind() {
        if (cursor.behind() && !queued) {
            queued = true;
            subscriber.awaitCatchUp(this);
        }
    }
}
