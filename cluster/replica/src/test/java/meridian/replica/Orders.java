package meridian.replica;

import meridian.protocol.Envelope;
import meridian.protocol.RecordHandler;
import meridian.protocol.RecordKind;
import meridian.protocol.sbe.GenesisEncoder;
import meridian.protocol.sbe.MessageHeaderEncoder;
import meridian.protocol.sbe.NewOrderEncoder;
import meridian.protocol.sbe.SnapshotMarkerEncoder;
import org.agrona.concurrent.UnsafeBuffer;

/** The genesis, and then orders that are each rejected. */
final class Orders extends SilentTail {
    private final UnsafeBuffer payload = new UnsafeBuffer(new byte[128]);
    private final int records;
    private final int markerInterval;
    private long next = 1;

    Orders(int records) {
        this(records, Integer.MAX_VALUE);
    }

    Orders(int records, int markerInterval) {
        this.records = records;
        this.markerInterval = markerInterval;
    }

    @Override
    public void seek(long sequence) {
        next = sequence;
    }

    @Override
    public int poll(RecordHandler handler, int limit) {
        int count = 0;
        for (; count < limit && next <= records; count++, next++) {
            MessageHeaderEncoder header = new MessageHeaderEncoder();
            boolean marker = next % markerInterval == 0;
            if (marker) {
                Envelope.begin(new SnapshotMarkerEncoder(), header, payload, 0).previousMarker(next - markerInterval);
            } else if (next == 1) {
                Envelope.begin(new GenesisEncoder(), header, payload, 0)
                        .rules((short) 1)
                        .witnesses(0, (short) 1);
            } else {
                Envelope.begin(new NewOrderEncoder(), header, payload, 0).clientOrderId(next - 1);
            }
            int length = Envelope.HEADER_BYTES + payload.getShort(0);
            handler.onRecord(
                    next, 0, next == 1 || marker ? RecordKind.SERVICE : RecordKind.REQUEST, 1, payload, 0, length);
        }
        return count;
    }
}
