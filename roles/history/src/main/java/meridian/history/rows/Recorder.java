package meridian.history.rows;

import meridian.core.ChainListener;
import meridian.core.Core;
import meridian.core.view.InstrumentView;
import meridian.history.HistoryException;
import meridian.protocol.Envelope;
import meridian.protocol.RecordHandler;
import meridian.protocol.RecordKind;
import meridian.protocol.sbe.BalanceChangedDecoder;
import meridian.protocol.sbe.DoneDecoder;
import meridian.protocol.sbe.ExtendedOrderAcceptedDecoder;
import meridian.protocol.sbe.InstrumentUpdateDecoder;
import meridian.protocol.sbe.LiquidatedDecoder;
import meridian.protocol.sbe.MessageHeaderDecoder;
import meridian.protocol.sbe.OnceDecoder;
import meridian.protocol.sbe.OrderAcceptedDecoder;
import meridian.protocol.sbe.OrderCancelledDecoder;
import meridian.protocol.sbe.OrderFilledDecoder;
import meridian.protocol.sbe.OrderRenamedDecoder;
import meridian.protocol.sbe.OrderReplacedDecoder;
import meridian.protocol.sbe.OrderTriggeredDecoder;
import meridian.protocol.sbe.QuoteAcceptedDecoder;
import meridian.protocol.sbe.StopReplacedDecoder;
import org.agrona.DirectBuffer;
import org.agrona.concurrent.UnsafeBuffer;

/** Applies records to a core, and turns what they do into rows. These can be trusted only once the core's chain has been certified. */
public final class Recorder implements RecordHandler {
    private static final int SEQUENCERS = 0;

    private final Core core;
    private final RecordOutput output;
    private final TradeRows trades;
    private final OrderRows orders;
    private final QuoteRows quotes;
    private final OperatorRows operations;
    private final UnsafeBuffer request = new UnsafeBuffer();
    private final MessageHeaderDecoder header = new MessageHeaderDecoder();
    private final InstrumentUpdateDecoder update = new InstrumentUpdateDecoder();
    private final long[] fundingIndexes = new long[Core.MAX_INSTRUMENT_ID + 1];
    private final long firstRecorded;
    private Batch batch;

    /**
     * @param output the core's handler
     * @param after records up to here, which the core may have yet to reach, make no rows
     */
    public Recorder(Core core, RecordOutput output, long after) {
        this.core = core;
        this.output = output;
        trades = new TradeRows(core);
        orders = new OrderRows(trades::accountOf);
        quotes = new QuoteRows(core.ownOrders(), orders);
        operations = new OperatorRows(core);
        firstRecorded = after + 1;
        batch = new Batch(after);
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
        if (sequence == firstRecorded) {
            readFundingIndexes();
        }
        output.clear();
        if (kind == RecordKind.REQUEST) {
            unwrap(payload, offset, length);
            quotes.beforeRequest(writerId, request);
        }
        core.decide(sequence, timeNanos, kind, writerId, payload, offset, length);
        core.publish(ChainListener.NOBODY);
        if (sequence < firstRecorded) {
            return;
        }
        batch.extendThrough(sequence, timeNanos);
        if (kind == RecordKind.SERVICE && writerId == SEQUENCERS) {
            StateRows.addTimelines(batch, core, sequence);
        }
        try {
            for (int index = 0; index < output.count(); index++) {
                addRows(output.key(index), output.bytes(), output.offset(index));
            }
        } catch (RuntimeException e) {
            // The core has taken the record, so this must not pass for a poisoned one.
            throw new HistoryException("this build cannot make the rows of record " + sequence + ": " + e, e);
        }
    }

    /**
     * Finds the request that an outcome speaks of. A {@code FixRequest} stays as it is: the responses to its orders say all, and its
     * {@code Done} answers a question whose cargo has not been acted on.
     */
    private void unwrap(DirectBuffer payload, int offset, int length) {
        boolean isOnce =
                length >= Envelope.HEADER_BYTES && Envelope.templateId(payload, offset) == OnceDecoder.TEMPLATE_ID;
        int cargo = isOnce ? Envelope.cargoOffset(payload, offset, length) : 0;
        request.wrap(payload, offset + cargo, length - cargo);
    }

    public int rowCount() {
        return batch.rowCount();
    }

    /** Returns all that has been recorded since the last call. */
    public Batch cut() {
        Batch finished = batch.endedAt(core);
        batch = new Batch(finished.through());
        return finished;
    }

    private void addRows(int key, DirectBuffer message, int offset) {
        switch (Envelope.templateId(message, offset)) {
            case ExtendedOrderAcceptedDecoder.TEMPLATE_ID -> orders.onExtendedAccepted(batch, key, message, offset);
            case OrderAcceptedDecoder.TEMPLATE_ID -> orders.onAccepted(batch, key, message, offset, request);
            case OrderReplacedDecoder.TEMPLATE_ID, StopReplacedDecoder.TEMPLATE_ID ->
                orders.onReplaced(batch, key, message, offset);
            case OrderRenamedDecoder.TEMPLATE_ID -> orders.onRenamed(message, offset);
            case OrderTriggeredDecoder.TEMPLATE_ID -> orders.onTriggered(batch, key, message, offset);
            case OrderCancelledDecoder.TEMPLATE_ID -> orders.onCancelled(batch, key, message, offset);
            case QuoteAcceptedDecoder.TEMPLATE_ID -> quotes.onAccepted(batch, key);
            case OrderFilledDecoder.TEMPLATE_ID -> trades.onFilled(batch, key, message, offset);
            case LiquidatedDecoder.TEMPLATE_ID -> trades.onLiquidated(batch, key, message, offset);
            case BalanceChangedDecoder.TEMPLATE_ID -> trades.onBalanceChanged(batch, key, message, offset, request);
            case DoneDecoder.TEMPLATE_ID -> operations.onDone(batch, request);
            case InstrumentUpdateDecoder.TEMPLATE_ID -> onUpdate(key, message, offset);
            default -> {}
        }
    }

    private void onUpdate(int instrumentId, DirectBuffer message, int offset) {
        update.wrapAndApplyHeader(message, offset, header);
        if (update.markPrice() != 0) {
            batch.marks().onTrade(batch.through(), batch.timeNanos(), instrumentId, update.markPrice(), 0, 0);
        }
        long change = update.fundingIndex() - fundingIndexes[instrumentId];
        if (change != 0) {
            fundingIndexes[instrumentId] += change;
            batch.row(Table.FUNDINGS)
                    .add(instrumentId)
                    .add(update.indexPrice())
                    .add(update.fundingIndex())
                    .add(change);
        }
    }

    private void readFundingIndexes() {
        for (int id = 1; id <= Core.MAX_INSTRUMENT_ID; id++) {
            InstrumentView instrument = core.instrument(id);
            fundingIndexes[id] = instrument == null ? 0 : instrument.fundingIndex();
        }
    }
}
