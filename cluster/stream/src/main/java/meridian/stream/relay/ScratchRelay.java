package meridian.stream.relay;

import java.io.IOException;
import java.nio.file.Path;
import meridian.protocol.links.Confirmation;
import meridian.stream.StreamTail.AttestationHandler;
import meridian.stream.block.Block;
import meridian.stream.block.Timelines;
import meridian.stream.log.BlockRing;

/** A relay's shared memory with no files and no sequencers behind it, for a node that is warming up. */
public final class ScratchRelay implements AutoCloseable {
    private final Path directory;
    private final LiveFile live;
    private final AttestationHandler attestations;

    public ScratchRelay(Path directory) throws IOException {
        this.directory = directory;
        live = LiveFile.create(directory, BlockRing.bytesFor(Long.MAX_VALUE));
        live.ring().oldestSequence(1);
        attestations = Attestations.writer(live);
        live.confirm(Confirmation.CURRENT, Timelines.NO_ID);
        live.publish(directory);
    }

    public void append(Block block) {
        live.ring().add(block);
        beat();
    }

    /** Replicas take a relay that neither appends nor beats for a dead one. */
    public void beat() {
        live.beat(live.ring().lastSequence());
    }

    public void attest(int witnessId, long sequence, long chain) {
        attestations.onAttestation(witnessId, sequence, chain);
    }

    @Override
    public void close() throws IOException {
        live.withdraw(directory);
        live.unmap();
    }
}
