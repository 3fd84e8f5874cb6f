package meridian.replica.certify;

import java.util.concurrent.TimeUnit;
import meridian.platform.Miniature;
import meridian.stream.StreamTail;

/** A replica's voice: tells every machine its chain value. */
public final class Attester {
    /** Every witness attests each multiple of this, so that even under load their words can be compared. */
    private static final int CHECKPOINT = Miniature.size(4096, 16);

    private static final long REPEAT_NANOS = TimeUnit.MILLISECONDS.toNanos(50);

    private final StreamTail tail;
    private final ChainHistory chains;
    private long attested;
    private long attestedAtNanos;

    public Attester(StreamTail tail, ChainHistory chains) {
        this.tail = tail;
        this.chains = chains;
    }

    /**
     * Orders wait for a witness, so it speaks whenever it has news. It also repeats itself, for relays and replicas that
     * have just started. A matching replica outside the set only does that, which readies it for being named.
     */
    public void poll(long nowNanos, boolean witness) {
        long newest = chains.newest();
        long checkpoint = newest - newest % CHECKPOINT;
        if (witness && checkpoint > attested && checkpoint < newest) {
            attest(checkpoint);
        }
        if ((witness && newest != attested) || attested == 0 || nowNanos - attestedAtNanos >= REPEAT_NANOS) {
            attest(newest);
            attested = newest;
            attestedAtNanos = nowNanos;
        }
    }

    /** If this thread has been kept waiting, the core may have gone so far that the value is gone. */
    private void attest(long sequence) {
        long chain = chains.atOr(sequence, 0);
        if (chains.has(sequence)) {
            tail.attest(sequence, chain);
        }
    }
}
