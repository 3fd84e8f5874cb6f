package meridian.reference.check;

import meridian.protocol.RecordHandler;
import meridian.protocol.RecordKind;
import meridian.reference.model.Exchange;
import meridian.reference.model.HealthWatch;
import meridian.reference.model.ReadAhead;
import org.agrona.DirectBuffer;
import org.agrona.ExpandableArrayBuffer;

/** Holds a few records back from the model, so that it can read ahead for them. */
final class Feeder implements RecordHandler {
    private final Exchange model;
    private final ReadAhead readAhead;
    private final HealthWatch health;
    private final Runnable[] held = new Runnable[ReadAhead.MAX_REQUESTS];
    private final ExpandableArrayBuffer payloads = new ExpandableArrayBuffer();
    private int count;
    private int payloadBytes;

    Feeder(Exchange model, HealthWatch health) {
        this.health = health;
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
        int copyOffset = payloadBytes;
        payloads.putBytes(copyOffset, payload, offset, length);
        held[count++] = () -> {
            model.onRecord(sequence, timeNanos, kind, writerId, payloads, copyOffset, length);
            health.afterRecord(payloads, copyOffset, length);
        };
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
            held[index].run();
        }
        count = 0;
        payloadBytes = 0;
    }
}
