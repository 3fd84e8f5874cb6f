package meridian.reference.generate;

import java.util.ArrayList;
import java.util.List;
import meridian.protocol.Channel;
import meridian.protocol.OutputHandler;
import meridian.protocol.sbe.DoneDecoder;
import meridian.protocol.sbe.LiquidatedDecoder;
import meridian.protocol.sbe.OrderAcceptedDecoder;
import meridian.protocol.sbe.OrderFilledDecoder;
import meridian.protocol.sbe.RejectedDecoder;
import meridian.protocol.sbe.Side;
import meridian.reference.check.Messages;
import org.agrona.DirectBuffer;
import org.agrona.collections.Int2IntHashMap;
import org.agrona.collections.Int2ObjectHashMap;
import org.agrona.collections.Long2LongHashMap;
import org.agrona.concurrent.UnsafeBuffer;

/** What the generator has set up, and what it has learnt from the exchange's output, so that it can aim. */
final class World implements OutputHandler {
    static final int OPERATOR = 1;
    static final int PRICE_FEED = 2;
    static final int CLEARING = 3;

    final List<Market> markets = new ArrayList<>();
    final List<Trader> traders = new ArrayList<>();
    final List<Owner> owners = new ArrayList<>();
    final Int2IntHashMap requestsBySession = new Int2IntHashMap(0);
    boolean lastRequestPassed;

    private final Int2ObjectHashMap<Trader> tradersBySession = new Int2ObjectHashMap<>();
    private final Int2ObjectHashMap<Market> marketsById = new Int2ObjectHashMap<>();
    private final UnsafeBuffer message = new UnsafeBuffer(0, 0);

    static final class Market {
        int id;
        boolean perpetual;
        long tick;
        long lot;
        long maxPrice;
        long maxQuantity;
        long usualLots;
        long mid;
    }

    static final class Owner {
        final Long2LongHashMap sizeByInstrument = new Long2LongHashMap(0);
        int accountId;
        long liquidations;
    }

    record Trader(int sessionId, Owner owner, List<Quote> quotes) {}

    /** An order that was accepted once, and may have ended since. */
    record Quote(long ref, Market market, long price, long quantity) {}

    void add(Trader trader) {
        traders.add(trader);
        tradersBySession.put(trader.sessionId, trader);
    }

    void add(Market market) {
        markets.add(market);
        marketsById.put(market.id, market);
    }

    @Override
    public void onOutput(Channel channel, int key, long number, DirectBuffer buffer, int offset, int length) {
        if (channel != Channel.RESPONSE) {
            return;
        }
        message.wrap(buffer, offset, length);
        long outcomeOf = Messages.read(new DoneDecoder(), message).clientOrderId();
        if (outcomeOf != 0) {
            requestsBySession.put(key, (int) outcomeOf);
            lastRequestPassed = Messages.template(message) != RejectedDecoder.TEMPLATE_ID;
        }
        if (tradersBySession.containsKey(key)) {
            onResponse(tradersBySession.get(key));
        }
    }

    private void onResponse(Trader trader) {
        int template = Messages.template(message);
        if (template == OrderAcceptedDecoder.TEMPLATE_ID) {
            OrderAcceptedDecoder order = Messages.read(new OrderAcceptedDecoder(), message);
            Market market = marketsById.get(order.instrumentId());
            if (market != null) {
                trader.quotes.add(new Quote(order.clientOrderId(), market, order.price(), order.quantity()));
            }
        } else if (template == OrderFilledDecoder.TEMPLATE_ID) {
            OrderFilledDecoder fill = Messages.read(new OrderFilledDecoder(), message);
            Long2LongHashMap sizes = trader.owner.sizeByInstrument;
            long size =
                    sizes.remove(fill.instrumentId()) + (fill.side() == Side.Buy ? fill.quantity() : -fill.quantity());
            if (size != 0) {
                sizes.put(fill.instrumentId(), size);
            }
        } else if (template == LiquidatedDecoder.TEMPLATE_ID) {
            trader.owner.liquidations++;
        }
    }
}
