package meridian.frontend.common;

import static java.util.concurrent.TimeUnit.MILLISECONDS;

import java.util.ArrayDeque;
import java.util.LinkedHashSet;
import java.util.Queue;
import java.util.Set;
import java.util.concurrent.ArrayBlockingQueue;
import meridian.delivery.Replay;
import meridian.delivery.ReplicaPair;
import meridian.platform.Allowance;
import meridian.platform.Miniature;
import org.agrona.DirectBuffer;

/** Puts one thread's requests for history to the replicas, in turn, and at a pace that leaves the links to live output. */
final class Replays {
    /** A replica searches for the first message, so even a short replay is counted as this many. */
    private static final int LEAST_MESSAGES = Miniature.size(2_048, 8);

    private static final long MESSAGE_COST_NANOS = 250;
    private static final long BURST_NANOS = MILLISECONDS.toNanos(1);
    private static final int MAX_PER_CONNECTION = 4;
    private static final int SPARE_RUNS = 8;

    /** A few megabytes. Live output waits behind the answers, and a replica closes a link that has too much queued. */
    private static final int MAX_MESSAGES_ASKED = Miniature.size(32_768, 64);

    /** All turns together are about this long, which bounds both their memory and the wait for the next. */
    private static final int MESSAGES_PER_ROUND = 65_536;

    /** Runs that have come and wait to be sent. One beyond these is thrown away, and read again when its client has room. */
    private static final int MAX_HELD_RUNS = 256;

    private record Waiting(Replay wanted, Replay.Reader reader) {}

    private final ReplicaPair replicas;
    private final Allowance allowance;
    private final Queue<Waiting> waiting = new ArrayDeque<>();

    /** Oldest first. */
    private final Set<Cursor> holders = new LinkedHashSet<>();

    private int messagesAsked;
    private int turnsTaken;

    /** Replays bring hundreds of megabytes a second, which would otherwise all be garbage. */
    private final Queue<MessageRun> spareRuns = new ArrayBlockingQueue<>(SPARE_RUNS);

    /** One connection's share. A turn lasts until what it brought has been sent, so it bounds memory too. */
    final class Turns {
        private int taken;

        boolean isFree() {
            return taken < MAX_PER_CONNECTION;
        }

        /** How many messages the next turn may fairly ask for. */
        int share() {
            return Math.max(LEAST_MESSAGES, MESSAGES_PER_ROUND / (turnsTaken + 1));
        }

        void take(Replay wanted, Replay.Reader reader) {
            taken++;
            turnsTaken++;
            waiting.add(new Waiting(wanted, reader));
        }

        MessageRun emptyRun(Cursor holder) {
            if (holders.size() == MAX_HELD_RUNS) {
                holders.iterator().next().stop();
            }
            holders.add(holder);
            return spareRuns.isEmpty() ? new MessageRun() : spareRuns.remove().recycle();
        }

        /** @param run null if the turn brought nothing */
        void giveBack(Cursor holder, MessageRun run) {
            holders.remove(holder);
            taken--;
            turnsTaken--;
            if (run != null) {
                spareRuns.offer(run);
            }
        }
    }

    Replays(ReplicaPair replicas, long nowNanos) {
        this.replicas = replicas;
        allowance = new Allowance(BURST_NANOS, nowNanos);
    }

    int poll(long nowNanos) {
        int asked = 0;
        while (!waiting.isEmpty() && allowance.isLeft(nowNanos)) {
            Waiting next = waiting.element();
            if (next.reader().isWanted()) {
                int messages = Math.max(LEAST_MESSAGES, next.wanted().limit());
                if (messagesAsked + messages > MAX_MESSAGES_ASKED) {
                    break;
                }
                messagesAsked += messages;
                allowance.spend(messages * MESSAGE_COST_NANOS, nowNanos);
                replicas.replay(next.wanted(), new Counted(next.reader(), messages));
                asked++;
            }
            waiting.remove();
        }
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
        public void onGone(long oldestRetained) {
            messagesAsked -= messages;
            if (reader.isWanted()) {
                reader.onGone(oldestRetained);
            }
        }
    }
}
