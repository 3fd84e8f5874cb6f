package meridian.frontend.feeds;

import meridian.frontend.common.Cursor;
import meridian.frontend.common.MessageRun;
import meridian.frontend.feeds.snapshot.Snapshots;
import meridian.protocol.sbe.BookView;
import meridian.protocol.sbe.RefusalReason;
import meridian.protocol.soup.Packets;

/** A subscription to every message of a feed, after a snapshot if one was asked for. */
final class FullSubscription extends Subscription {
    private static final int MESSAGES_PER_TURN = MessageRun.CHECKED_AT_ONCE;
    private static final int SNAPSHOT_BYTES_PER_TURN = 32 << 10;

    private final Book book;
    private final BookView view;
    private final Cursor cursor;

    /** Null once it has been sent. */
    private Snapshots.Claim snapshot;

    private int snapshotSent;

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
        if (cursor.oldestRetained() != 0) {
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
    void onEnd() {
        releaseSnapshot();
        cursor.stop();
        book.leave(view, this);
    }

    private boolean sendSnapshot() {
        Packets packets = snapshot.snapshot().packets();
        int from = snapshotSent;
        while (snapshotSent < packets.length() && snapshotSent - from < SNAPSHOT_BYTES_PER_TURN) {
            snapshotSent = Packets.next(packets.bytes(), snapshotSent);
        }
        subscriber.sendPackets(packets.bytes(), from, snapshotSent - from);
        if (snapshotSent == packets.length()) {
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
