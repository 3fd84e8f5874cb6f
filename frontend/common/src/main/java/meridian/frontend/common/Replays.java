package meridian.frontend.common;

import static java.util.concurrent.TimeUnit.MILLISECONDS;

import java.util.ArrayDeque;
import java.util.LinkedHashSet;
import java.util.Queue;
import java.util.Set;
import java.util.concurrent.ArrayBlockingQueue;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.BiConsumer;
import meridian.delivery.Replay;
import meridian.platform.Allowance;
import meridian.platform.Miniature;
import org.agrona.DirectBuffer;

/** Puts one thread's requests for history to the replicas, in turn, and at a pace that leaves the links to live output. */
final class Replays {
    /** A replica searches for the first message, so even a short replay is counted as this many. */
    private static final int LEAST_MESSAGES = Miniature.size(2_048, 8);

    private static final long MESSAGE_COST_NANOS = 250;
    private static final long BURST_NANOS = MILLISECONDS.toNanos(1);
    /** A subscriber can be behind on a thousand books, each of which needs a round trip. */
    private static final int MAX_PER_CONNECTION = Miniature.size(32, 4);
    /** A connection reads ahead only while it has fewer turns than this, so a cursor that waits always gets one. */
    private static final int MOST_FOR_READING_AHEAD = Miniature.size(8, 3);

    private static final int SPARE_RUNS = 16;

    /** A few megabytes. Live output waits behind the answers, and a replica closes a link that has too much queued. */
    private static final int MAX_MESSAGES_ASKED = Miniature.size(32_768, 64);

    /** All turns together are about this long, which bounds both their memory and the wait for the next. */
    private static final int MESSAGES_PER_ROUND = 65_536;

    /** Runs that have come and wait to be sent. One beyond these is thrown away, and read again when its client has room. */
    private static final int MAX_HELD_RUNS = 256;

    interface Holder {
        /** Gives back its turn and its run. */
        void giveUp();
    }

    private record Waiting(Replay wanted, Replay.Reader reader) {}

    private final BiConsumer<Replay, Replay.Reader> replicas;
    private final AtomicLong replayed;
    private final Allowance allowance;
    /** Connections that have replays waiting. Each goes to the back when one of them has been asked for. */
    private final Queue<Turns> line = new ArrayDeque<>();

    /** Oldest first. */
    private final Set<Holder> holders = new LinkedHashSet<>();

    private int messagesAsked;
    private int turnsTaken;
    private long polledNanos;
    private boolean hasWaited;

    /** Replays bring hundreds of megabytes a second, which would otherwise all be garbage. */
    private final Queue<MessageRun> spareRuns = new ArrayBlockingQueue<>(SPARE_RUNS);

    /** One connection's share. A turn lasts until what it brought has been sent, so it bounds memory too. */
    final class Turns {
        private final Queue<Waiting> waiting = new ArrayDeque<>(0);
        private int taken;

        boolean isFree() {
            return taken < MAX_PER_CONNECTION;
        }

        boolean canSpareOne() {
            return taken < MOST_FOR_READING_AHEAD && turnsTaken < MESSAGES_PER_ROUND / LEAST_MESSAGES;
        }

        /** How many messages the next turn may fairly ask for. */
        int share() {
            return Math.max(LEAST_MESSAGES, MESSAGES_PER_ROUND / (turnsTaken + 1));
        }

        void take() {
            taken++;
            turnsTaken++;
        }

        /** A turn may ask again for what an answer has left out. */
        void ask(Replay wanted, Replay.Reader reader) {
            if (waiting.isEmpty()) {
                line.add(this);
            }
            waiting.add(new Waiting(wanted, reader));
        }

        MessageRun emptyRun(Holder holder) {
            if (holders.size() == MAX_HELD_RUNS) {
                holders.iterator().next().giveUp();
            }
            holders.add(holder);
            return spareRuns.isEmpty() ? new MessageRun() : spareRuns.remove().recycle();
        }

        /** @param run null if the turn brought nothing */
        void giveBack(Holder holder, MessageRun run) {
            holders.remove(holder);
            taken--;
            turnsTaken--;
            if (run != null) {
                spareRuns.offer(run);
            }
        }
    }

    Replays(BiConsumer<Replay, Replay.Reader> replicas, AtomicLong replayed, long nowNanos) {
        this.replayed = replayed;
        this.replicas = replicas;
        allowance = new Allowance(BURST_NANOS, nowNanos);
    }

    int poll(long nowNanos) {
        // A busy thread's cycle is far longer than a burst. Those who have waited through it are owed all of it.
        long owedSinceNanos = hasWaited ? polledNanos : nowNanos;
        int asked = 0;
        while (!line.isEmpty() && allowance.isLeft(nowNanos)) {
            Queue<Waiting> waiting = line.element().waiting;
            Waiting next = waiting.element();
            boolean isWanted = next.reader().isWanted();
            if (isWanted) {
                int messages = next.wanted().limit();
                if (messagesAsked + messages > MAX_MESSAGES_ASKED) {
                    break;
                }
                messagesAsked += messages;
                replayed.addAndGet(messages);
                allowance.spend(Math.max(LEAST_MESSAGES, messages) * MESSAGE_COST_NANOS, owedSinceNanos);
                replicas.accept(next.wanted(), new Counted(next.reader(), messages));
                asked++;
            }
            waiting.remove();
            if (waiting.isEmpty()) {
                line.remove();
            } else if (isWanted) {
                line.add(line.remove());
            }
        }
        polledNanos = nowNanos;
        hasWaited = !line.isEmpty();
        return asked;
    }

    /** It is never withdrawn, since its answer may be on the link already and must still count. */
    private final class Counted implements Replay.Reader {
        private final Replay.Reader reader;
        private final int messages;

        Counted(Replay.Reader reader, int messages) {
            this.reader = reader;
            this.messages = messages;
        }

        @Override
        public void onMessage(int key, long number, DirectBuffer message, int offset, int length) {
            if (reader.isWanted()) {
                reader.onMessage(key, number, message, offset, length);
            }
        }

        @Override
        public void onEnd() {
            messagesAsked -= messages;
            if (reader.isWanted()) {
                reader.onEnd();
            }
        }

        @Override
        public void onLikelyGone(long oldestInReach) {
            messagesAsked -= messages;
            if (reader.isWanted()) {
                reader.onLikelyGone(oldestInReach);
            }
        }

        @Override
        public void onGone(long oldestRetained) {
            messagesAsked -= messages;
            if (reader.isWanted()) {
                reader.onGone(oldestRetained);
            }
        }
    }
}
