package meridian.frontend.web;

import static meridian.frontend.web.Documents.millis;

import io.vertx.core.json.JsonObject;
import java.math.BigDecimal;
import java.math.RoundingMode;
import java.util.Locale;
import java.util.Objects;
import java.util.function.LongFunction;
import java.util.function.LongSupplier;
import java.util.function.ToLongFunction;
import meridian.client.Decimals;
import meridian.client.query.AccountStatement;
import meridian.client.query.FeeTier;
import meridian.client.query.OwnOrder;
import meridian.client.query.ReferenceData;
import meridian.history.read.AccountHistory;
import meridian.history.read.OrderState;
import meridian.protocol.sbe.Liquidity;
import meridian.protocol.sbe.OrderStatus;
import meridian.protocol.sbe.OrderType;
import meridian.protocol.sbe.Side;
import meridian.protocol.sbe.TimeInForce;
import meridian.protocol.sbe.TriggerKind;
import meridian.protocol.sbe.TriggerSource;

/** An account's orders, fills, positions and balances in the API's JSON. What is not known is left out. */
final class AccountDocuments {
    static final int MARGIN_ASSET = 1;

    /** An average has so many more decimals than a price. */
    private static final int AVERAGE_DECIMALS = 8;

    private AccountDocuments() {}

    /** Whether such a stop waits for the price to rise. */
    static boolean rises(TriggerKind kind, Side side) {
        return (kind != TriggerKind.TakeProfit) == (side == Side.Buy);
    }

    static JsonObject names(Ids ids, int sessionId, long orderRef, String tag) {
        return JsonObject.of(
                "orderId", ids.order(sessionId, orderRef), "orderLinkId", OrderRequests.isSignature(tag) ? "" : tag);
    }

    static OrderState state(OwnOrder report, Market market, long acceptedNanos) {
        var terms = new OrderState.Terms(
                report.instrumentId(),
                report.side(),
                report.type(),
                report.timeInForce(),
                report.reduceOnly(),
                report.triggerKind(),
                report.triggerSource(),
                report.tag());
        var order = new OrderState(
                new OrderState.Id(report.sessionId(), report.orderRef()),
                terms,
                acceptedNanos,
                report.price(),
                report.quantity(),
                report.triggerPrice());
        order.onReported(
                report.status() == OrderStatus.Waiting,
                report.filledQuantity(),
                market.unitsOfValue(report.filledValue()));
        if (report.status() == OrderStatus.Cancelled) {
            order.onCancelled(0, null);
        }
        return order;
    }

    /**
     * For an order whose time may not be known. ccxt would drop that from any list since a time, but it falls back on {@code createdAt}.
     *
     * @param latestNanos a time by which it had been accepted
     */
    static JsonObject order(OrderState order, Market market, Ids ids, LongSupplier latestNanos) {
        JsonObject document = order(order, market, ids);
        return order.acceptedNanos() != 0 ? document : document.put("createdAt", time(latestNanos.getAsLong()));
    }

    static JsonObject order(OrderState order, Market market, Ids ids) {
        OrderState.Terms terms = order.terms();
        JsonObject document = names(ids, order.id().sessionId(), order.id().orderRef(), terms.tag())
                .put("category", market.category())
                .put("symbol", market.symbol())
                .put("side", terms.side().name())
                .put("orderStatus", status(order))
                .put("orderType", terms.type() == null ? null : terms.type().name())
                .put("timeInForce", terms.timeInForce() == null ? null : timeInForce(terms.timeInForce()))
                .put("reduceOnly", terms.isReduceOnly())
                .put("price", terms.type() == OrderType.Market ? null : market.price(order.price()))
                .put("qty", market.quantity(order.quantity()))
                .put("leavesQty", market.quantity(order.openQuantity()))
                .put("cumExecQty", market.quantity(order.filledQuantity()))
                .put("cumExecValue", market.value(order.filledValue()))
                .put("avgPrice", average(market, order.filledValue(), order.filledQuantity()))
                .put(
                        "cancelType",
                        order.cancelReason() == null
                                ? null
                                : order.cancelReason().name())
                .put("createdTime", time(order.acceptedNanos()))
                .put("updatedTime", time(order.changedNanos()))
                .put("marketUnit", market.isSpot() ? "baseCoin" : null);
        if (order.fees() != null) {
            String fees = market.money(order.fees());
            document.put("cumExecFee", fees)
                    .put("cumFeeDetail", JsonObject.of(market.quote().symbol(), fees));
        }
        if (terms.triggerKind() != TriggerKind.None) {
            document.put(
                            terms.triggerKind() == TriggerKind.Trailing ? "trailingStop" : "triggerPrice",
                            market.price(order.triggerPrice()))
                    .put("stopOrderType", stopOrderType(terms))
                    .put("triggerDirection", rises(terms.triggerKind(), terms.side()) ? 1 : 2)
                    .put("triggerBy", terms.triggerSource() == TriggerSource.Mark ? "MarkPrice" : "LastPrice");
        }
        document.getMap().values().removeIf(Objects::isNull);
        return document;
    }

    static JsonObject execution(AccountHistory.Fill fill, Market market, Ids ids) {
        return names(ids, fill.order().sessionId(), fill.order().orderRef(), fill.tag())
                .put("category", market.category())
                .put("symbol", market.symbol())
                .put("side", fill.side().name())
                .put("execId", ids.madeBy(fill.sequence(), fill.executionId()))
                .put("execType", fill.liquidity() == Liquidity.Bust ? "MovePosition" : streamedType(fill.liquidity()))
                .put("isMaker", fill.liquidity() == Liquidity.Maker)
                .put("execPrice", market.price(fill.price()))
                .put("execQty", market.quantity(fill.quantity()))
                .put("execValue", market.value(market.valueOf(fill)))
                .put("leavesQty", market.quantity(fill.openQuantity()))
                .put("execFee", market.money(fill.fee()))
                .put("feeCurrency", market.quote().symbol())
                .put("feeCoin", market.quote().symbol()) // Without it, ccxt takes a buyer's fee to be in the base coin.
                .put("execTime", time(fill.timeNanos()))
                .put("seq", fill.sequence());
    }

    static JsonObject streamedExecution(AccountHistory.Fill fill, Market market, Ids ids) {
        JsonObject execution = execution(fill, market, ids).put("execType", streamedType(fill.liquidity()));
        return fill.liquidity() == Liquidity.Bust ? execution.put("createType", "CreateByMovePosition") : execution;
    }

    /** ccxt's stream drops a fill of any other type, and then repeats the one before. */
    static String streamedType(Liquidity liquidity) {
        return switch (liquidity) {
            case Liquidation, Takeover -> "BustTrade";
            case Deleveraging -> "AdlTrade";
            case Settlement -> "Settle";
            default -> "Trade";
        };
    }

    /** Its size is 0 if the account has none. */
    static JsonObject position(AccountStatement account, Market market, LiveBooks books) {
        return account.positions().stream()
                .filter(held -> held.instrumentId() == market.id())
                .findFirst()
                .map(held -> position(held, account, market, books))
                .orElseGet(() -> flatPosition(account, market, books));
    }

    static JsonObject flatPosition(AccountStatement account, Market market, LiveBooks books) {
        return position(new AccountStatement.Position(market.id(), 0, 0, 0, 0, 0), account, market, books);
    }

    private static JsonObject position(
            AccountStatement.Position position, AccountStatement account, Market market, LiveBooks books) {
        long markPrice = books.markOf(market, account);
        long size = Math.abs(position.size());
        String entryPrice = average(market, market.unitsOfValue(position.cost()), position.size());
        return position(new PositionChanges.Held(position.size(), account.sequence(), account.timeNanos()), market)
                .put("avgPrice", entryPrice)
                .put("entryPrice", entryPrice)
                .put("markPrice", market.price(markPrice))
                .put("positionValue", market.value(markPrice, size))
                .put("unrealisedPnl", market.money(position.unrealised()))
                .mergeIn(PositionMargins.of(position, account, market, books));
    }

    static JsonObject position(PositionChanges.Held held, Market market) {
        return JsonObject.of("category", market.category(), "symbol", market.symbol(), "positionIdx", 0)
                .put("side", held.size() == 0 ? "" : held.size() > 0 ? "Buy" : "Sell")
                .put("size", market.quantity(Math.abs(held.size())))
                .put("updatedTime", time(held.timeNanos()))
                .put("seq", held.sequence());
    }

    static JsonObject wallet(AccountStatement account, Markets markets) {
        LongFunction<String> margin =
                atoms -> Decimals.format(atoms, markets.asset(MARGIN_ASSET).decimals());
        return JsonObject.of("accountType", "UNIFIED")
                .put(
                        "totalMarginBalance",
                        margin.apply(account.equity() + inIsolation(account, AccountStatement.Leverage::equity)))
                .put(
                        "totalInitialMargin",
                        margin.apply(account.initialMargin()
                                + inIsolation(account, AccountStatement.Leverage::initialMargin)))
                .put(
                        "totalMaintenanceMargin",
                        margin.apply(account.maintenanceMargin()
                                + inIsolation(account, AccountStatement.Leverage::maintenanceMargin)))
                .put("totalAvailableBalance", margin.apply(account.free()))
                .put(
                        "coin",
                        markets.reference().assets().stream()
                                .map(asset -> coin(account, asset))
                                .toList());
    }

    /** @param balance just after the entry */
    static JsonObject ledgerEntry(AccountHistory.Entry entry, long balance, Markets markets, Ids ids) {
        ReferenceData.Asset asset = markets.asset(entry.assetId());
        String id = String.format(
                Locale.ROOT,
                "%d-%d-%s-%d-%d",
                entry.sequence(),
                entry.executionId(),
                entry.kind(),
                entry.assetId(),
                balance);
        JsonObject document = JsonObject.of(
                        "id", ids.madeBy(entry.sequence(), id), "currency", asset.symbol(), "kind", entry.kind())
                .put(
                        "type",
                        switch (entry.kind()) {
                            case "Trade", "RealisedProfit" -> "TRADE";
                            case "Fee" -> "Commission";
                            case "Funding" -> "SETTLEMENT";
                            case "LiquidationPenalty", "InsurancePayment" -> "LIQUIDATION";
                            default -> entry.amount() < 0 ? "TRANSFER_OUT" : "TRANSFER_IN";
                        })
                .put("change", Decimals.format(entry.amount(), asset.decimals()))
                .put("cashBalance", Decimals.format(balance, asset.decimals()))
                .put("transactionTime", time(entry.timeNanos()));
        return entry.executionId() == 0
                ? document
                : document.put("symbol", markets.withId(entry.instrumentId()).symbol())
                        .put("tradeId", ids.madeBy(entry.sequence(), entry.executionId()));
    }

    private static long inIsolation(AccountStatement account, ToLongFunction<AccountStatement.Leverage> figure) {
        return account.leverages().stream().mapToLong(figure).sum();
    }

    static JsonObject feeRates(AccountStatement account, Market market) {
        int maker = account.feeTier()
                .map(market.isSpot() ? FeeTier::spotMakerRate : FeeTier::perpetualMakerRate)
                .orElse(Integer.MAX_VALUE);
        int taker = account.feeTier()
                .map(market.isSpot() ? FeeTier::spotTakerRate : FeeTier::perpetualTakerRate)
                .orElse(Integer.MAX_VALUE);
        return JsonObject.of("symbol", market.symbol())
                .put(
                        "makerFeeRate",
                        Documents.feeRate(Math.min(maker, market.listing().makerFeeRate())))
                .put(
                        "takerFeeRate",
                        Documents.feeRate(Math.min(taker, market.listing().takerFeeRate())));
    }

    static long free(AccountStatement account, ReferenceData.Asset asset) {
        AccountStatement.Balance held = balance(account, asset);
        return Math.max(0, asset.id() == MARGIN_ASSET ? account.free() : held.balance() - held.holds());
    }

    private static AccountStatement.Balance balance(AccountStatement account, ReferenceData.Asset asset) {
        return account.balances().stream()
                .filter(balance -> balance.assetId() == asset.id())
                .findFirst()
                .orElse(new AccountStatement.Balance(asset.id(), 0, 0));
    }

    /** Bots take {@code locked} and the initial margins off the balance, so those add up to what is not free. Orders have no margin apart from positions. */
    private static JsonObject coin(AccountStatement account, ReferenceData.Asset asset) {
        LongFunction<String> amount = atoms -> Decimals.format(atoms, asset.decimals());
        boolean isMargin = asset.id() == MARGIN_ASSET;
        long balance = balance(account, asset).balance();
        long free = free(account, asset);
        long used = Math.max(0, balance - free);
        long unrealised = isMargin
                ? account.positions().stream()
                        .mapToLong(AccountStatement.Position::unrealised)
                        .sum()
                : 0;
        long initial = isMargin
                ? Math.min(
                        used, account.initialMargin() + inIsolation(account, AccountStatement.Leverage::initialMargin))
                : 0;
        long maintenance = isMargin
                ? account.maintenanceMargin() + inIsolation(account, AccountStatement.Leverage::maintenanceMargin)
                : 0;
        return JsonObject.of("coin", asset.symbol())
                .put("walletBalance", amount.apply(balance))
                .put("equity", amount.apply(balance + unrealised))
                .put("unrealisedPnl", amount.apply(unrealised))
                .put("locked", amount.apply(used - initial))
                .put("totalOrderIM", amount.apply(0))
                .put("totalPositionIM", amount.apply(initial))
                .put("totalPositionMM", amount.apply(maintenance))
                .put("availableToWithdraw", amount.apply(free));
    }

    private static String stopOrderType(OrderState.Terms stop) {
        if (stop.triggerKind() == TriggerKind.Trailing) {
            return "TrailingStop";
        }
        return !Boolean.TRUE.equals(stop.isReduceOnly())
                ? "Stop"
                : stop.triggerKind() == TriggerKind.Stop ? "StopLoss" : "TakeProfit";
    }

    private static String status(OrderState order) {
        if (order.isCancelled()) {
            return "Cancelled";
        } else if (order.isWaiting()) {
            return "Untriggered";
        } else if (order.openQuantity() == 0) {
            return "Filled";
        }
        return order.filledQuantity() == 0 ? "New" : "PartiallyFilled";
    }

    private static String timeInForce(TimeInForce life) {
        return switch (life) {
            case GoodTillCancel -> "GTC";
            case ImmediateOrCancel -> "IOC";
            case FillOrKill -> "FOK";
            default -> life.name();
        };
    }

    static String average(Market market, BigDecimal value, long quantity) {
        return quantity == 0
                ? ""
                : value.divide(BigDecimal.valueOf(quantity), AVERAGE_DECIMALS, RoundingMode.HALF_EVEN)
                        .movePointLeft(market.listing().priceDecimals())
                        .stripTrailingZeros()
                        .toPlainString();
    }

    private static String time(long nanos) {
        return nanos == 0 ? null : Long.toString(millis(nanos));
    }
}
