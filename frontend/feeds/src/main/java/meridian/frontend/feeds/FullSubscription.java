package meridian.frontend.feeds;

import meridian.frontend.common.Cursor;
import meridian.frontend.common.MessageRun;
import meridian.frontend.feeds.snapshot.Snapshot;
import meridian.frontend.feeds.snapshot.Snapshots;
import meridian.protocol.sbe.BookView;
import meridian.protocol.sbe.RefusalReason;
import meridian.protocol.soup.Packets;

/** A subscription to every message of a feed, after a snapshot if one was asked for. */
final class FullSubscription extends Subscription {
    private static final int MESSAGES_PER_TURN = MessageRun.CHECKED_AT_ONCE;

    private final Book book;
    private final BookView view;
    private final Cursor cursor;

    /** Null once it has been sent. */
    private Snapshots.Claim snapshot;

    private int partsSent;

    FullSubscription(
            Subscriber subscriber, int instrumentId, Book book, BookView view, Snapshots.Claim snapshot, long from) {
        super(subscriber, instrumentId);
        this.book = book;
        this.view = view;
        this.snapshot = snapshot;
        cursor = new Cursor(subscriber, book.join(view, this), from);
    }

    boolean isInSnapshot() {
        return snapshot != null;
    }

    @Override
    boolean send(long nowNanos) {
        boolean sent = snapshot != null ? sendSnapshot() : sendFeed(nowNanos);
        if (cursor.oldestInReach() != 0) {
            // A snapshot will do instead, so no absent node is waited for. With 0, the refusal leaves open whether that
            // has the message.

            subscriber.refuse(instrumentId, RefusalReason.NoLongerRetained, cursor.oldestRetained());
            subscriber.end(instrumentId);
        } else if (snapshot != null || cursor.isBehind()) {
            onNews();
        } else {
            cursor.stop();
        }
        return sent;
    }

    @Override
    long oldestUnsentNanos() {
        return cursor.oldestUnsentNanos(Packets.PREFIX_BYTES);
    }

    @Override
    void onEnd() {
        releaseSnapshot();
        cursor.stop();
        book.leave(view, this);
    }

    private boolean sendSnapshot() {
        Snapshot made = snapshot.snapshot();
        Snapshot.Part part = made.parts().get(partsSent);
        if (!made.isSound(part)) {
            snapshot.onDamaged();
            subscriber.dropForDamage();
            return false;
        }
        subscriber.sendPackets(made.packets().bytes(), part.offset(), part.length());
        if (++partsSent == made.parts().size()) {
            releaseSnapshot();
        }
        return true;
    }

    private void releaseSnapshot() {
        if (snapshot != null) {
            snapshot.release();
            snapshot = null;
        }
    }

    private boolean sendFeed(long nowNanos) {
        MessageRun run = cursor.fetch(nowNanos);
        if (run == null) {
            return false;
        }
        long end = Math.min(run.end(), cursor.next() + MESSAGES_PER_TURN);
        int offset = run.offset(cursor.next());
        subscriber.sendPackets(run.bytes(), offset, run.offset(end) - offset);
        cursor.seek(end);
        return true;
    }
}
