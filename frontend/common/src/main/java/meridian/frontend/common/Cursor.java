package meridian.frontend.common;

import static java.util.concurrent.TimeUnit.MILLISECONDS;

import java.util.ArrayDeque;
import java.util.Deque;
import meridian.delivery.Replay;
import meridian.platform.Miniature;
import org.agrona.DirectBuffer;

/**
 * A client's place in one stream. It finds the next message among the newest, or else has a replica replay it. So joining late,
 * resuming and falling behind are one case, and none of them can skip or repeat a message. For a client that keeps reading, it asks
 * for further replays before they are needed, so that round trips do not set the pace (journal/521).
 */
public final class Cursor {
    // In place of the venue time of the oldest unsent message. Of several such times, the least counts.
    public static final long NOTHING_UNSENT = Long.MAX_VALUE;
    public static final long UNKNOWN_AGE = 0;

    private static final int FIRST_REPLAY_MESSAGES = Miniature.size(512, 4);
    private static final int MOST_REPLAY_MESSAGES = Miniature.size(4_096, 8);

    private static final long FIRST_RETRY_NANOS = MILLISECONDS.toNanos(2);
    private static final long LONGEST_RETRY_NANOS = MILLISECONDS.toNanos(250);

    private final ClientConnection connection;
    private final SharedStream stream;
    /** In the order of their numbers. There may be holes between them. */
    private final Deque<Replaying> replays = new ArrayDeque<>(0);

    private long next;
    private int replayMessages = FIRST_REPLAY_MESSAGES;
    /** Once the client has used up a replay. One that only looks something up never does. */
    private boolean readsAhead;

    private long endedAtNanos;
    private long retryNanos;
    private long oldestRetained;
    private long oldestInReach;

    /** @param next may be a number that the stream has not reached */
    public Cursor(ClientConnection connection, SharedStream stream, long next) {
        this.connection = connection;
        this.stream = stream;
        this.next = next;
    }

    public long next() {
        return next;
    }

    public void seek(long number) {
        if (!replays.isEmpty() && (number < replays.getFirst().from || number > replays.getLast().end)) {
            stop();
        }
        next = number;
        oldestRetained = oldestInReach = 0;
    }

    /** Whether there may be a message to send. */
    public boolean isBehind() {
        return !stream.isBefore(next);
    }

    /**
     * The venue time of the next message. A client that is behind asks this often, which also keeps the stream from dropping it.
     *
     * @param prefixBytes what the stream's encoding puts before each message
     */
    public long oldestUnsentNanos(int prefixBytes) {
        if (!isBehind()) {
            return NOTHING_UNSENT;
        }
        stream.want(next);
        Replaying first = replays.peekFirst();
        MessageRun run = first != null && first.holds(next) ? first.run : stream.runWith(next);
        return run == null ? UNKNOWN_AGE : run.timeNanos(next, prefixBytes);
    }

    /** Not 0 once the next message has been found to be no longer retained. */
    public long oldestRetained() {
        return oldestRetained;
    }

    /** Likewise, but also while a node that may have the message is out of reach. The cursor then goes on asking for it. */
    public long oldestInReach() {
        return oldestRetained != 0 ? oldestRetained : oldestInReach;
    }

    /** Returns a run that holds the next message, valid until the network is polled, or null if it cannot be had just now. */
    public MessageRun fetch(long nowNanos) {
        MessageRun run = find(nowNanos);
        if (run == null || run.check(next, nowNanos)) {
            return run;
        }
        connection.onDamagedOutput();
        stop();
        return null; // It is empty now, so the next attempt asks a replica.
    }

    /** Gives up all replays. Call it when the cursor is no longer behind, or no longer wanted. */
    public void stop() {
        while (!replays.isEmpty()) {
            replays.getFirst().giveUp();
        }
        readsAhead = false;
    }

    private MessageRun find(long nowNanos) {
        MessageRun run = stream.runWith(next);
        if (run != null || !isBehind()) {
            stop();
            return run;
        }
        Replaying first = replays.peekFirst();
        if (first == null || first.from > next) {
            askForNext(first == null ? Long.MAX_VALUE : first.from, nowNanos);
            return null;
        }
        if (first.holds(next)) {
            readAhead();
            return first.run;
        }
        if (first.hasEnded) {
            finish(first, nowNanos);
            first = replays.peekFirst();
        }
        // The connection's other cursors come first for a turn that has just been given back.
        return first != null && first.holds(next) ? first.run : null;
    }

    private void finish(Replaying replay, long nowNanos) {
        readsAhead = replay.holds(replay.from);
        replay.giveUp();
        endedAtNanos = nowNanos;
        if (readsAhead) {
            replayMessages = MOST_REPLAY_MESSAGES;
        } else {
            stop();
        }
    }

    private void askForNext(long before, long nowNanos) {
        boolean rested = retryNanos == 0 || nowNanos - endedAtNanos >= retryNanos;
        if (oldestRetained == 0 && rested && connection.replayTurns.isFree()) {
            replays.addFirst(ask(next, before));
        }
    }

    private void readAhead() {
        while (readsAhead && connection.replayTurns.canSpareOne() && needsReplay(replays.getLast().end)) {
            replays.addLast(ask(replays.getLast().end, Long.MAX_VALUE));
        }
    }

    private boolean needsReplay(long number) {
        return number <= stream.lastNumber() && !stream.holds(number);
    }

    private Replaying ask(long from, long before) {
        int messages = Math.min(replayMessages, connection.replayTurns.share());
        Replaying replay = new Replaying(from, from + Math.min(messages, before - from));
        connection.replayTurns.take();
        replay.askFrom(from);
        return replay;
    }

    /** It takes one of the connection's turns. */
    private final class Replaying implements Replay.Reader, Replays.Holder {
        final long from;
        long end;
        MessageRun run;
        boolean hasEnded;
        private long askedFrom;
        private boolean isWanted = true;

        Replaying(long from, long end) {
            this.from = from;
            this.end = end;
        }

        void askFrom(long number) {
            askedFrom = number;
            connection.replayTurns.ask(new Replay(stream.key, number, (int) (end - number)), this);
        }

        boolean holds(long number) {
            return run != null && run.holds(number);
        }

        @Override
        public void giveUp() {
            isWanted = false;
            replays.remove(this);
            connection.replayTurns.giveBack(this, run);
        }

        @Override
        public boolean isWanted() {
            return isWanted;
        }

        @Override
        public void onMessage(int key, long number, DirectBuffer message, int offset, int length) {
            oldestInReach = number == next ? 0 : oldestInReach;
            run = run == null ? connection.replayTurns.emptyRun(this) : run;
            run.append(number, message, offset, length, stream.encoding);
        }

        @Override
        public void onEnd() {
            if (holds(askedFrom) && run.end() < end && needsReplay(run.end())) {
                askFrom(run.end());
            } else {
                hasEnded = true;
                end = run == null ? end : run.end();
            }
            retryNanos = holds(from) ? 0 : Math.min(2 * retryNanos + FIRST_RETRY_NANOS, LONGEST_RETRY_NANOS);
            connection.serveSoon();
        }

        @Override
        public void onLikelyGone(long oldest) {
            onEnd();
            if (next == askedFrom) {
                oldestInReach = oldest;
            }
        }

        @Override
        public void onGone(long oldest) {
            hasEnded = true;
            if (next == askedFrom) {
                oldestRetained = oldest;
            }
            connection.serveSoon();
        }
    }
}
