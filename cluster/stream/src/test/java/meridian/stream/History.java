package meridian.stream;

import meridian.protocol.RecordHandler;
import meridian.protocol.RecordKind;
import meridian.stream.block.Block;
import meridian.stream.block.BlockBuilder;
import meridian.stream.block.Timelines;
import meridian.stream.log.StreamLog;
import org.agrona.DirectBuffer;
import org.agrona.concurrent.UnsafeBuffer;

/** A made-up sequence in which every record follows from its number, so any copy of it can be checked. */
public final class History {
    public static final int BLOCK_RECORDS = 100;

    public static final long TIMELINE = 11;
    public static final long FOREIGN_TIMELINE = 66;
    public static final Timelines TIMELINES = Timelines.NONE.then(TIMELINE, 1, 0);

    private History() {}

    /** Continues the log through the number, which must be a multiple of {@link #BLOCK_RECORDS}. */
    public static void extend(StreamLog log, long lastSequence, long retainFrom) {
        extend(log, lastSequence, retainFrom, TIMELINES);
    }

    /** With other records, in a timeline that no sequencer knows. */
    public static void extendAsForeign(StreamLog log, long lastSequence) {
        while (log.lastSequence() < lastSequence) {
            log.append(block(log.lastSequence() + 1, log.lastDigest(), 0, 1, FOREIGN_TIMELINE));
        }
    }

    public static void extend(StreamLog log, long lastSequence, long retainFrom, Timelines timelines) {
        while (log.lastSequence() < lastSequence) {
            log.append(block(
                    log.lastSequence() + 1, log.lastDigest(), retainFrom, 0, timelines.idAt(log.lastSequence() + 1)));
        }
    }

    /** A {@code lie} other than 0 is added to every payload. */
    public static Block block(long firstSequence, long previousDigest, long retainFrom, long lie) {
        return block(firstSequence, previousDigest, retainFrom, lie, TIMELINE);
    }

    private static Block block(long firstSequence, long previousDigest, long retainFrom, long lie, long timelineId) {
        BlockBuilder builder = new BlockBuilder().inTimeline(timelineId).begin(firstSequence, previousDigest);
        UnsafeBuffer payload = new UnsafeBuffer(new byte[80]);
        for (long sequence = firstSequence; sequence < firstSequence + BLOCK_RECORDS; sequence++) {
            payload.putLong(0, 31 * sequence + lie);
            builder.add(RecordKind.REQUEST, (int) sequence % 1000, payload, 0, lengthOf(sequence));
        }
        return builder.finish(firstSequence / BLOCK_RECORDS, retainFrom);
    }

    private static int lengthOf(long sequence) {
        return 8 + (int) (sequence % 70);
    }

    /** Fails on any record that is not the true next one. */
    public static final class Checker implements RecordHandler {
        private long last;

        public Checker(long firstSequence) {
            last = firstSequence - 1;
        }

        public long last() {
            return last;
        }

        @Override
        public void onRecord(
                long sequence, long time, RecordKind kind, int writerId, DirectBuffer payload, int offset, int length) {
            if (sequence != last + 1
                    || time != (sequence - 1) / BLOCK_RECORDS
                    || kind != RecordKind.REQUEST
                    || writerId != sequence % 1000
                    || length != lengthOf(sequence)
                    || payload.getLong(offset) != 31 * sequence) {
                throw new AssertionError("record " + sequence + " is not the true one after " + last);
            }
            last = sequence;
        }
    }
}
