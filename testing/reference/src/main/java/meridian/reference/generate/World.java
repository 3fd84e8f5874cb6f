package meridian.reference.generate;

import java.math.BigDecimal;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeSet;
import meridian.protocol.Channel;
import meridian.protocol.OutputHandler;
import meridian.protocol.sbe.ClearingLogonAnsweredDecoder;
import meridian.protocol.sbe.DoneDecoder;
import meridian.protocol.sbe.ExtendedOrderAcceptedDecoder;
import meridian.protocol.sbe.Flag;
import meridian.protocol.sbe.InstrumentAmendedDecoder;
import meridian.protocol.sbe.MessageHeaderDecoder;
import meridian.protocol.sbe.OrderAcceptedDecoder;
import meridian.protocol.sbe.OrderCancelledDecoder;
import meridian.protocol.sbe.OrderFilledDecoder;
import meridian.protocol.sbe.QuoteAcceptedDecoder;
import meridian.protocol.sbe.RejectReason;
import meridian.protocol.sbe.RejectedDecoder;
import meridian.protocol.sbe.Side;
import meridian.reference.check.Messages;
import org.agrona.DirectBuffer;
import org.agrona.collections.Int2IntHashMap;
import org.agrona.collections.Int2ObjectHashMap;
import org.agrona.collections.IntHashSet;
import org.agrona.collections.Long2LongHashMap;
import org.agrona.concurrent.UnsafeBuffer;

/** What the generator has set up, and what it has learnt from the exchange's output, so that it can aim. */
final class World implements OutputHandler {
    static final int OPERATOR = 1;
    static final int PRICE_FEED = 2;
    static final int CLEARING = 3;
    static final int SECOND_FEED = 4;
    static final int THIRD_FEED = 5;
    static final List<Integer> FEEDS = List.of(PRICE_FEED, SECOND_FEED, THIRD_FEED);

    /** Whether this venue counts its money in single atoms. */
    final boolean pennies;

    final Set<Feature> features;
    /** The cluster version in its Genesis. */
    final int foundedOn;

    /** These three are the crowd, from which random requests are drawn. Scenarios also set up things outside it. */
    final List<Market> markets = new ArrayList<>();

    final List<Trader> traders = new ArrayList<>();
    final List<Owner> owners = new ArrayList<>();
    final List<Trader> whales = new ArrayList<>();
    final List<Trader> gamblers = new ArrayList<>();
    final Int2ObjectHashMap<Trader> tradersBySession = new Int2ObjectHashMap<>();
    final Int2ObjectHashMap<Market> marketsById = new Int2ObjectHashMap<>();
    final Int2IntHashMap requestsBySession = new Int2IntHashMap(0);
    /** Of the credential that each session was last given, unless that was spoiled on its way. */
    final Long2LongHashMap passwordMarks = new Long2LongHashMap(0);
    /** By Clearing session, the number that answered its last accepted Logon. */
    final Map<Integer, Long> clearingLogons = new HashMap<>();

    final IntHashSet unopenedSessions = new IntHashSet();

    int openOrders;
    Trade lastTrade = new Trade(0, 0, 0, 0, 0, 0, 0, 0, 0);
    /** The active cluster version. */
    int version;

    boolean lastRequestPassed;
    /** Whether version 4 is known to be. */
    boolean versionIsFinal;
    /** The last to have been told that its password has changed, or 0. */
    int lockedSessionId;
    /** Every session that has ever logged in. */
    final Set<Integer> loggedIn = new TreeSet<>();

    /** The account that the current record names, if that is a node's. Others get Liquidated for shortfalls alone. */
    int proposedAccountId;

    private final int newestVersion;
    private final UnsafeBuffer message = new UnsafeBuffer(0, 0);

    /** It starts with roomy terms, on which scenarios can rely. */
    static final class Market {
        final boolean perpetual;
        int id;
        int baseAssetId = 3;
        int quoteAssetId = 1;
        /** Of the multiplier. */
        int exponent;

        long tick = 1;
        long lot = 1;
        long maxPrice = 1_000_000;
        long maxQuantity = 1_000_000;
        long minNotional;
        long maxNotional = Long.MAX_VALUE;
        int bandBps = 1_000;
        int indexStepBps;
        int takerFeeBps = 5;
        int initialMarginBps = 1_000;
        int maintenanceMarginBps = 500;
        int fundingIntervalSeconds = 1;
        int indexTimeoutMillis = Integer.MAX_VALUE;
        long tierQuantity = 1_000_000;
        long maxOpenInterest = 10_000_000;
        long impactNotional = 1;
        long usualLots = 100;
        int liquidationFeeBps;
        int amendments;
        long mid = 10_000;
        /** Those who send its prices, who are enough to be believed. */
        List<Integer> priceSources = List.of(OPERATOR);

        Market(boolean perpetual) {
            this.perpetual = perpetual;
        }

        void amend(InstrumentAmendedDecoder terms) {
            tick = terms.tickSize();
            lot = terms.lotSize();
            maxPrice = terms.maxPrice();
            maxQuantity = terms.maxQuantity();
            minNotional = terms.minNotional();
            maxNotional = terms.maxNotional();
            bandBps = terms.bandBps();
            takerFeeBps = terms.takerFeeBps();
            initialMarginBps = terms.initialMarginBps();
            maintenanceMarginBps = terms.maintenanceMarginBps();
            liquidationFeeBps = terms.liquidationFeeBps();
            fundingIntervalSeconds = terms.fundingIntervalSeconds();
            indexTimeoutMillis = terms.indexTimeoutMillis();
            indexStepBps = terms.indexStepBps();
            tierQuantity = terms.tierQuantity();
            maxOpenInterest = terms.maxOpenInterest();
            impactNotional = terms.impactNotional();
            amendments = terms.amendments();
            mid = Math.max(1, mid / tick) * tick;
        }

        long notional(long quantity) {
            return notional(quantity, 10_000);
        }

        /** A part of what the quantity is worth at the mid. */
        long notional(long quantity, long bps) {
            return BigDecimal.valueOf(mid)
                    .multiply(BigDecimal.valueOf(quantity))
                    .multiply(BigDecimal.valueOf(bps))
                    .scaleByPowerOfTen(exponent - 4)
                    .longValue();
        }

        int initialRate(long quantity) {
            return (int) Math.min(10_000, initialMarginBps * (2 + Math.min(18, (quantity - 1) / tierQuantity)) / 2);
        }
    }

    static final class Owner {
        final Long2LongHashMap sizeByInstrument = new Long2LongHashMap(0);
        final int accountId;
        long liquidations;
        boolean hasSession;
        final List<Trader> sessions = new ArrayList<>();

        Owner(int accountId) {
            this.accountId = accountId;
        }
    }

    record Trader(int sessionId, Owner owner, List<Quote> quotes) {}

    /** An order that was accepted once, and may have ended since. */
    record Quote(long ref, Market market, long price, long quantity) {}

    World(boolean pennies, Set<Feature> features, int newestVersion, int foundedOn) {
        this.newestVersion = newestVersion;
        this.foundedOn = features.isEmpty() ? 0 : foundedOn;
        this.features = features;
        this.pennies = pennies;
    }

    @Override
    public void onOutput(Channel channel, int key, long number, DirectBuffer buffer, int offset, int length) {
        message.wrap(buffer, offset, length);
        if (Messages.template(message) == ClearingLogonAnsweredDecoder.TEMPLATE_ID
                && Messages.read(new ClearingLogonAnsweredDecoder(), message).accepted() == Flag.Yes) {
            clearingLogons.put(key, number);
        }
        if (Messages.template(message) == InstrumentAmendedDecoder.TEMPLATE_ID && marketsById.containsKey(key)) {
            marketsById.get(key).amend(Messages.read(new InstrumentAmendedDecoder(), message));
        }
        if (channel != Channel.RESPONSE) {
            return;
        }
        version = message.getShort(MessageHeaderDecoder.versionEncodingOffset());
        long outcomeOf = Messages.read(new DoneDecoder(), message).clientOrderId();
        if (outcomeOf != 0) {
            requestsBySession.put(key, (int) outcomeOf);
            lastRequestPassed = Messages.template(message) != RejectedDecoder.TEMPLATE_ID;
            if (!lastRequestPassed
                    && Messages.read(new RejectedDecoder(), message).reason() == RejectReason.LoginEnded) {
                lockedSessionId = key;
            }
        }
        if (tradersBySession.containsKey(key)) {
            onResponse(tradersBySession.get(key));
        }
    }

    /** What its sound nodes announce. */
    int newestVersion() {
        return features.isEmpty() ? 0 : newestVersion;
    }

    boolean uses(Feature feature) {
        return features.contains(feature);
    }

    long lastRequestOf(Trader trader) {
        return requestsBySession.get(trader.sessionId);
    }

    /** As a bust states it. */
    record Trade(
            long id,
            int book,
            long price,
            long quantity,
            long notional,
            int buyer,
            int seller,
            long buyerFee,
            long sellerFee) {
        Trade with(int account, OrderFilledDecoder fill) {
            boolean buys = fill.side() == Side.Buy;
            return new Trade(
                    fill.executionId(),
                    fill.instrumentId(),
                    fill.price(),
                    fill.quantity(),
                    fill.notional(),
                    buys ? account : buyer,
                    buys ? seller : account,
                    buys ? fill.fee() : buyerFee,
                    buys ? sellerFee : fill.fee());
        }
    }

    private void onResponse(Trader trader) {
        int template = Messages.template(message);
        if (template == OrderAcceptedDecoder.TEMPLATE_ID || template == ExtendedOrderAcceptedDecoder.TEMPLATE_ID) {
            OrderAcceptedDecoder order = Messages.read(new OrderAcceptedDecoder(), message);
            openOrders++;
            Market market = marketsById.get(order.instrumentId());
            if (market != null) {
                trader.quotes.add(new Quote(order.clientOrderId(), market, order.price(), order.quantity()));
            }
        } else if (template == QuoteAcceptedDecoder.TEMPLATE_ID) {
            QuoteAcceptedDecoder accepted = Messages.read(new QuoteAcceptedDecoder(), message);
            Market market = marketsById.get(accepted.instrumentId());
            if (market != null && accepted.bids() > 0 && accepted.results(0) > 0) {
                trader.quotes.add(new Quote(accepted.results(0), market, market.mid, market.lot));
            }
        } else if (template == OrderFilledDecoder.TEMPLATE_ID) {
            OrderFilledDecoder fill = Messages.read(new OrderFilledDecoder(), message);
            openOrders -= fill.orderRef() != 0 && fill.openQuantity() == 0 ? 1 : 0;
            lastTrade = version >= 5 ? lastTrade.with(trader.owner.accountId, fill) : lastTrade;
            Long2LongHashMap sizes = trader.owner.sizeByInstrument;
            long size =
                    sizes.remove(fill.instrumentId()) + (fill.side() == Side.Buy ? fill.quantity() : -fill.quantity());
            if (size != 0) {
                sizes.put(fill.instrumentId(), size);
            }
        } else if (template == OrderCancelledDecoder.TEMPLATE_ID) {
            openOrders--;
        } else if (Messages.isOriginalLiquidated(message, 0) && trader.owner.accountId == proposedAccountId) {
            trader.owner.liquidations++;
        }
    }
}
