package meridian.stream.net;

import java.nio.ByteBuffer;
import java.nio.ByteOrder;
import java.nio.file.Path;
import java.util.concurrent.TimeUnit;
import java.util.function.Function;
import java.util.function.LongConsumer;
import meridian.platform.net.Link;
import meridian.platform.net.LinkMessages;
import meridian.protocol.links.Feed;
import meridian.protocol.links.StreamNoticeEncoder;
import meridian.protocol.links.StreamStatusEncoder;
import meridian.protocol.links.StreamTimelinesEncoder;
import meridian.stream.block.Block;
import meridian.stream.block.Timelines;
import meridian.stream.log.StreamLog;
import org.agrona.ExpandableArrayBuffer;

/** One client of a {@link StreamServer}. It is only a position in the log, so a slow one holds nothing back. */
final class Subscriber {
    private static final int MAX_QUEUED_BYTES = 256 << 10;
    private static final long STANDBY_STATUS_NANOS = TimeUnit.MILLISECONDS.toNanos(20);
    private static final long STATUS_NANOS = TimeUnit.MILLISECONDS.toNanos(100);

    /** No order waits for such a reader, so it takes its records in larger helpings. */
    private static final long PACED_NOTICE_NANOS = TimeUnit.MILLISECONDS.toNanos(1);

    private final Link link;
    private final StreamLog log;
    private final HistoryRead history;
    private final LongConsumer onUnreadable;
    private final StreamStatusEncoder status = new StreamStatusEncoder();
    private final ExpandableArrayBuffer statusFrame = new ExpandableArrayBuffer();
    private final StreamNoticeEncoder notice = new StreamNoticeEncoder();
    private HistoryRead fetching;
    private Path fetchingFrom;
    private Feed feed;
    private int subscription;
    private long nextSequence;
    private boolean inHistory;
    private long historyStartedNanos;
    private long historyDueNanos;
    private long statusDueNanos;
    private long noticeDueNanos;
    private Timelines told;

    Subscriber(Link link, StreamLog log, HistoryRead history, LongConsumer onUnreadable, long nowNanos) {
        this.link = link;
        this.log = log;
        this.history = history;
        this.onUnreadable = onUnreadable;
        this.statusDueNanos = nowNanos;
        this.noticeDueNanos = nowNanos;
        this.historyDueNanos = nowNanos;
    }

    void subscribe(int newSubscription, long fromSequence, Feed newFeed) {
        subscription = newSubscription;
        nextSequence = fromSequence;
        feed = newFeed;
        leaveHistory();
    }

    /** Ignored while the last answer is still being made, or waits for the socket. */
    void fetch(long sequence, Function<Path, HistoryRead> reads) {
        if ((fetching != null && fetching.isStarted()) || link.queuedBytes() >= MAX_QUEUED_BYTES) {
            return;
        }
        Path directory =
                sequence < log.oldestSequence() ? log.archiveDirectory().orElse(log.directory()) : log.directory();
        if (!directory.equals(fetchingFrom)) {
            endFetching();
            fetchingFrom = directory;
            fetching = reads.apply(directory);
        }
        fetching.start(0, Feed.BLOCKS, sequence);
    }

    void sendFetched() {
        DataFrame fetched = fetching == null ? null : fetching.take();
        if (fetched != null) {
            fetched.sendTo(link);
        }
    }

    void endFetching() {
        if (fetching != null) {
            fetching.releaseFile();
        }
    }

    void sendStatusSoon(long nowNanos) {
        statusDueNanos = nowNanos;
    }

    boolean inHistory() {
        return inHistory;
    }

    void sendStatus(long nowNanos, LinkMessages messages, Standing standing) {
        Timelines timelines = standing.timelines();
        if (!timelines.equals(told)) {
            told = timelines;
            sendTimelines(messages);
        }
        if (nowNanos - statusDueNanos >= 0 && link.queuedBytes() < MAX_QUEUED_BYTES) {
            // A relay notices that its source has stalled by hearing that one on standby is ahead.
            statusDueNanos = nowNanos + (feed == Feed.STATUS ? STANDBY_STATUS_NANOS : STATUS_NANOS);
            long keptSequence = standing.isFenced() ? 0 : log.forcedSequence();
            long lastSequence = log.lastSequence();
            messages.begin(status, statusFrame, 0)
                    .oldestSequence(log.oldestSequence())
                    .lastSequence(lastSequence)
                    .unforcedRecords(Math.max(0, lastSequence - keptSequence))
                    .retainFrom(log.retainFrom())
                    .appliedIndex(standing.appliedIndex())
                    .leads((short) (standing.leads() ? 1 : 0))
                    .confirmation(standing.confirmation())
                    .mayHaveForgotten((short) (standing.mayHaveForgotten() ? 1 : 0))
                    .unprovedSequence(standing.unprovedSequence());
            int length = status.limit();
            for (int voter : standing.voters()) {
                statusFrame.putInt(length, voter, ByteOrder.LITTLE_ENDIAN);
                length += Integer.BYTES;
            }
            link.send(statusFrame, 0, length);
            link.flush();
        }
    }

    private void sendTimelines(LinkMessages messages) {
        int body = messages.begin(new StreamTimelinesEncoder(), statusFrame, 0).limit();
        statusFrame.putBytes(
                body, told.encode(ByteBuffer.allocate(told.encodedBytes())).array());
        link.send(statusFrame, 0, body + told.encodedBytes());
        link.flush();
    }

    boolean isOwedNotice() {
        return (feed == Feed.NOTICES || feed == Feed.PACED_NOTICES) && nextSequence <= log.lastSequence();
    }

    /** One that has not read the last notice needs no other. */
    void sendNotice(long nowNanos, LinkMessages messages) {
        if (isOwedNotice() && (feed == Feed.NOTICES || nowNanos - noticeDueNanos >= 0)) {
            nextSequence = log.lastSequence() + 1;
            noticeDueNanos = nowNanos + PACED_NOTICE_NANOS;
            if (link.queuedBytes() == 0) {
                messages.begin(notice);
                messages.sendAndFlush(link);
            }
        }
    }

    /** Sends at most one frame. The frame and the block are scratch space. */
    int sendData(long nowNanos, DataFrame frame, Block block, long historyBytesPerSecond) {
        if ((feed != Feed.HEADERS && feed != Feed.BLOCKS)
                || nextSequence > log.lastSequence()
                || link.queuedBytes() >= MAX_QUEUED_BYTES) {
            return 0;
        }
        if (history.isStarted()) {
            return finishHistoryRead(historyBytesPerSecond);
        }
        frame.begin(subscription, feed, nextSequence);
        while (!frame.isFull() && log.ring().read(frame.nextSequence(), block)) {
            frame.add(block);
        }
        if (!frame.isEmpty()) {
            leaveHistory();
            return send(frame);
        }
        inHistory = true;
        if (nowNanos - historyDueNanos >= 0) {
            historyStartedNanos = nowNanos;
            history.start(subscription, feed, nextSequence);
        }
        return 0;
    }

    private int finishHistoryRead(long bytesPerSecond) {
        DataFrame frame = history.take();
        if (frame == null) {
            return 0;
        }
        if (frame.subscription() != subscription) {
            return 1;
        }
        if (frame.isEmpty()) {
            // The client goes elsewhere when nothing comes, and may ask again.
            feed = null;
            leaveHistory();
            onUnreadable.accept(nextSequence);
            return 1;
        }
        historyDueNanos = historyStartedNanos + TimeUnit.SECONDS.toNanos(frame.coveredBytes()) / bytesPerSecond;
        return send(frame);
    }

    private int send(DataFrame frame) {
        frame.sendTo(link);
        nextSequence = frame.nextSequence();
        return 1;
    }

    void leaveHistory() {
        if (inHistory) {
            inHistory = false;
            history.releaseFile();
        }
    }

    void close() {
        link.close();
    }
}
