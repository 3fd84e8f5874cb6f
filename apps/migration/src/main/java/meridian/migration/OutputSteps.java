package meridian.migration;

import java.io.IOException;
import meridian.migration.format6.KeptOutput;
import meridian.protocol.Channel;
import meridian.replica.archive.ArchiveImport;
import org.agrona.DirectBuffer;

/** What has changed in kept output since format 6. A message that no step names keeps its bytes, and so its old SBE header. */
final class OutputSteps implements KeptOutput {
    private static final int CHUNK_BYTES = 8 << 20;

    private final ArchiveImport archive;
    private final long lastSequence;
    private final long digest;
    private long messages;
    private long unwrittenBytes;

    /** @param digest the one that the new stream's first block follows */
    OutputSteps(ArchiveImport archive, long lastSequence, long digest) {
        this.archive = archive;
        this.lastSequence = lastSequence;
        this.digest = digest;
    }

    @Override
    public void onOutput(Channel channel, int key, long number, DirectBuffer message, int offset, int length) {
        archive.onOutput(channel, key, number, message, offset, length);
        messages++;
        unwrittenBytes += length;
    }

    @Override
    public void onCompleteThrough(long sequence, long timeNanos) throws IOException {
        if (unwrittenBytes >= CHUNK_BYTES || sequence == lastSequence) {
            archive.endChunk(sequence, digest);
            unwrittenBytes = 0;
        }
    }

    long messages() {
        return messages;
    }
}
