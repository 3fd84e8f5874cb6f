package meridian.core;

import java.util.stream.Stream;
import meridian.core.state.Prefetch;
import meridian.core.state.State;
import meridian.core.wire.Request;
import meridian.protocol.Envelope;
import meridian.protocol.RecordHandler;
import meridian.protocol.RecordKind;
import meridian.protocol.sbe.LiquidateDecoder;
import org.agrona.BitUtil;
import org.agrona.DirectBuffer;
import org.agrona.concurrent.UnsafeBuffer;

/**
 * Holds a few records back, so that the core can fetch from memory for all of them at once before it applies the first.
 * It is optional and changes no result. Call {@link #flush} when there are no more records to hand.
 */
public final class ReadAhead implements RecordHandler {
    private static final int RECORDS = Prefetch.RECORDS;
    private static final int SLOT_BYTES = Request.MAX_LENGTH;
    /** Enough for any order or mass quote. Such a record takes several slots. */
    private static final int LONGEST_HELD = 8 * SLOT_BYTES;

    /** A longer request needs more lines, and with too many at once the first have left the cache before they are used. */
    private static final int ENOUGH_BYTES = 96 * SLOT_BYTES;

    private final RecordHandler next;
    private final Prefetch prefetch;
    private final Expectations expectations;
    private final byte[] slots = new byte[RECORDS * LONGEST_HELD];
    private final UnsafeBuffer payloads = new UnsafeBuffer(slots);
    private final Held[] records = Stream.generate(Held::new).limit(RECORDS).toArray(Held[]::new);
    private int held;
    private int usedBytes;
    /** A proposal counts as a short request, since most of its length is names that are never used. */
    private int requestBytes;

    private static final class Held {
        long sequence;
        long timeNanos;
        boolean fromNode;
        int writerId;
        int start;
        int length;
    }

    ReadAhead(State state, RecordHandler next) {
        this.next = next;
        this.prefetch = state.prefetch;
        this.expectations = new Expectations(prefetch, slots);
    }

    @Override
    public void onRecord(
            long sequence,
            long timeNanos,
            RecordKind kind,
            int writerId,
            DirectBuffer payload,
            int offset,
            int length) {
        boolean fromNode = kind != RecordKind.REQUEST;
        if (length > LONGEST_HELD || (fromNode && !isLiquidation(kind, payload, offset, length))) {
            flush();
            next.onRecord(sequence, timeNanos, kind, writerId, payload, offset, length);
            return;
        }
        Request.copy(payload, offset, length, slots, usedBytes);
        Held record = records[held];
        record.sequence = sequence;
        record.timeNanos = timeNanos;
        record.fromNode = fromNode;
        record.writerId = writerId;
        record.start = usedBytes;
        record.length = length;
        usedBytes += BitUtil.align(length, SLOT_BYTES);
        requestBytes += fromNode ? SLOT_BYTES : BitUtil.align(length, SLOT_BYTES);
        if (++held == RECORDS || requestBytes >= ENOUGH_BYTES) {
            flush();
        }
    }

    public void flush() {
        int count = held;
        held = 0;
        usedBytes = requestBytes = 0;
        for (int index = 0; index < count; index++) {
            Held record = records[index];
            expectations.add(record.writerId, record.start);
        }
        prefetch.run();
        for (int index = 0; index < count; index++) {
            Held record = records[index];
            RecordKind kind = record.fromNode ? RecordKind.SERVICE : RecordKind.REQUEST;
            next.onRecord(
                    record.sequence, record.timeNanos, kind, record.writerId, payloads, record.start, record.length);
        }
    }

    private static boolean isLiquidation(RecordKind kind, DirectBuffer payload, int offset, int length) {
        return kind == RecordKind.SERVICE
                && length >= Envelope.HEADER_BYTES
                && Envelope.templateId(payload, offset) == LiquidateDecoder.TEMPLATE_ID;
    }
}
