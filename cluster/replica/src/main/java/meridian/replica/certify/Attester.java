package meridian.replica.certify;

import java.util.concurrent.TimeUnit;
import meridian.stream.StreamTail;

/** A replica's voice: tells one audience its chain value. */
public final class Attester {

    private static final long OUTSIDER_NANOS = TimeUnit.MILLISECONDS.toNanos(50);
    /** Longer than the leader's ticks are apart, so it repeats itself only when the stream has stopped. */
    private static final long REPEAT_NANOS = TimeUnit.MILLISECONDS.toNanos(150);

    @FunctionalInterface
    public interface Audience {
        void attest(long sequence, long chain);
    }

    private final Audience audience;
    private final long intervalNanos;
    private final ChainHistory chains;
    private boolean holdsNews;
    private long attested;
    private long attestedAtNanos;

    /** @param intervalNanos the least time between two pieces of news, apart from checkpoints */
    public Attester(Audience audience, long intervalNanos, ChainHistory chains) {
        this.audience = audience;
        this.intervalNanos = intervalNanos;
        this.chains = chains;
    }

    /**
     * Orders wait for a witness, so it speaks whenever it has news. It also repeats itself, for relays and replicas that
     * have just started. A matching replica outside the set speaks less often, which readies it for being named.
     */
    public void poll(long nowNanos, boolean witness) {
        long newest = chains.newest();
        long checkpoint = newest - newest % StreamTail.ATTESTED_BY_ALL;
        if (witness && checkpoint > attested && checkpoint < newest) {
            attest(checkpoint);
        }
        boolean mayTell = checkpoint > attested || nowNanos - attestedAtNanos >= intervalNanos;
        holdsNews = witness && newest != attested && !mayTell;
        long patienceNanos = newest == attested ? REPEAT_NANOS : OUTSIDER_NANOS;
        if ((witness && newest != attested && mayTell)
                || attested == 0
                || nowNanos - attestedAtNanos >= patienceNanos) {
            attest(newest);
            attested = newest;
            attestedAtNanos = nowNanos;
        }
    }

    /** Whether the last poll left news for after the interval. */
    public boolean holdsNews() {
        return holdsNews;
    }

    /** If this thread has been kept waiting, the core may have gone so far that the value is gone. */
    private void attest(long sequence) {
        long chain = chains.atOr(sequence, 0);
        if (chains.has(sequence)) {
            audience.attest(sequence, chain);
        }
    }
}
