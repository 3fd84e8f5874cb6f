package meridian.core;

import meridian.core.state.Prefetch;
import meridian.core.wire.CancelRequest;
import meridian.core.wire.OrderRequest;
import meridian.core.wire.ReplaceRequest;
import meridian.core.wire.Request;
import meridian.protocol.Envelope;
import meridian.protocol.Quotes;
import meridian.protocol.sbe.CancelAccountOrderDecoder;
import meridian.protocol.sbe.CancelOrderDecoder;
import meridian.protocol.sbe.ExtendedOrderDecoder;
import meridian.protocol.sbe.FixRequestDecoder;
import meridian.protocol.sbe.LiquidateDecoder;
import meridian.protocol.sbe.MassQuoteDecoder;
import meridian.protocol.sbe.NewOrderDecoder;
import meridian.protocol.sbe.OnceDecoder;
import meridian.protocol.sbe.ReplaceAccountOrderDecoder;
import meridian.protocol.sbe.ReplaceOrderDecoder;
import meridian.protocol.sbe.ReplaceStopDecoder;
import meridian.protocol.sbe.Side;
import org.agrona.concurrent.UnsafeBuffer;

/**
 * Tells the {@link Prefetch} what the records that are held back will ask for. A short or malformed one is read together with whatever
 * follows it in the array, which gives a harmless hint.
 */
final class Expectations {
    private static final int BLOCK = Envelope.HEADER_BYTES;
    private static final int SCHEMA = LiquidateDecoder.SCHEMA_VERSION;

    private final Prefetch prefetch;
    private final byte[] bytes;
    private final UnsafeBuffer buffer;
    private final Request header;
    private final OrderRequest order;
    private final CancelRequest cancel;
    private final ReplaceRequest replace;
    private final LiquidateDecoder proposal = new LiquidateDecoder();
    private final MassQuoteDecoder quote = new MassQuoteDecoder();
    private final OnceDecoder once = new OnceDecoder();
    private final CancelAccountOrderDecoder cancelAny = new CancelAccountOrderDecoder();
    private final ReplaceAccountOrderDecoder replaceAny = new ReplaceAccountOrderDecoder();

    Expectations(Prefetch prefetch, byte[] bytes) {
        this.prefetch = prefetch;
        this.bytes = bytes;
        buffer = new UnsafeBuffer(bytes);
        header = new Request(bytes);
        order = new OrderRequest(bytes);
        cancel = new CancelRequest(bytes);
        replace = new ReplaceRequest(bytes);
    }

    /** The array must have room for the longest order from there on. */
    void add(int session, int start) {
        header.moveTo(start);
        switch (header.templateId()) {
            case NewOrderDecoder.TEMPLATE_ID -> addOrder(session, start);
            case CancelOrderDecoder.TEMPLATE_ID -> {
                cancel.moveTo(start);
                prefetch.expectChange(session, cancel.orderRef(), 0);
            }
            case ReplaceOrderDecoder.TEMPLATE_ID, ReplaceStopDecoder.TEMPLATE_ID -> {
                replace.moveTo(start);
                prefetch.expectChange(session, replace.orderRef(), replace.price());
            }
            case LiquidateDecoder.TEMPLATE_ID -> addProposal(start);
            case OnceDecoder.TEMPLATE_ID -> {
                prefetch.expectNonce(
                        session, once.wrap(buffer, start + BLOCK, 0, SCHEMA).nonce());
                addNamedByTag(session, start + Envelope.ONCE_CARGO_OFFSET);
            }
            case FixRequestDecoder.TEMPLATE_ID -> addFix(session, start);
            case MassQuoteDecoder.TEMPLATE_ID -> addQuotes(session, start);
            default -> addNamedByTag(session, start);
        }
    }

    private void addOrder(int session, int start) {
        order.moveTo(start);
        prefetch.expectOrder(
                session, order.clientOrderId(), order.instrumentId(), order.side(), order.price(), order.quantity());
    }

    /** For a header that is in hand. */
    private void addProposal(int start) {
        proposal.wrap(buffer, start + BLOCK, 0, SCHEMA);
        int book = proposal.instrumentId();
        prefetch.expectLiquidation(proposal.accountId(), proposal.liquidationCount(), book, proposal.counterparties(0));
        int joining = header.blockLength() < LiquidateDecoder.BLOCK_LENGTH ? 0 : proposal.joining();
        for (int bits = joining; bits != 0; bits &= bits - 1) {
            prefetch.expectJoining(proposal.counterparties(Integer.numberOfTrailingZeros(bits)), book);
        }
    }

    private void addQuotes(int session, int start) {
        quote.wrap(buffer, start + BLOCK, 0, SCHEMA);
        int book = quote.instrumentId();
        int bids = quote.bids();
        int entries = prefetch.expectMassQuote(session, book) ? Math.min(Quotes.MAX_ENTRIES, bids + quote.asks()) : 0;
        for (int entry = 0; entry < entries; entry++) {
            prefetch.expectOrder(
                    session,
                    Quotes.orderRef(quote.clientOrderId(), entry + 1),
                    book,
                    entry < bids ? Side.Buy : Side.Sell,
                    quote.entries(2 * entry),
                    0);
        }
    }

    /** For the requests that may have a tag. */
    private void addNamedByTag(int session, int start) {
        header.moveTo(start);
        int block = start + BLOCK;
        switch (header.templateId()) {
            case ExtendedOrderDecoder.TEMPLATE_ID -> {
                addOrder(session, start);
                prefetch.expectTag(session, bytes, block + ExtendedOrderDecoder.tagEncodingOffset());
            }
            case CancelAccountOrderDecoder.TEMPLATE_ID -> {
                cancelAny.wrap(buffer, block, 0, SCHEMA);
                addChange(
                        session,
                        cancelAny.sessionId(),
                        cancelAny.orderRef(),
                        0,
                        block + CancelAccountOrderDecoder.tagEncodingOffset());
            }
            case ReplaceAccountOrderDecoder.TEMPLATE_ID -> {
                replaceAny.wrap(buffer, block, 0, SCHEMA);
                addChange(
                        session,
                        replaceAny.sessionId(),
                        replaceAny.orderRef(),
                        replaceAny.price(),
                        block + ReplaceAccountOrderDecoder.tagEncodingOffset());
            }
            default -> prefetch.expectSession(session);
        }
    }

    private void addChange(int sender, int owner, long orderRef, long price, int tag) {
        if (bytes[tag] == 0) {
            prefetch.expectSession(sender);
            prefetch.expectChange(owner, orderRef, price);
        } else {
            prefetch.expectChange(sender, bytes, tag, price);
        }
    }

    private void addFix(int session, int start) {
        prefetch.expectEngine(session);
        prefetch.expectTag(session, bytes, start + BLOCK + FixRequestDecoder.clOrdIdEncodingOffset());
        int original = start + BLOCK + FixRequestDecoder.origClOrdIdEncodingOffset();
        int cargo = start + Envelope.FIX_CARGO_OFFSET;
        replace.moveTo(cargo);
        switch (replace.templateId()) {
            case ExtendedOrderDecoder.TEMPLATE_ID -> addOrder(session, cargo);
            case CancelOrderDecoder.TEMPLATE_ID -> prefetch.expectChange(session, bytes, original, 0);
            case ReplaceStopDecoder.TEMPLATE_ID -> prefetch.expectChange(session, bytes, original, replace.price());
            default -> prefetch.expectSession(session);
        }
    }
}
