package meridian.simulation;

import meridian.platform.Node;
import meridian.protocol.Envelope;
import meridian.protocol.RecordHandler;
import meridian.protocol.RecordKind;
import meridian.protocol.sbe.NewOrderDecoder;
import meridian.stream.StreamTail;
import org.agrona.concurrent.UnsafeBuffer;

/** Damages one order on its way into a core. No seal can notice that, so only the witnesses stand in its way. */
final class MisreadTail extends ForwardingTail {
    private static final int QUANTITY = Envelope.HEADER_BYTES + NewOrderDecoder.quantityEncodingOffset();

    private long extraQuantity;

    MisreadTail(Node node, StreamTail tail) {
        super(tail);
        // By its own amount, or two witnesses could go wrong alike, which no vote can survive.
        node.admin()
                .fault("misread", parameters -> extraQuantity = node.config().id());
    }

    @Override
    public int poll(RecordHandler handler, int limit) {
        if (extraQuantity == 0) {
            return super.poll(handler, limit);
        }
        return super.poll(
                (sequence, timeNanos, kind, writerId, payload, offset, length) -> {
                    UnsafeBuffer record = new UnsafeBuffer(Messages.copy(payload, offset, length));
                    if (kind == RecordKind.REQUEST && Envelope.templateId(record, 0) == NewOrderDecoder.TEMPLATE_ID) {
                        record.putLong(QUANTITY, record.getLong(QUANTITY) + extraQuantity);
                        extraQuantity = 0;
                    }
                    handler.onRecord(sequence, timeNanos, kind, writerId, record, 0, length);
                },
                limit);
    }
}
