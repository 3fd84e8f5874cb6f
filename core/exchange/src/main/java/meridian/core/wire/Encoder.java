package meridian.core.wire;

import static meridian.core.store.Invariant.invariant;
import static meridian.core.wire.Transcript.key;
import static meridian.core.wire.Transcript.small;
import static meridian.core.wire.Transcript.wide;

import meridian.core.state.Tag;
import meridian.protocol.Channel;
import meridian.protocol.sbe.BookOrderAddedEncoder;
import meridian.protocol.sbe.BookOrderReducedEncoder;
import meridian.protocol.sbe.BookTradeEncoder;
import meridian.protocol.sbe.ClearingFillEncoder;
import meridian.protocol.sbe.MessageHeaderEncoder;
import meridian.protocol.sbe.OrderAcceptedEncoder;
import meridian.protocol.sbe.OrderCancelledEncoder;
import meridian.protocol.sbe.OrderFilledEncoder;
import meridian.protocol.sbe.OrderReplacedEncoder;
import meridian.protocol.sbe.RejectedEncoder;
import meridian.protocol.version.ClusterVersions;
import org.agrona.concurrent.UnsafeBuffer;
import org.agrona.sbe.MessageEncoderFlyweight;

/**
 * Makes messages of a {@link Transcript}'s events. Each method reads an event's words in the order in which its namesake in {@link Responses},
 * {@link Feed} or {@link ClearingReports} wrote them. A message has the header and the fields of the active cluster version.
 */
final class Encoder {
    private static final int RESPONSE = Publisher.code(Channel.RESPONSE);
    private static final int FEED = Publisher.code(Channel.FEED);
    private static final int CLEARING = Publisher.code(Channel.CLEARING);

    private final ClusterVersions known;
    private final Draft draft;
    private final Tag tag = new Tag();

    /** By kind of event. */
    private final long[] headers = new long[Transcript.CLEARED + 1];

    private long taggedFillHeader;
    private int version;

    private byte[] events;
    private int at;

    // Of the present record.
    private long sequence;
    private long timeNanos;
    private long inputHash;

    // Of its latest execution.
    private int instrument;
    private long executionId;
    private long price;
    private long quantity;
    private long notional;

    // Of its latest fill.
    private int side;
    private int liquidity;
    private int account;

    private long orderRef;
    private long open;
    private long fee;
    private long proceeds;
    private long funding;
    private long balance;

    Encoder(ClusterVersions known, Draft draft) {
        this.known = known;
        this.draft = draft;
    }

    /** Goes on until the draft is full, and returns how far it has come. */
    int encode(byte[] transcript, int from, int to) {
        events = transcript;
        at = from;
        while (at < to && !draft.isFull()) {
            long head = next();
            switch (Transcript.kind(head)) {
                case Transcript.INPUT -> beginRecord(head);
                case Transcript.END -> draft.endRecord(sequence, inputHash, next());
                case Transcript.VERSION -> conformTo(wide(head));
                case Transcript.MESSAGE -> copyMessage(head);
                case Transcript.ACCEPTED -> accepted(head);
                case Transcript.CANCELLED -> cancelled(head);
                case Transcript.REPLACED -> replaced(head);
                case Transcript.REJECTED -> rejected(head);
                case Transcript.ADDED -> added(head);
                case Transcript.REDUCED -> reduced(head);
                case Transcript.EXECUTION -> executed(head);
                case Transcript.TRADED -> traded(head);
                case Transcript.FILLED -> filled(head);
                case Transcript.CLEARED -> cleared(head);
                default -> invariant(false, "a transcript holds only events");
            }
        }
        return at;
    }

    private void beginRecord(long head) {
        if (wide(head) != version) {
            conformTo(wide(head));
        }
        sequence = next();
        timeNanos = next();
        inputHash = Rapidhash.of(events, at, key(head));
        at += Transcript.inWholeWords(key(head));
    }

    private void copyMessage(long head) {
        long number = next();
        draft.copy(small(head), key(head), number, events, at, wide(head));
        at += Transcript.inWholeWords(wide(head));
    }

    private void accepted(long head) {
        begin(RESPONSE, head, next())
                .int64(OrderAcceptedEncoder.clientOrderIdEncodingOffset(), next())
                .int16(OrderAcceptedEncoder.instrumentIdEncodingOffset(), wide(head))
                .int8(OrderAcceptedEncoder.sideEncodingOffset(), small(head))
                .int64(OrderAcceptedEncoder.priceEncodingOffset(), next())
                .int64(OrderAcceptedEncoder.quantityEncodingOffset(), next());
    }

    private void cancelled(long head) {
        begin(RESPONSE, head, next())
                .int64(OrderCancelledEncoder.clientOrderIdEncodingOffset(), next())
                .int64(OrderCancelledEncoder.orderRefEncodingOffset(), next())
                .int64(OrderCancelledEncoder.quantityEncodingOffset(), next())
                .int8(OrderCancelledEncoder.reasonEncodingOffset(), small(head));
    }

    private void replaced(long head) {
        begin(RESPONSE, head, next())
                .int64(OrderReplacedEncoder.clientOrderIdEncodingOffset(), next())
                .int64(OrderReplacedEncoder.orderRefEncodingOffset(), next())
                .int64(OrderReplacedEncoder.priceEncodingOffset(), next())
                .int64(OrderReplacedEncoder.quantityEncodingOffset(), next())
                .int64(OrderReplacedEncoder.openQuantityEncodingOffset(), next())
                .int8(OrderReplacedEncoder.keptPlaceEncodingOffset(), small(head));
    }

    private void rejected(long head) {
        begin(RESPONSE, head, next())
                .int64(RejectedEncoder.clientOrderIdEncodingOffset(), next())
                .int8(RejectedEncoder.reasonEncodingOffset(), small(head))
                .int64(RejectedEncoder.detailEncodingOffset(), next())
                .int64(RejectedEncoder.allowedEncodingOffset(), next())
                .int64(RejectedEncoder.actualEncodingOffset(), next())
                .int8(RejectedEncoder.finalForTagEncodingOffset(), wide(head));
    }

    private void added(long head) {
        long number = next();
        begin(FEED, head, number)
                .int16(BookOrderAddedEncoder.instrumentIdEncodingOffset(), key(head))
                .int64(BookOrderAddedEncoder.numberEncodingOffset(), number)
                .int64(BookOrderAddedEncoder.orderIdEncodingOffset(), next())
                .int8(BookOrderAddedEncoder.sideEncodingOffset(), small(head))
                .int64(BookOrderAddedEncoder.priceEncodingOffset(), next())
                .int64(BookOrderAddedEncoder.quantityEncodingOffset(), next())
                .int64(BookOrderAddedEncoder.levelQuantityEncodingOffset(), next());
    }

    private void reduced(long head) {
        long number = next();
        begin(FEED, head, number)
                .int16(BookOrderReducedEncoder.instrumentIdEncodingOffset(), key(head))
                .int64(BookOrderReducedEncoder.numberEncodingOffset(), number)
                .int64(BookOrderReducedEncoder.orderIdEncodingOffset(), next())
                .int8(BookOrderReducedEncoder.sideEncodingOffset(), small(head))
                .int64(BookOrderReducedEncoder.priceEncodingOffset(), next())
                .int64(BookOrderReducedEncoder.quantityEncodingOffset(), next())
                .int64(BookOrderReducedEncoder.levelQuantityEncodingOffset(), next());
    }

    private void executed(long head) {
        instrument = key(head);
        executionId = next();
        price = next();
        quantity = next();
        notional = next();
    }

    private void traded(long head) {
        long number = next();
        begin(FEED, head, number)
                .int16(BookTradeEncoder.instrumentIdEncodingOffset(), instrument)
                .int64(BookTradeEncoder.numberEncodingOffset(), number)
                .int64(BookTradeEncoder.orderIdEncodingOffset(), next())
                .int8(BookTradeEncoder.sideEncodingOffset(), small(head))
                .int64(BookTradeEncoder.priceEncodingOffset(), price)
                .int64(BookTradeEncoder.quantityEncodingOffset(), quantity)
                .int64(BookTradeEncoder.levelQuantityEncodingOffset(), next())
                .int64(BookTradeEncoder.executionIdEncodingOffset(), executionId);
    }

    private void filled(long head) {
        long number = next();
        side = small(head) >>> Responses.LIQUIDITY_BITS;
        liquidity = small(head) & (1 << Responses.LIQUIDITY_BITS) - 1;
        account = wide(head);

        orderRef = next();
        open = next();
        fee = next();
        proceeds = next();
        funding = next();
        balance = next();
        begin(RESPONSE, head, number)
                .int64(OrderFilledEncoder.clientOrderIdEncodingOffset(), Responses.UNSOLICITED)
                .int64(OrderFilledEncoder.orderRefEncodingOffset(), orderRef)
                .int64(OrderFilledEncoder.executionIdEncodingOffset(), executionId)
                .int16(OrderFilledEncoder.instrumentIdEncodingOffset(), instrument)
                .int8(OrderFilledEncoder.sideEncodingOffset(), side)
                .int8(OrderFilledEncoder.liquidityEncodingOffset(), liquidity)
                .int64(OrderFilledEncoder.priceEncodingOffset(), price)
                .int64(OrderFilledEncoder.quantityEncodingOffset(), quantity)
                .int64(OrderFilledEncoder.openQuantityEncodingOffset(), open)
                .int64(OrderFilledEncoder.feeEncodingOffset(), fee)
                .int64(OrderFilledEncoder.proceedsEncodingOffset(), proceeds)
                .int64(OrderFilledEncoder.fundingEncodingOffset(), funding)
                .int64(OrderFilledEncoder.balanceEncodingOffset(), balance)
                .int64(OrderFilledEncoder.notionalEncodingOffset(), notional);
    }

    private void cleared(long head) {
        boolean isTagged = small(head) != 0;
        begin(CLEARING, head, next(), isTagged ? taggedFillHeader : headers[Transcript.CLEARED])
                .int64(ClearingFillEncoder.sinceLastReportEncodingOffset(), next())
                .int64(ClearingFillEncoder.reportNumberEncodingOffset(), next())
                .int64(ClearingFillEncoder.timelineEncodingOffset(), next())
                .int64(ClearingFillEncoder.executionIdEncodingOffset(), executionId)
                .int32(ClearingFillEncoder.accountIdEncodingOffset(), account)
                .int32(ClearingFillEncoder.sessionIdEncodingOffset(), wide(head))
                .int64(ClearingFillEncoder.orderIdEncodingOffset(), next())
                .int64(ClearingFillEncoder.orderRefEncodingOffset(), orderRef)
                .int16(ClearingFillEncoder.instrumentIdEncodingOffset(), instrument)
                .int8(ClearingFillEncoder.sideEncodingOffset(), side)
                .int8(ClearingFillEncoder.liquidityEncodingOffset(), liquidity)
                .int64(ClearingFillEncoder.priceEncodingOffset(), price)
                .int64(ClearingFillEncoder.quantityEncodingOffset(), quantity)
                .int64(ClearingFillEncoder.openQuantityEncodingOffset(), open)
                .int64(ClearingFillEncoder.filledQuantityEncodingOffset(), next())
                .int64(ClearingFillEncoder.filledValueEncodingOffset(), next())
                .int64(ClearingFillEncoder.feeEncodingOffset(), fee)
                .int64(ClearingFillEncoder.proceedsEncodingOffset(), proceeds)
                .int64(ClearingFillEncoder.fundingEncodingOffset(), funding)
                .int64(ClearingFillEncoder.balanceEncodingOffset(), balance);
        if (isTagged) {
            tag.setWords(next(), next(), next(), next());
            tag.unpack();
            int at = ClearingFillEncoder.tagEncodingOffset();
            int last = ClearingFillEncoder.tagLength() - Long.BYTES;
            draft.int64(at, Bytes.int64(tag.bytes, 0))
                    .int64(at + 8, Bytes.int64(tag.bytes, 8))
                    .int64(at + 16, Bytes.int64(tag.bytes, 16))
                    .int64(at + 24, Bytes.int64(tag.bytes, 24))
                    .int64(at + last, Bytes.int64(tag.bytes, last));
        }
    }

    /** Every output begins with the record's number and time. */
    private Draft begin(int channel, long head, long number) {
        return begin(channel, head, number, headers[Transcript.kind(head)]);
    }

    private Draft begin(int channel, long head, long number, long header) {
        return draft.begin(channel, key(head), number, header)
                .int64(0, sequence)
                .int64(Long.BYTES, timeNanos);
    }

    private long next() {
        long word = Bytes.int64(events, at);
        at += Long.BYTES;
        return word;
    }

    private void conformTo(int active) {
        version = active;
        headers[Transcript.ACCEPTED] = header(new OrderAcceptedEncoder());
        headers[Transcript.CANCELLED] = header(new OrderCancelledEncoder());
        headers[Transcript.REPLACED] = header(new OrderReplacedEncoder());
        headers[Transcript.REJECTED] = header(new RejectedEncoder());
        headers[Transcript.ADDED] = header(new BookOrderAddedEncoder());
        headers[Transcript.REDUCED] = header(new BookOrderReducedEncoder());
        headers[Transcript.TRADED] = header(new BookTradeEncoder());
        headers[Transcript.FILLED] = header(new OrderFilledEncoder());
        headers[Transcript.CLEARED] = header(new ClearingFillEncoder(), ClearingFillEncoder.tagEncodingOffset());
        taggedFillHeader = header(new ClearingFillEncoder());
    }

    /** Is 0 if the active version lacks the message. */
    private long header(MessageEncoderFlyweight message) {
        return header(message, message.sbeBlockLength());
    }

    private long header(MessageEncoderFlyweight message, int usedLength) {
        int blockLength = Math.min(usedLength, known.blockLength(version, message.sbeTemplateId()));
        byte[] header = new byte[MessageHeaderEncoder.ENCODED_LENGTH];
        new MessageHeaderEncoder()
                .wrap(new UnsafeBuffer(header), 0)
                .blockLength(blockLength)
                .templateId(message.sbeTemplateId())
                .schemaId(message.sbeSchemaId())
                .version(version);
        return blockLength < 0 ? 0 : Bytes.int64(header, 0);
    }
}
