package meridian.reference.model;

import static meridian.reference.model.Rejection.require;

import java.util.List;
import java.util.stream.IntStream;
import meridian.protocol.sbe.FixExecType;
import meridian.protocol.sbe.MassQuoteDecoder;
import meridian.protocol.sbe.RejectReason;
import meridian.protocol.sbe.Side;
import meridian.protocol.sbe.TimeInForce;

/** Section 15: one request that states all of a session's quotes on a book. */
final class MassQuotes {
    private static final int MAX_ENTRIES = 20;
    static final long REF_PER_ENTRY = 100_000_000_000_000L;

    private final Venue venue;
    private final Payload payload;
    private final Outputs outputs;
    private final OpenOrders openOrders;
    private final Cancelling cancelling;
    private final Trading trading;

    MassQuotes(
            Venue venue,
            Payload payload,
            Outputs outputs,
            OpenOrders openOrders,
            Cancelling cancelling,
            Trading trading) {
        this.venue = venue;
        this.payload = payload;
        this.outputs = outputs;
        this.openOrders = openOrders;
        this.cancelling = cancelling;
        this.trading = trading;
    }

    void quote(Session session, MassQuoteDecoder request) {
        trading.checkDeadline(session, request.deadline());
        venue.requireNoRollback();
        int count = request.bids() + request.asks();
        require(count <= MAX_ENTRIES, RejectReason.InvalidField);
        require(
                payload.blockLength() >= MassQuoteDecoder.entriesEncodingOffset() + 2 * Long.BYTES * count,
                RejectReason.Malformed);
        Instrument book = trading.tradable(request.instrumentId());
        require(!session.account.protectionHasTripped(), RejectReason.ProtectionTripped);
        List<Order> entries = IntStream.rangeClosed(1, count)
                .mapToObj(number -> entry(session, book, request, number))
                .toList();
        checkLadder(entries, request.bids());

        long[] results = new long[count];
        for (Order quote : List.copyOf(session.quotesOn(book))) {
            int index = IntStream.range(0, count)
                    .filter(each -> letsStay(entries.get(each), quote))
                    .findFirst()
                    .orElse(-1);
            if (index < 0) {
                cancelling.withdraw(quote);
                outputs.quoteChanged(quote, FixExecType.Cancelled);
            } else {
                long quantity = entries.get(index).open;
                boolean reduced = quantity < quote.open;
                venue.count(reduced ? Case.QUOTE_REDUCED : Case.QUOTE_STAYS);
                cancelling.showAtMost(quote, quantity);
                quote.lowerTo(quantity);
                if (reduced) {
                    outputs.quoteChanged(quote, FixExecType.Replaced);
                }
                results[index] = quote.ref;
            }
        }
        for (int index = 0; index < count; index++) {
            results[index] = results[index] != 0 ? results[index] : enter(entries.get(index));
        }
        outputs.quoteAccepted(session, book, request.bids(), results);
    }

    private Order entry(Session session, Instrument book, MassQuoteDecoder request, int number) {
        Order order = new Order(
                venue.sequence + number * Order.ID_PER_ENTRY,
                session.account,
                book,
                number <= request.bids() ? Side.Buy : Side.Sell,
                request.entries(2 * number - 2),
                request.entries(2 * number - 1));
        order.session = session;
        order.ref = session.requests + number * REF_PER_ENTRY;
        order.timeInForce = TimeInForce.PostOnly;
        return order;
    }

    private static void checkLadder(List<Order> entries, int bids) {
        for (int index = 1; index < entries.size(); index++) {
            long before = entries.get(index - 1).price;
            long price = entries.get(index).price;
            require(index == bids || (index < bids ? price < before : price > before), RejectReason.InvalidField);
        }
        require(
                bids == 0 || bids == entries.size() || entries.get(0).price < entries.get(bids).price,
                RejectReason.CrossedQuote);
    }

    private boolean letsStay(Order entry, Order quote) {
        return entry.side == quote.side
                && entry.price == quote.price
                && entry.open <= quote.open
                && Rejection.reasonOf(() -> trading.checkTerms(entry)) == null
                && quote.voidReason(venue) == null;
    }

    /** Returns the entry's result. */
    private long enter(Order entry) {
        RejectReason refusal = Rejection.reasonOf(() -> trading.check(entry));
        if (refusal != null) {
            venue.count(Case.QUOTE_LEFT_OUT);
            return -refusal.value();
        }
        outputs.quoteChanged(entry, FixExecType.Accepted);
        openOrders.add(entry);
        trading.enter(entry);
        return entry.ref;
    }
}
