package meridian.stream.net;

import static java.nio.ByteOrder.LITTLE_ENDIAN;

import java.net.InetSocketAddress;
import java.nio.BufferUnderflowException;
import java.nio.ByteBuffer;
import java.util.Arrays;
import java.util.concurrent.TimeUnit;
import meridian.platform.Clock;
import meridian.platform.Miniature;
import meridian.platform.net.LinkMessages;
import meridian.platform.net.Network;
import meridian.protocol.links.Confirmation;
import meridian.protocol.links.Feed;
import meridian.protocol.links.StreamDataDecoder;
import meridian.protocol.links.StreamStatusDecoder;
import meridian.protocol.links.StreamSubscriptionEncoder;
import meridian.protocol.links.StreamTimelinesDecoder;
import meridian.stream.block.Block;
import meridian.stream.block.HistoryEnd;
import meridian.stream.block.Timelines;
import org.agrona.DirectBuffer;

/** A reader's view of one {@link StreamServer}: what it says it has, and a bounded queue of what it has sent. */
public final class Source extends Connection {
    /** A reader further behind than this is reading history, and not following live. */
    public static final long FAR_BEHIND = 200_000;

    private static final int PAUSE_BYTES = Miniature.size(2 << 20, 8 << 10);
    private static final long ALIVE_NANOS = TimeUnit.MILLISECONDS.toNanos(400);
    private static final long RESUBSCRIBE_NANOS = TimeUnit.SECONDS.toNanos(1);

    private final LinkMessages messages = new LinkMessages();
    private final StreamStatusDecoder status = new StreamStatusDecoder();
    private final StreamDataDecoder data = new StreamDataDecoder();
    private final Block block = new Block();
    private byte[] queue = new byte[PAUSE_BYTES / 32];
    private int queueStart;
    private int queueEnd;
    private boolean paused;

    private Feed feed = Feed.STATUS;
    private int subscription;
    private long wantedSequence = 1;
    private long incomingSequence;
    private long owingSinceNanos;

    private boolean known;
    private long oldestSequence;
    private long lastSequence;
    private long forcedSequence;
    private long retainFrom;
    private long appliedIndex;
    private int[] voters = {};
    private boolean leads;
    private boolean mayHaveForgotten;
    private long unprovedSequence;
    private Confirmation confirmation = Confirmation.NONE;
    private Timelines timelines = Timelines.NONE;
    private boolean abreast;
    private long wantedAtLastStatus;

    public Source(Clock clock, Network network, InetSocketAddress address) {
        super(clock, network, address);
    }

    /** Keeps the link and the subscription in line with what the reader needs next. */
    public void follow(Feed wantedFeed, long sequence, long nowNanos) {
        wantedSequence = sequence;
        if (paused) {
            excuseSilence(nowNanos);
        }
        keepOpen(nowNanos);
        if (feed == Feed.STATUS || paused || !has(incomingSequence)) {
            owingSinceNanos = nowNanos;
        }
        boolean outrun = feed != Feed.STATUS && sequence - incomingSequence > FAR_BEHIND;
        // The server sends nothing after a number that it has dropped, but the reader may have got past it elsewhere.
        boolean dropped = feed != Feed.STATUS && incomingSequence < oldestSequence && sequence >= oldestSequence;
        if (wantedFeed != feed || outrun || dropped || nowNanos - owingSinceNanos > RESUBSCRIBE_NANOS) {
            feed = wantedFeed;
            subscribe(nowNanos);
        }
    }

    /** The first block sent and not yet consumed, or null. Without {@link #sendsBodies} it is a header alone. */
    public Block peek() {
        return queueStart == queueEnd ? null : block.wrap(queue, queueStart);
    }

    public void consume() {
        queueStart += bytesOf(block.wrap(queue, queueStart));
        if (paused && queueEnd - queueStart < PAUSE_BYTES / 2) {
            pause(false);
        }
    }

    /** The block that holds the number, if it has come, having dropped older ones. Otherwise null. */
    public Block advanceTo(long sequence) {
        Block front = peek();
        while (front != null && front.lastSequence() < sequence) {
            consume();
            front = peek();
        }
        return front != null && front.contains(sequence) ? front : null;
    }

    public boolean sendsBodies() {
        return feed == Feed.BLOCKS;
    }

    public boolean isAlive(long nowNanos) {
        return known && nowNanos - heardNanos() < ALIVE_NANOS;
    }

    public static boolean allAlive(Source[] sources, long nowNanos) {
        for (Source source : sources) {
            if (!source.isAlive(nowNanos)) {
                return false;
            }
        }
        return true;
    }

    public boolean has(long sequence) {
        return known && oldestSequence <= sequence && sequence <= lastSequence;
    }

    /** Whether, at its last status, it had all that the reader had at the one before. */
    public boolean isAbreast() {
        return abreast;
    }

    public long oldestSequence() {
        return oldestSequence;
    }

    public long lastSequence() {
        return lastSequence;
    }

    /** The last record that it would bring to a promotion, even after a power cut. Release 0.6.0 gives its last record of all. */
    public long forcedSequence() {
        return forcedSequence;
    }

    public long retainFrom() {
        return retainFrom;
    }

    /** See {@link Standing#voters}. As last heard, even from a source since lost. The array never changes. */
    public int[] voters() {
        return voters;
    }

    public long appliedIndex() {
        return appliedIndex;
    }

    public boolean leads() {
        return leads;
    }

    /** See {@link Standing#mayHaveForgotten}. As last heard. */
    public boolean mayHaveForgotten() {
        return mayHaveForgotten;
    }

    /** See {@link Standing#unprovedSequence}. As last heard. */
    public long unprovedSequence() {
        return unprovedSequence;
    }

    public Confirmation confirmation() {
        return known ? confirmation : Confirmation.NONE;
    }

    /** Whether it is a relay whose timelines the sequencers have confirmed since its start. */
    public boolean isConfirmed() {
        return confirmation() != Confirmation.NONE;
    }

    /** As last heard. */
    public Timelines timelines() {
        return timelines;
    }

    public HistoryEnd end() {
        return new HistoryEnd(timelines, lastSequence);
    }

    @Override
    protected void opened(long nowNanos) {
        wantedAtLastStatus = wantedSequence;
        subscribe(nowNanos);
    }

    @Override
    protected void received(DirectBuffer frame, int offset, int length, long nowNanos) {
        int template = messages.read(frame, offset, length);
        if (template == StreamStatusDecoder.TEMPLATE_ID) {
            onStatus(messages.as(status));
            readVoters(frame, messages.bodyOffset(), messages.bodyBytes() / Integer.BYTES);
        } else if (template == StreamTimelinesDecoder.TEMPLATE_ID) {
            onTimelines(frame, messages.bodyOffset(), messages.bodyBytes());
        } else if (template == StreamDataDecoder.TEMPLATE_ID
                && messages.as(data).subscription() == subscription) {
            owingSinceNanos = nowNanos;
            onData(frame, messages.bodyOffset(), messages.bodyBytes());
        }
    }

    @Override
    protected void lost() {
        known = false;
        paused = false;
    }

    private void subscribe(long nowNanos) {
        queueStart = 0;
        queueEnd = 0;
        incomingSequence = wantedSequence;
        owingSinceNanos = nowNanos;
        if (isOpen()) {
            pause(false);
            messages.begin(new StreamSubscriptionEncoder())
                    .subscription(++subscription)
                    .fromSequence(wantedSequence)
                    .feed(feed);
            messages.sendAndFlush(link());
        }
    }

    private void onStatus(StreamStatusDecoder said) {
        known = true;
        oldestSequence = said.oldestSequence();
        lastSequence = said.lastSequence();
        forcedSequence = lastSequence - said.unforcedRecords();
        retainFrom = said.retainFrom();
        appliedIndex = said.appliedIndex();
        leads = said.leads() != 0;
        mayHaveForgotten = said.mayHaveForgotten() != 0;
        unprovedSequence = said.unprovedSequence();
        confirmation = switch (said.confirmation()) {
            case EARLIER, CURRENT -> said.confirmation();
            default -> Confirmation.NONE;
        };
        abreast = lastSequence >= wantedAtLastStatus - 1;
        wantedAtLastStatus = wantedSequence;
    }

    private void onTimelines(DirectBuffer frame, int offset, int length) {
        byte[] bytes = new byte[length];
        frame.getBytes(offset, bytes);
        try {
            timelines = Timelines.decode(ByteBuffer.wrap(bytes));
        } catch (BufferUnderflowException cutShort) {
            close();
        }
    }

    /** Allocates only when they have changed. */
    private void readVoters(DirectBuffer frame, int offset, int count) {
        boolean same = count == voters.length;
        for (int i = 0; same && i < count; i++) {
            same = voters[i] == frame.getInt(offset + i * Integer.BYTES, LITTLE_ENDIAN);
        }
        if (!same) {
            voters = new int[count];
            for (int i = 0; i < count; i++) {
                voters[i] = frame.getInt(offset + i * Integer.BYTES, LITTLE_ENDIAN);
            }
        }
    }

    private void onData(DirectBuffer frame, int offset, int length) {
        makeRoom(length);
        frame.getBytes(offset, queue, queueEnd, length);
        int end = queueEnd + length;
        while (queueEnd < end) {
            block.wrap(queue, queueEnd);
            if (end - queueEnd < Block.HEADER_BYTES
                    || !block.isPlausible()
                    || end - queueEnd < bytesOf(block)
                    || !block.contains(incomingSequence)) {
                close();
                return;
            }
            incomingSequence = block.lastSequence() + 1;
            queueEnd += bytesOf(block);
        }
        lastSequence = Math.max(lastSequence, incomingSequence - 1);
        if (queueEnd - queueStart >= PAUSE_BYTES) {
            pause(true);
        }
    }

    private void makeRoom(int length) {
        int queued = queueEnd - queueStart;
        if (queued == 0 || queueEnd + length > queue.length) {
            System.arraycopy(queue, queueStart, queue, 0, queued);
            queueStart = 0;
            queueEnd = queued;
            if (2 * (queued + length) > queue.length) {
                queue = Arrays.copyOf(queue, 4 * (queued + length));
            }
        }
    }

    private void pause(boolean wanted) {
        if (paused != wanted) {
            paused = wanted;
            link().pauseReading(wanted);
        }
    }

    private int bytesOf(Block queued) {
        return sendsBodies() ? queued.length() : Block.HEADER_BYTES;
    }
}
