package meridian.core;

import java.util.stream.Stream;
import meridian.core.state.Prefetch;
import meridian.core.state.State;
import meridian.core.wire.CancelRequest;
import meridian.core.wire.OrderRequest;
import meridian.core.wire.ReplaceRequest;
import meridian.core.wire.Request;
import meridian.protocol.Envelope;
import meridian.protocol.RecordHandler;
import meridian.protocol.RecordKind;
import meridian.protocol.sbe.CancelOrderDecoder;
import meridian.protocol.sbe.ExtendedOrderDecoder;
import meridian.protocol.sbe.LiquidateDecoder;
import meridian.protocol.sbe.NewOrderDecoder;
import meridian.protocol.sbe.ReplaceOrderDecoder;
import meridian.protocol.sbe.ReplaceStopDecoder;
import org.agrona.BitUtil;
import org.agrona.DirectBuffer;
import org.agrona.concurrent.UnsafeBuffer;

/**
 * Holds a few records back, so that the core can fetch from memory for all of them at once before it applies the first.
 * It is optional and changes no result. Call {@link #flush} when there are no more records to hand.
 */
public final class ReadAhead implements RecordHandler {
    private static final int RECORDS = 64;
    private static final int SLOT_BYTES = Request.MAX_LENGTH;
    /** Enough for any order or mass quote. Such a record takes several slots. */
    private static final int LONGEST_HELD = 8 * SLOT_BYTES;

    private static final int TAG_OFFSET = Envelope.HEADER_BYTES + ExtendedOrderDecoder.tagEncodingOffset();

    private final RecordHandler next;
    private final Prefetch prefetch;
    private final byte[] slots = new byte[RECORDS * LONGEST_HELD];
    private final UnsafeBuffer payloads = new UnsafeBuffer(slots);
    private final Held[] records = Stream.generate(Held::new).limit(RECORDS).toArray(Held[]::new);
    private final Request header = new Request(slots);
    private final OrderRequest order = new OrderRequest(slots);
    private final CancelRequest cancel = new CancelRequest(slots);
    private final ReplaceRequest replace = new ReplaceRequest(slots);
    private final LiquidateDecoder proposal = new LiquidateDecoder();
    private int held;
    private int usedBytes;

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
        if (++held == RECORDS) {
            flush();
        }
    }

    public void flush() {
        int count = held;
        held = 0;
        usedBytes = 0;
        for (int index = 0; index < count; index++) {
            Held record = records[index];
            expect(record.writerId, record.start);
            expectTag(record);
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

    private void expectTag(Held record) {
        if (record.length < Envelope.HEADER_BYTES + ExtendedOrderDecoder.attachToEncodingOffset()) {
            return;
        }
        int cargo = Envelope.cargoOffset(payloads, record.start, record.length);
        if (Envelope.isTagged(payloads, record.start + cargo, record.length - cargo)) {
            prefetch.expectTag(record.writerId, payloads, record.start + cargo + TAG_OFFSET);
        }
    }

    /** A short or malformed request is read together with whatever else its slot holds, which gives a harmless hint. */
    private void expect(int session, int slot) {
        header.moveTo(slot);
        switch (header.templateId()) {
            case NewOrderDecoder.TEMPLATE_ID, ExtendedOrderDecoder.TEMPLATE_ID -> {
                order.moveTo(slot);
                prefetch.expectOrder(
                        session,
                        order.clientOrderId(),
                        order.instrumentId(),
                        order.side(),
                        order.price(),
                        order.quantity());
            }
            case CancelOrderDecoder.TEMPLATE_ID -> {
                cancel.moveTo(slot);
                prefetch.expectCancel(session, cancel.orderRef());
            }
            case ReplaceOrderDecoder.TEMPLATE_ID, ReplaceStopDecoder.TEMPLATE_ID -> {
                replace.moveTo(slot);
                prefetch.expectReplace(session, replace.orderRef(), replace.price());
            }
            case LiquidateDecoder.TEMPLATE_ID -> {
                proposal.wrap(payloads, slot + Envelope.HEADER_BYTES, 0, LiquidateDecoder.SCHEMA_VERSION);
                prefetch.expectLiquidation(
                        proposal.accountId(),
                        proposal.liquidationCount(),
                        proposal.instrumentId(),
                        proposal.counterparties(0));
            }
            default -> prefetch.expectSession(session);
        }
    }
}
