package meridian.reference.model;

import java.util.Arrays;
import meridian.protocol.sbe.CancelOrderDecoder;
import meridian.protocol.sbe.MessageHeaderDecoder;
import meridian.protocol.sbe.NewOrderDecoder;
import meridian.protocol.sbe.ReplaceOrderDecoder;
import meridian.protocol.sbe.Side;
import org.agrona.DirectBuffer;

/**
 * Looks at what the next few requests will probably need. It changes nothing and decides nothing, so a wrong guess costs
 * only time. The model spends most of its time waiting for memory, one read after another; here each step is taken for
 * all the requests before the next, so that their waits overlap.
 */
public final class ReadAhead {
    public static final int MAX_REQUESTS = 64;

    private static final int BODY = MessageHeaderDecoder.ENCODED_LENGTH;

    private final Venue venue;
    private final MessageHeaderDecoder header = new MessageHeaderDecoder();
    private final NewOrderDecoder newOrder = new NewOrderDecoder();
    private final CancelOrderDecoder cancel = new CancelOrderDecoder();
    private final ReplaceOrderDecoder replace = new ReplaceOrderDecoder();
    private final Guess[] entries = guesses();
    private final Guess[] changes = guesses();
    private int entryCount;
    private int changeCount;
    /** The reads have to be used for something, or the compiler would leave them out. */
    private long sum;

    private static final class Guess {
        int sessionId;
        long orderRef;
        long price;
        Session session;
        Instrument instrument;
        BookSide side;
        BookSide.Level level;
        Order order;
    }

    ReadAhead(Venue venue) {
        this.venue = venue;
    }

    /** At most {@link #MAX_REQUESTS} between reads. */
    public void expect(int sessionId, DirectBuffer request, int offset, int length) {
        int template = length < BODY ? 0 : header.wrap(request, offset).templateId();
        int bytes = length - BODY;
        if (template == NewOrderDecoder.TEMPLATE_ID && bytes >= NewOrderDecoder.displayQuantityEncodingOffset()) {
            newOrder.wrap(request, offset + BODY, bytes, 0);
            Instrument instrument = venue.instruments.get(newOrder.instrumentId());
            if (instrument != null) {
                Guess entry = entries[entryCount++];
                entry.sessionId = sessionId;
                entry.instrument = instrument;
                entry.side = newOrder.sideRaw() == Side.Buy.value() ? instrument.bids : instrument.asks;
                entry.price = newOrder.price();
            }
        } else if (template == CancelOrderDecoder.TEMPLATE_ID && bytes >= CancelOrderDecoder.BLOCK_LENGTH) {
            expectChange(
                    sessionId, cancel.wrap(request, offset + BODY, bytes, 0).orderRef());
        } else if (template == ReplaceOrderDecoder.TEMPLATE_ID && bytes >= ReplaceOrderDecoder.BLOCK_LENGTH) {
            expectChange(
                    sessionId, replace.wrap(request, offset + BODY, bytes, 0).orderRef());
        }
    }

    public void read() {
        readSessions(entries, entryCount);
        readSessions(changes, changeCount);
        readForEntries();
        readForChanges();
        entryCount = 0;
        changeCount = 0;
    }

    private void expectChange(int sessionId, long orderRef) {
        Guess change = changes[changeCount++];
        change.sessionId = sessionId;
        change.orderRef = orderRef;
    }

    private void readSessions(Guess[] guesses, int count) {
        for (int index = 0; index < count; index++) {
            Session session = venue.sessions.get(guesses[index].sessionId);
            guesses[index].session = session == null || session.account == null ? null : session;
        }
        for (int index = 0; index < count; index++) {
            Session session = guesses[index].session;
            if (session != null) {
                sum += session.responses + session.account.openOrders + session.ordersByRef.size();
            }
        }
    }

    private void readForEntries() {
        for (int index = 0; index < entryCount; index++) {
            Guess entry = entries[index];
            entry.level = entry.side.levelsByPrice.get(entry.price);
        }
        for (int index = 0; index < entryCount; index++) {
            Guess entry = entries[index];
            sum += entry.level == null ? 0 : look(entry.level.last);
        }
        for (int index = 0; index < entryCount; index++) {
            Session session = entries[index].session;
            sum += session == null || session.ordersByRef.containsKey(session.requests + 1) ? 0 : 1;
        }
        for (int index = 0; index < entryCount; index++) {
            Guess entry = entries[index];
            sum += entry.session == null ? 0 : look(entry.session.account, entry.instrument);
        }
    }

    private void readForChanges() {
        for (int index = 0; index < changeCount; index++) {
            Guess change = changes[index];
            change.order = change.session == null ? null : change.session.ordersByRef.get(change.orderRef);
        }
        for (int index = 0; index < changeCount; index++) {
            sum += look(changes[index].order);
        }
        for (int index = 0; index < changeCount; index++) {
            Order order = changes[index].order;
            if (order != null && order.level != null) {
                sum += look(order.ahead) + look(order.behind) + (order.level.last == order ? 1 : 0);
            }
        }
        for (int index = 0; index < changeCount; index++) {
            Order order = changes[index].order;
            sum += order == null ? 0 : look(order.account, order.instrument);
        }
    }

    /** An order spans cache lines, so this reads a field from each end. */
    private static long look(Order order) {
        return order == null ? 0 : order.id + (order.behind == null ? 0 : 1);
    }

    private static long look(Account account, Instrument instrument) {
        long seen = look(account.fundsByAsset.get(instrument.quote.id));
        if (!instrument.perpetual) {
            return seen + look(account.fundsByAsset.get(instrument.base.id));
        }
        Position position = account.perpetuals.byInstrument.get(instrument.id);
        return seen + (position == null ? 0 : position.size + position.reducingSells);
    }

    private static long look(Account.Funds funds) {
        return funds == null ? 0 : funds.holds;
    }

    private static Guess[] guesses() {
        Guess[] guesses = new Guess[MAX_REQUESTS];
        Arrays.setAll(guesses, index -> new Guess());
        return guesses;
    }
}
