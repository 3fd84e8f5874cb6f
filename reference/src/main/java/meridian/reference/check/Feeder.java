package meridian.reference.check;

import meridian.protocol.RecordHandler;
import meridian.protocol.RecordKind;
import meridian.reference.model.Exchange;
import meridian.reference.model.ReadAhead;
import org.agrona.DirectBuffer;
import org.agrona.ExpandableArrayBuffer;

/** Holds a few records back from the model, so that it can read ahead for them. */
final class Feeder implements RecordHandler {
    private final Exchange model;
    private final ReadAhead readAhead;
    private final Held[] held = new Held[ReadAhead.MAX_REQUESTS];
    private final ExpandableArrayBuffer payloads = new ExpandableArrayBuffer();
    private int count;
    private int payloadBytes;

    private record Held(long sequence, long timeNanos, RecordKind kind, int writerId, int offset, int length) {}

    Feeder(Exchange model) {
        this.model = model;
        readAhead = model.readAhead();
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
        payloads.putBytes(payloadBytes, payload, offset, length);
        held[count++] = new Held(sequence, timeNanos, kind, writerId, payloadBytes, length);
        payloadBytes += length;
        if (kind == RecordKind.REQUEST) {
            readAhead.expect(writerId, payload, offset, length);
        }
        if (count == held.length) {
            flush();
        }
    }

    void flush() {
        readAhead.read();
        for (int index = 0; index < count; index++) {
            Held next = held[index];
            model.onRecord(next.sequence, next.timeNanos, next.kind, next.writerId, payloads, next.offset, next.length);
        }
        count = 0;
        payloadBytes = 0;
    }
}
