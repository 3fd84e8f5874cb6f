package meridian.delivery;

import static java.util.concurrent.TimeUnit.SECONDS;

import java.util.Arrays;
import org.agrona.DirectBuffer;
import org.agrona.concurrent.UnsafeBuffer;

/**
 * Tells the archives, through a replica, which responses or reports their owners have said that they have, so that those are the
 * first to be dropped. Each round repeats it all. A run that is lost only makes the archives keep more. Several engines may read one
 * clearing session, and each speaks for itself.
 */
public final class DeliveryReport {
    /** For a trader, whose session has one client at a time. */
    public static final int ONLY_READER = 0;

    private static final long ROUND_NANOS = SECONDS.toNanos(20);

    private static final int ENTRY_BYTES = 2 * Integer.BYTES + 2 * Long.BYTES;
    /** A replica copies each question, and its collector takes a large array for long-lived. */
    private static final int ENTRIES_PER_QUESTION = 256;

    public interface Handler {
        void onDelivered(int key, int engine, long from, long through);
    }

    private final ReplicaPair replicas;
    private final UnsafeBuffer entries = new UnsafeBuffer(new byte[ENTRIES_PER_QUESTION * ENTRY_BYTES]);
    private int length;
    private long roundNanos;

    public DeliveryReport(ReplicaPair replicas, long nowNanos) {
        this.replicas = replicas;
        roundNanos = nowNanos;
    }

    public static void decode(DirectBuffer body, Handler handler) {
        for (int at = 0;
                at + ENTRY_BYTES <= Math.min(body.capacity(), ENTRIES_PER_QUESTION * ENTRY_BYTES);
                at += ENTRY_BYTES) {
            handler.onDelivered(body.getInt(at), body.getInt(at + 20), body.getLong(at + 4), body.getLong(at + 12));
        }
    }

    /** If it returns true, {@link #add} each connection's run and then {@link #send}. */
    public boolean beginRound(long nowNanos) {
        if (nowNanos - roundNanos < ROUND_NANOS) {
            return false;
        }
        roundNanos = nowNanos;
        return true;
    }

    /** An empty run is left out. */
    public void add(int key, long from, long through) {
        if (through >= Math.max(1, from)) {
            add(key, ONLY_READER, from, through);
        }
    }

    /**
     * Says that a connection of this engine logged on at one number of its stream, and was still open when the stream had reached
     * another. Two such spans that overlap show two engines under one name. Both numbers are negated, which makes the run an empty one.
     */
    public void addVisit(int key, int engine, long logon, long openAt) {
        add(key, engine, -logon, -openAt);
    }

    /** Says that this engine lacked this number when it logged on. If its name has given a receipt for that, there are two. */
    public void addLack(int key, int engine, long first) {
        add(key, engine, 0, -first);
    }

    /** Says that numbers up to the second repeat reports from the first on, which are needed for as long as their repeats are. */
    public void addRepeats(int key, int engine, long oldestOriginal, long newestRepeat) {
        add(key, engine, oldestOriginal, -newestRepeat);
    }

    /** Even an empty run says that there is such an engine. */
    public void add(int key, int engine, long from, long through) {
        entries.putInt(length, key);
        entries.putLong(length + 4, from);
        entries.putLong(length + 12, through);
        entries.putInt(length + 20, engine);
        length += ENTRY_BYTES;
        if (length == entries.capacity()) {
            send();
        }
    }

    public void send() {
        if (length == 0) {
            return;
        }
        long round = roundNanos;
        replicas.ask(Question.DELIVERED, new UnsafeBuffer(Arrays.copyOf(entries.byteArray(), length)), new Asker() {
            @Override
            public void onAnswer(DirectBuffer answer, int offset, int answerLength) {}

            @Override
            public boolean isWanted() {
                return roundNanos == round;
            }
        });
        length = 0;
    }
}
