package meridian.frontend.web;

import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.function.Consumer;
import java.util.function.LongSupplier;
import java.util.regex.Pattern;
import java.util.stream.Stream;
import meridian.client.OrderName;
import meridian.protocol.Envelope;
import meridian.protocol.sbe.CancelAccountOrderEncoder;
import meridian.protocol.sbe.ExtendedOrderEncoder;
import meridian.protocol.sbe.Flag;
import meridian.protocol.sbe.MassCancelEncoder;
import meridian.protocol.sbe.MessageHeaderEncoder;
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
 * The API's requests about orders as the venue's. A field that would not be honoured is refused. That also keeps a body that was signed for
 * one path from being taken at another, since the signature does not cover the path.
 */
final class OrderRequests {
    /** No client's own ID can begin with it. */
    static final String UNNAMED = "~";

    private static final int TAG_CHARS = 36;
    private static final Pattern LINK_ID = Pattern.compile("[!-}][!-~]{0,35}");

    private static final Set<String> CREATE_FIELDS =
            fields("side orderType qty price timeInForce orderLinkId reduceOnly marketUnit smpType"
                    + " triggerPrice triggerDirection triggerBy orderFilter positionIdx isLeverage closeOnTrigger");

    // The second half of each is what ccxt passes on beside the fields that it has made of it.
    private static final Set<String> AMEND_FIELDS = fields("orderId orderLinkId qty price triggerPrice triggerBy"
            + " clientOrderId stopPrice stopLossPrice takeProfitPrice trigger stop triggerDirection");
    private static final Set<String> CANCEL_FIELDS =
            fields("orderId orderLinkId orderFilter" + " clientOrderId trigger stop");

    static final Set<String> CANCEL_ALL_FIELDS = fields("baseCoin settleCoin orderFilter");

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
            "CancelMaker",
            SelfTradeRule.CancelResting,
            "CancelTaker",
            SelfTradeRule.CancelIncoming,
            "CancelBoth",
            SelfTradeRule.CancelBoth);
    private static final Map<String, TriggerSource> SOURCES =
            Map.of("LastPrice", TriggerSource.LastTrade, "MarkPrice", TriggerSource.Mark);
    private static final Map<String, Boolean> FLAGS = Map.of("true", true, "false", false);
    private static final Map<String, Boolean> IS_RISING = Map.of("1", true, "2", false);
    private static final Map<String, Boolean> IS_QUOTE = Map.of("quoteCoin", true, "baseCoin", false);
    private static final Map<String, Boolean> OFF = Map.of("0", false, "false", false);

    private OrderRequests() {}

    /** An order without an ID of the client's is tagged with its signature, so that the answer to a replay of the request can name it. */
    static String tag(Query order, String signature) {
        if (order.has("orderLinkId")) {
            return linkId(order, "orderLinkId");
        }
        return signature.isEmpty() ? "" : UNNAMED + signature.substring(0, TAG_CHARS - UNNAMED.length());
    }

    /** @param lastPrice tells which way the price must go to reach a trigger, if the order does not */
    static UnsafeBuffer create(Query order, Market market, String tag, LongSupplier lastPrice) {
        order.allowOnly(CREATE_FIELDS);
        Stream.of("positionIdx", "isLeverage", "closeOnTrigger").forEach(name -> order.choice(name, OFF, false));
        Side side = order.choice("side", SIDES);
        boolean isMarket = order.choice("orderType", TYPES) == OrderType.Market;
        TimeInForce life = order.choice("timeInForce", TIMES_IN_FORCE, TimeInForce.GoodTillCancel);
        boolean byAmount = isMarket && market.isSpot() && order.choice("marketUnit", IS_QUOTE, side == Side.Buy);
        long triggerPrice = price(order, "triggerPrice", market);
        if (byAmount && (side == Side.Sell || triggerPrice != 0)) {
            throw Refusal.badParameter("marketUnit must be baseCoin for a sale and for a stop");
        }
        // ccxt marks a stop-loss as reduce-only on spot too, where there is no position.
        boolean reduces = order.choice("reduceOnly", FLAGS, false) && !(market.isSpot() && triggerPrice != 0);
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
                // A wrong guess does no harm, since the venue rejects a stop that would trigger at once.
                boolean rises = (market.isSpot() && !order.has("triggerDirection"))
                        ? triggerPrice > lastPrice.getAsLong()
                        : order.choice("triggerDirection", IS_RISING);
                request.triggerKind(rises == (side == Side.Buy) ? TriggerKind.Stop : TriggerKind.TakeProfit)
                        .triggerSource(order.choice("triggerBy", SOURCES, TriggerSource.LastTrade))
                        .triggerPrice(triggerPrice);
            } else if (order.has("triggerDirection") || !OrderFilter.of(order).plain()) {
                throw Refusal.badParameter("triggerPrice is missing");
            }
        });
    }

    static UnsafeBuffer amend(Query change, Market market, OrderName order) {
        change.allowOnly(AMEND_FIELDS);
        if (Stream.of("qty", "price", "triggerPrice").noneMatch(change::has)) {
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
        cancel.allowOnly(CANCEL_FIELDS);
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

    /** The venue carries out at most one request under a signature, whichever server sends it. An empty one only uses the signature up. */
    static UnsafeBuffer once(Keyring.Signed signed, byte[] request) {
        UnsafeBuffer once = new UnsafeBuffer(new byte[Envelope.ONCE_CARGO_OFFSET + request.length]);
        MessageHeaderEncoder header = new MessageHeaderEncoder();
        Envelope.begin(new OnceEncoder(), header, once, 0).nonce(signed.nonce()).madeAt(signed.timestampMillis());
        header.blockLength(once.capacity() - Envelope.HEADER_BYTES);
        once.putBytes(Envelope.ONCE_CARGO_OFFSET, request);
        return once;
    }

    /** Empty if the request names no order. */
    static Optional<OrderName> name(Query request, Ids ids) {
        if (request.has("orderId")) {
            return Optional.of(ids.orderNamed(request.text("orderId")));
        }
        return Stream.of("orderLinkId", "clientOrderId")
                .filter(request::has)
                .findFirst()
                .map(field -> OrderName.tag(linkId(request, field)));
    }

    private static String linkId(Query request, String field) {
        if (!LINK_ID.matcher(request.text(field)).matches()) {
            throw Refusal.badParameter(
                    "orderLinkId has up to 36 printable ASCII characters and no space, and does not begin with "
                            + UNNAMED);
        }
        return request.text(field);
    }

    /** 0 if it is not given. */
    private static long price(Query request, String field, Market market) {
        return request.has(field) ? request.units(field, market.listing().priceDecimals()) : 0;
    }

    private static Set<String> fields(String names) {
        return Set.of(("category symbol " + names).split(" ", -1));
    }

    private static <E extends MessageEncoderFlyweight> UnsafeBuffer encode(E encoder, Consumer<E> fields) {
        UnsafeBuffer request = new UnsafeBuffer(new byte[Envelope.HEADER_BYTES + encoder.sbeBlockLength()]);
        fields.accept(Envelope.begin(encoder, new MessageHeaderEncoder(), request, 0));
        return request;
    }
}
