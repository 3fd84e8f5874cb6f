package meridian.simulation;

import java.util.Optional;
import meridian.protocol.RecordHandler;
import meridian.stream.StreamTail;
import meridian.stream.block.Timelines;

/** For tails that change only how records are handed over. */
abstract class ForwardingTail implements StreamTail {
    private final StreamTail tail;

    ForwardingTail(StreamTail tail) {
        this.tail = tail;
    }

    @Override
    public int poll(RecordHandler handler, int limit) {
        return tail.poll(handler, limit);
    }

    @Override
    public void seek(long sequence) {
        tail.seek(sequence);
    }

    @Override
    public void insistOn(long digest) {
        tail.insistOn(digest);
    }

    @Override
    public long digestAt(long sequence) {
        return tail.digestAt(sequence);
    }

    @Override
    public void rewind(long sequence) {
        tail.rewind(sequence);
    }

    @Override
    public long idleNanos() {
        return tail.idleNanos();
    }

    @Override
    public long head() {
        return tail.head();
    }

    @Override
    public long oldest() {
        return tail.oldest();
    }

    @Override
    public void attest(long sequence, long chain) {
        tail.attest(sequence, chain);
    }

    @Override
    public int pollAttestations(AttestationHandler handler) {
        return tail.pollAttestations(handler);
    }

    @Override
    public void close() {
        tail.close();
    }

    @Override
    public Optional<Timelines> timelines() {
        return tail.timelines();
    }

    @Override
    public long timelineAt(long sequence) {
        return tail.timelineAt(sequence);
    }
}
