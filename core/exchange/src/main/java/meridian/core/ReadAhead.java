package meridian.core;

import meridian.core.state.Prefetch;
import meridian.core.state.State;
import meridian.core.wire.CancelRequest;
import meridian.core.wire.OrderRequest;
import meridian.core.wire.ReplaceRequest;
import meridian.core.wire.Request;
import meridian.protocol.RecordHandler;
import meridian.protocol.RecordKind;
import meridian.protocol.sbe.CancelOrderDecoder;
import meridian.protocol.sbe.NewOrderDecoder;
import meridian.protocol.sbe.ReplaceOrderDecoder;
import org.agrona.DirectBuffer;
import org.agrona.concurrent.UnsafeBuffer;

/**
 * Holds a few records back, so that the core can fetch from memory for all of them at once before it applies the first.
 * It is optional and changes no result. Call {@link #flush} when there are no more records to hand.
 */
public final class ReadAhead implements RecordHandler {
    private static final int RECORDS = 64;
    private static final int SLOT_BYTES = Request.MAX_LENGTH;

    private final RecordHandler next;
    private final Prefetch prefetch;
    private final byte[] slots = new byte[RECORDS * SLOT_BYTES];
    private final UnsafeBuffer payloads = new UnsafeBuffer(slots);
    private final long[] sequences = new long[RECORDS];
    private final long[] timesNanos = new long[RECORDS];
    private final int[] sessions = new int[RECORDS];
    private final int[] lengths = new int[RECORDS];
    private final Request header = new Request(slots);
    private final OrderRequest order = new OrderRequest(slots);
    private final CancelRequest cancel = new CancelRequest(slots);
    private final ReplaceRequest replace = new ReplaceRequest(slots);
    private int held;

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
        if (kind != RecordKind.REQUEST || length > SLOT_BYTES) {
            flush();
            next.onRecord(sequence, timeNanos, kind, writerId, payload, offset, length);
            return;
        }
        Request.copy(payload, offset, length, slots, held * SLOT_BYTES);
        sequences[held] = sequence;
        timesNanos[held] = timeNanos;
        sessions[held] = writerId;
        lengths[held] = length;
        if (++held == RECORDS) {
            flush();
        }
    }

    public void flush() {
        int count = held;
        held = 0;
        for (int index = 0; index < count; index++) {
            expect(sessions[index], index * SLOT_BYTES);
        }
        prefetch.run();
        for (int index = 0; index < count; index++) {
            next.onRecord(
                    sequences[index],
                    timesNanos[index],
                    RecordKind.REQUEST,
                    sessions[index],
                    payloads,
                    index * SLOT_BYTES,
                    lengths[index]);
        }
    }

    /** A short or malformed request is read together with whatever else its slot holds, which gives a harmless hint. */
    private void expect(int session, int slot) {
        header.moveTo(slot);
        switch (header.templateId()) {
            case NewOrderDecoder.TEMPLATE_ID -> {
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
            case ReplaceOrderDecoder.TEMPLATE_ID -> {
                replace.moveTo(slot);
                prefetch.expectReplace(session, replace.orderRef(), replace.price());
            }
            default -> prefetch.expectSession(session);
        }
    }
}
