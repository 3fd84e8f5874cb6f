package meridian.frontend.web;

import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.function.Consumer;
import java.util.function.LongPredicate;
import java.util.regex.Pattern;
import java.util.stream.Stream;
import meridian.client.OrderName;
import meridian.protocol.Envelope;
import meridian.protocol.sbe.CancelAccountOrderEncoder;
import meridian.protocol.sbe.ExtendedOrderEncoder;
import meridian.protocol.sbe.Flag;
import meridian.protocol.sbe.MassCancelEncoder;
import meridian.protocol.sbe.MessageHeaderDecoder;
import meridian.protocol.sbe.MessageHeaderEncoder;
import meridian.protocol.sbe.OnceDecoder;
import meridian.protocol.sbe.OnceEncoder;
import meridian.protocol.sbe.OrderType;
import meridian.protocol.sbe.ReplaceAccountOrderEncoder;
import meridian.protocol.sbe.SelfTradeRule;
import meridian.protocol.sbe.Side;
import meridian.protocol.sbe.TimeInForce;
import meridian.protocol.sbe.TriggerKind;
import meridian.protocol.sbe.TriggerSource;
import org.agrona.concurrent.UnsafeBuffer;
import org.agrona.sbe.MessageEncoderFlyweight;

/**
 * The API's requests about orders as the venue's. A field is read only if it is honoured, and is otherwise refused. That also keeps a body that was signed for
 * one path from being taken at another, since the signature does not cover the path.
 */
final class OrderRequests {
    private static final String UNNAMED = "~";

    private static final Pattern SIGNATURE_TAG = Pattern.compile(UNNAMED + "\\p{XDigit}{35}");

    /** ccxt passes its own name for it on. */
    static final List<String> LINK_ID_FIELDS = List.of("orderLinkId", "clientOrderId");

    private static final int TAG_CHARS = 36;

    /** A sound server is well within this, and a key that is shut out for so long has hardly noticed. */
    private static final long MOST_AHEAD_OF_VENUE_MILLIS = 5_000;

    private static final Map<String, Side> SIDES = Map.of("Buy", Side.Buy, "Sell", Side.Sell);
    private static final Map<String, OrderType> TYPES = Map.of("Limit", OrderType.Limit, "Market", OrderType.Market);
    private static final Map<String, TimeInForce> TIMES_IN_FORCE = Map.of(
            "GTC",
            TimeInForce.GoodTillCancel,
            "IOC",
            TimeInForce.ImmediateOrCancel,
            "FOK",
            TimeInForce.FillOrKill,
            "PostOnly",
            TimeInForce.PostOnly);
    private static final Map<String, SelfTradeRule> SELF_TRADE_RULES = Map.of(
            "None",
            SelfTradeRule.CancelResting,
            "CancelMaker",
            SelfTradeRule.CancelResting,
            "CancelTaker",
            SelfTradeRule.CancelIncoming,
            "CancelBoth",
            SelfTradeRule.CancelBoth);
    static final Map<String, TriggerSource> SOURCES =
            Map.of("LastPrice", TriggerSource.LastTrade, "MarkPrice", TriggerSource.Mark);
    private static final Map<String, Boolean> FLAGS = Map.of("true", true, "false", false, "0", false);
    private static final Map<String, Boolean> IS_RISING = Map.of("1", true, "2", false);
    private static final Map<String, Boolean> IS_QUOTE = Map.of("quoteCoin", true, "baseCoin", false);

    private OrderRequests() {}

    /** An order without an ID of the client's is tagged with its signature, so that the answer to a replay of the request can name it. */
    static String tag(Query order, String signature) {
        if (order.has("orderLinkId")) {
            return linkId(order, "orderLinkId");
        }
        return signature.isEmpty() ? "" : UNNAMED + signature.substring(0, TAG_CHARS - UNNAMED.length());
    }

    /** Whether it is the tag of an order that its client has not named. Other protocols' tags may begin in the same way. */
    static boolean isSignature(String tag) {
        return tag.startsWith(UNNAMED) && SIGNATURE_TAG.matcher(tag).matches();
    }

    /** As at Bybit, a stop on spot may leave out which way the price must go. */
    static boolean lacksDirection(Query order, Market market) {
        return market.isSpot() && order.has("triggerPrice") && !order.has("triggerDirection");
    }

    /** @param isAboveMarket judges the trigger of a stop that {@link #lacksDirection} */
    static UnsafeBuffer create(Query order, Market market, String tag, LongPredicate isAboveMarket) {
        List.of("positionIdx", "position_idx", "isLeverage").forEach(name -> order.allow(name, "0", "false"));
        Side side = order.choice("side", SIDES);
        boolean isMarket = order.choice("orderType", TYPES) == OrderType.Market;
        TimeInForce life = order.choice("timeInForce", TIMES_IN_FORCE, TimeInForce.GoodTillCancel);
        boolean isSpotMarketBuy = isMarket && market.isSpot() && side == Side.Buy;
        boolean byAmount = order.choice("marketUnit", IS_QUOTE, isSpotMarketBuy);
        long triggerPrice = price(order, "triggerPrice", market);
        if (byAmount && (!isSpotMarketBuy || triggerPrice != 0)) {
            throw Refusal.badParameter("marketUnit must be baseCoin, except for a market buy on spot that is no stop");
        }
        if (isMarket && market.isSpot()) {
            order.text("price", ""); // Hummingbot sends one, and Bybit ignores it.
        } else if (isMarket) {
            order.allow("price", "0");
        }
        boolean closesOnTrigger = order.choice("closeOnTrigger", FLAGS, false);
        // ccxt marks a stop-loss as reduce-only on spot too, where there is no position.
        boolean reduces = (order.choice("reduceOnly", FLAGS, false) || closesOnTrigger)
                && !(market.isSpot() && triggerPrice != 0);
        return encode(new ExtendedOrderEncoder(), request -> {
            request.instrumentId((short) market.id())
                    .side(side)
                    .orderType(isMarket ? OrderType.Market : OrderType.Limit)
                    .timeInForce(
                            (isMarket && life == TimeInForce.GoodTillCancel) ? TimeInForce.ImmediateOrCancel : life)
                    .selfTradeRule(order.choice("smpType", SELF_TRADE_RULES, SelfTradeRule.CancelResting))
                    .reduceOnly(reduces ? Flag.Yes : Flag.No)
                    .price(isMarket ? 0 : order.units("price", market.listing().priceDecimals()))
                    .quantity(byAmount ? 0 : order.units("qty", market.listing().quantityDecimals()))
                    .quoteAmount(byAmount ? order.units("qty", market.quote().decimals()) : 0)
                    .tag(tag);
            if (triggerPrice != 0) {
                order.allow("orderFilter", "StopOrder", "tpslOrder");
                boolean rises = lacksDirection(order, market)
                        ? isAboveMarket.test(triggerPrice)
                        : order.choice("triggerDirection", IS_RISING);
                request.triggerKind(rises == (side == Side.Buy) ? TriggerKind.Stop : TriggerKind.TakeProfit)
                        .triggerSource(order.choice("triggerBy", SOURCES, TriggerSource.LastTrade))
                        .triggerPrice(triggerPrice);
            } else if (order.has("triggerDirection") || !OrderFilter.of(order).plain()) {
                throw Refusal.badParameter("triggerPrice is missing");
            }
        });
    }

    static void attachStops(UnsafeBuffer order, int stops) {
        new ExtendedOrderEncoder().wrap(order, Envelope.HEADER_BYTES).attachedStops((short) stops);
    }

    static void leaveDirectionToVenue(UnsafeBuffer stop) {
        new ExtendedOrderEncoder().wrap(stop, Envelope.HEADER_BYTES).triggerKind(TriggerKind.Either);
    }

    /** An order that the venue is sure to reject. */
    static UnsafeBuffer onNoBook(String tag) {
        return encode(new ExtendedOrderEncoder(), request -> request.tag(tag));
    }

    static UnsafeBuffer amend(Query change, Market market, OrderName order) {
        allowHintsOfAStop(change);
        if (change.has("triggerPrice")) {
            // ccxt passes on the parameter of which it has made the trigger.
            Stream.of("stopPrice", "stopLossPrice", "takeProfitPrice")
                    .filter(change::has)
                    .findFirst()
                    .ifPresent(change::text);
        }
        if (!change.has("qty") && !change.has("price") && !change.has("triggerPrice")) {
            throw Refusal.badParameter("give qty, price or triggerPrice");
        }
        return encode(
                new ReplaceAccountOrderEncoder(),
                request -> request.instrumentId((short) market.id())
                        .sessionId(order.sessionId())
                        .orderRef(order.orderRef())
                        .tag(order.tag())
                        .price(price(change, "price", market))
                        .quantity(
                                change.has("qty")
                                        ? change.units("qty", market.listing().quantityDecimals())
                                        : 0)
                        .triggerPrice(price(change, "triggerPrice", market)));
    }

    static UnsafeBuffer cancel(Query cancel, Market market, OrderName order) {
        allowHintsOfAStop(cancel);
        cancel.allow("orderFilter", "Order", "StopOrder", "tpslOrder");
        return cancel(market.id(), order);
    }

    static UnsafeBuffer cancel(int instrumentId, OrderName order) {
        return encode(
                new CancelAccountOrderEncoder(),
                request -> request.instrumentId((short) instrumentId)
                        .sessionId(order.sessionId())
                        .orderRef(order.orderRef())
                        .tag(order.tag()));
    }

    static UnsafeBuffer cancelAll(int instrumentId) {
        return encode(
                new MassCancelEncoder(),
                request -> request.instrumentId((short) instrumentId).wholeAccount(Flag.Yes));
    }

    /** Whether it is a cancel, or the bare signature with which a {@code cancel-all} begins. */
    static boolean onlyCancels(UnsafeBuffer request) {
        boolean isBare = Envelope.templateId(request, 0) == OnceEncoder.TEMPLATE_ID
                && request.capacity() == Envelope.ONCE_CARGO_OFFSET;
        return isBare || Envelope.isCancel(request, 0, request.capacity());
    }

    /** The venue carries out at most one request under a signature, whichever server sends it. An empty one only uses the signature up. */
    static UnsafeBuffer once(Keyring.Signed signed, byte[] request) {
        return once(signed.nonce(), signed.timestampMillis(), request);
    }

    static UnsafeBuffer once(long nonce, long madeMillis, byte[] request) {
        UnsafeBuffer once = new UnsafeBuffer(new byte[Envelope.ONCE_CARGO_OFFSET + request.length]);
        MessageHeaderEncoder header = new MessageHeaderEncoder();
        Envelope.begin(new OnceEncoder(), header, once, 0).nonce(nonce).madeAt(madeMillis);
        header.blockLength(once.capacity() - Envelope.HEADER_BYTES);
        once.putBytes(Envelope.ONCE_CARGO_OFFSET, request);
        return once;
    }

    /**
     * The venue comes to refuse all of a key's signatures up to the newest that it has forgotten. So one from the future, which only a wrong
     * clock lets in, would shut the key out at every server. A cancel must always go through, and is given an earlier time instead.
     *
     * @return whether the request may be sent
     */
    static boolean fitToVenueTime(UnsafeBuffer request, long venueNanos) {
        if (!isFarAhead(request, venueNanos)) {
            return true;
        }
        new OnceEncoder()
                .wrap(request, Envelope.HEADER_BYTES)
                .madeAt(Documents.millis(venueNanos) + MOST_AHEAD_OF_VENUE_MILLIS);
        return !Envelope.isSheddable(request, 0, request.capacity());
    }

    static boolean isFarAhead(UnsafeBuffer request, long venueNanos) {
        return Envelope.templateId(request, 0) == OnceDecoder.TEMPLATE_ID
                && new OnceDecoder()
                                .wrapAndApplyHeader(request, 0, new MessageHeaderDecoder())
                                .madeAt()
                        > Documents.millis(venueNanos) + MOST_AHEAD_OF_VENUE_MILLIS;
    }

    /** The venue rejects it as a replay, at no cost to the key. That outcome has the venue's time and its newest record. */
    static UnsafeBuffer roundTrip() {
        return encode(new OnceEncoder(), once -> once.madeAt(0));
    }

    /** Empty if the request names no order. As at Bybit, an {@code orderId} goes before an {@code orderLinkId}. */
    static Optional<OrderName> name(Query request, Ids ids) {
        OrderName first = null;
        for (String field : LINK_ID_FIELDS) {
            OrderName tag = request.has(field) ? OrderName.tag(linkId(request, field)) : null;
            first = first == null ? tag : first;
        }
        return Optional.ofNullable(request.has("orderId") ? ids.orderNamed(request.text("orderId")) : first);
    }

    /** Bybit must be told that a named order is a stop. Here its name is enough. */
    private static void allowHintsOfAStop(Query request) {
        List.of("trigger", "stop").forEach(hint -> request.allow(hint, "true", "false"));
    }

    private static String linkId(Query request, String field) {
        String id = request.text(field);
        if (!Query.isAllIn(id, '!', '~', TAG_CHARS) || isSignature(id)) {
            throw Refusal.badParameter("orderLinkId has up to 36 printable ASCII characters and no space, and is not "
                    + UNNAMED + " with 35 hexadecimal digits");
        }
        return id;
    }

    /** 0 if it is not given. */
    private static long price(Query request, String field, Market market) {
        return request.has(field) ? request.units(field, market.listing().priceDecimals()) : 0;
    }

    static <E extends MessageEncoderFlyweight> UnsafeBuffer encode(E encoder, Consumer<E> fields) {
        UnsafeBuffer request = new UnsafeBuffer(new byte[Envelope.HEADER_BYTES + encoder.sbeBlockLength()]);
        fields.accept(Envelope.begin(encoder, new MessageHeaderEncoder(), request, 0));
        return request;
    }
}
