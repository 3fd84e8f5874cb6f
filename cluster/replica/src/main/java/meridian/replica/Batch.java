package meridian.replica;

import java.util.ArrayDeque;
import java.util.Queue;
import meridian.core.wire.Transcript;
import meridian.protocol.Channel;
import meridian.protocol.Envelope;
import meridian.protocol.OutputHandler;
import meridian.replica.lineage.Stamp;
import meridian.stream.StreamTail;
import org.agrona.DirectBuffer;
import org.agrona.ExpandableArrayBuffer;
import org.agrona.collections.LongArrayList;

/**
 * Records that the core has decided, with all that the replica's thread must know to publish them. That thread never reads the core,
 * which may be well ahead by then. A batch may have no record, and only bring a summary.
 */
final class Batch {
    final Transcript transcript = new Transcript();

    long transcribedBytes;
    long timeNanos;
    long runningSeconds;
    Stamp last;
    CoreSummary summary;
    /** Whether the core has stopped after this batch, to be saved. */
    boolean lendsCoreOut;

    final LongArrayList markers = new LongArrayList();

    /** For each block, its last record here, its digest and its timeline. An archive may want to end a chunk at any record. */
    private final LongArrayList stamps = new LongArrayList();

    /** Each has its length before it. */
    private final ExpandableArrayBuffer warnings = new ExpandableArrayBuffer();

    private final Queue<Channel> warnedChannels = new ArrayDeque<>();
    private int warningsEnd;
    private int nextWarning;

    /** For its records, which follow that one. */
    void addStamps(long afterSequence, StreamTail tail) {
        for (long known = afterSequence; known < last.sequence(); ) {
            long digest = tail.digestAt(++known);
            long timelineId = tail.timelineAt(known);
            for (long step = HandOver.RECORDS_PER_SLOT; step > 0; step /= 2) {
                long further = Math.min(known + step, last.sequence());
                known = tail.digestAt(further) == digest && tail.timelineAt(further) == timelineId ? further : known;
            }
            stamps.addLong(known);
            stamps.addLong(digest);
            stamps.addLong(timelineId);
        }
    }

    Stamp stampAt(long sequence) {
        int at = 0;
        while (stamps.getLong(at) < sequence) {
            at += 3;
        }
        return new Stamp(sequence, stamps.getLong(at + 1), stamps.getLong(at + 2));
    }

    void addWarning(Channel channel, DirectBuffer message, int offset, int length) {
        warnedChannels.add(channel);
        warnings.putInt(warningsEnd, length);
        warnings.putBytes(warningsEnd + Integer.BYTES, message, offset, length);
        warningsEnd += Integer.BYTES + length;
    }

    /** Hands over those that go before this record's output. */
    void takeWarnings(long sequence, OutputHandler handler) {
        while (nextWarning < warningsEnd && Envelope.sequence(warnings, nextWarning + Integer.BYTES) <= sequence) {
            int length = warnings.getInt(nextWarning);
            handler.onOutput(
                    warnedChannels.remove(), Channel.ACCESS_KEY, 0, warnings, nextWarning + Integer.BYTES, length);
            nextWarning += Integer.BYTES + length;
        }
    }

    void clear() {
        stamps.clear();
        warnedChannels.clear();
        markers.clear();
        warningsEnd = 0;
        nextWarning = 0;
    }
}
