package meridian.replica;

import java.util.Optional;
import meridian.protocol.RecordHandler;
import meridian.stream.StreamTail;
import meridian.stream.block.Timelines;

/** A stream with nothing in it, for tests to fill in what they need. */
class SilentTail implements StreamTail {
    @Override
    public long head() {
        return 0;
    }

    @Override
    public void seek(long sequence) {}

    @Override
    public void insistOn(long digest) {}

    @Override
    public long digestAt(long sequence) {
        return 0;
    }

    @Override
    public int poll(RecordHandler handler, int limit) {
        return 0;
    }

    @Override
    public long oldest() {
        return 1;
    }

    @Override
    public void attest(long sequence, long chain) {}

    @Override
    public int pollAttestations(AttestationHandler handler) {
        return 0;
    }

    @Override
    public void close() {}

    @Override
    public Optional<Timelines> timelines() {
        return Optional.empty();
    }

    @Override
    public long timelineAt(long sequence) {
        return Timelines.NO_ID;
    }
}
