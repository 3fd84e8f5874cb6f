package meridian.replica;

import java.util.Arrays;
import java.util.List;
import meridian.protocol.Channel;
import meridian.protocol.OutputHandler;
import meridian.replica.archive.ArchiveWriter;
import meridian.replica.output.OutputRing;
import org.agrona.DirectBuffer;

/** Where each message is published: in the ring of each role that wants its channel, and in the archive's batch. For the replica's thread. */
public final class CoreOutput implements OutputHandler {
    private static final int CYCLES_PER_RING = 8;

    private final boolean archived;
    private final int bytesPerCycle;
    private OutputRing[] rings;
    private OutputRing[][] ringsByChannel;
    private ArchiveWriter archive; // Snapshotters only.

    CoreOutput(int ringBytes, boolean archived) {
        this.archived = archived;
        // A message takes up to a third more room in a ring than in a transcript.
        bytesPerCycle = Integer.highestOneBit(ringBytes) / CYCLES_PER_RING / 4 * 3;
        disconnect();
    }

    public static CoreOutput toNobody() {
        return new CoreOutput(0, false);
    }

    /** Each core has rings and a writer of its own. */
    void connect(List<OutputRing> newRings, ArchiveWriter newArchive) {
        rings = newRings.toArray(OutputRing[]::new);
        ringsByChannel = Arrays.stream(Channel.values())
                .map(channel -> newRings.stream()
                        .filter(ring -> ring.channels().contains(channel))
                        .toArray(OutputRing[]::new))
                .toArray(OutputRing[][]::new);
        archive = newArchive;
    }

    void disconnect() {
        connect(List.of(), null);
    }

    @Override
    public void onOutput(Channel channel, int key, long number, DirectBuffer message, int offset, int length) {
        toRoles(channel, key, number, message, offset, length);
        if (archive != null) {
            archive.onOutput(channel, key, number, message, offset, length);
        }
    }

    void toRoles(Channel channel, int key, long number, DirectBuffer message, int offset, int length) {
        for (OutputRing ring : ringsByChannel[channel.ordinal()]) {
            ring.onOutput(channel, key, number, message, offset, length);
        }
    }

    /**
     * Output is certified only between cycles, ours and the witnesses', so neither may make nearly a ringful in one. That is
     * why output counts whether or not a role here wants it. Any thread may ask.
     */
    boolean hasEnoughForOneCycle(long transcribedBytes) {
        return transcribedBytes > bytesPerCycle;
    }

    boolean isArchived() {
        return archived;
    }

    void endBatch() {
        for (OutputRing ring : rings) {
            ring.publish();
        }
    }

    boolean isHalfFullAfter(long sequence) {
        for (OutputRing ring : rings) {
            if (ring.isHalfFullAfter(sequence)) {
                return true;
            }
        }
        return false;
    }

    /** A restart can then resume from the snapshot at this marker, whoever saves it. */
    void onMarker(long sequence) {
        if (archive != null) {
            archive.cut(sequence);
        }
    }

    /** Returns whether the archive can take more. Call it in every cycle, between records. */
    boolean advanceArchive(long applied, long certified) {
        if (archive == null) {
            return true;
        }
        archive.advance(applied, certified);
        return archive.hasRoom();
    }
}
