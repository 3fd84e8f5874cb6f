package meridian.frontend.web;

import io.vertx.core.json.JsonObject;
import java.math.BigDecimal;
import java.math.RoundingMode;
import java.util.stream.LongStream;
import java.util.stream.Stream;
import meridian.client.Decimals;
import meridian.client.query.AccountStatement;
import meridian.client.query.ReferenceData;
import meridian.protocol.sbe.MarginMode;

/** A position's leverage, margins and liquidation price. The venue reports only whole pools, so these are worked out from the book's terms. */
final class PositionMargins {
    static final int HIGHEST_TIER = 18;

    private static final int BPS = 10_000;

    private PositionMargins() {}

    static long initialBps(ReferenceData.Instrument book, long tier) {
        return Math.min(BPS, book.initialMarginBps() * (2 + tier) / 2);
    }

    static long maintenanceBps(ReferenceData.Instrument book, long tier) {
        return Math.min(BPS / 2, book.maintenanceMarginBps() * (2 + tier) / 2);
    }

    static String leverageAt(long initialBps) {
        return hundredths(100L * BPS / initialBps);
    }

    /** The book's tiers, which go by quantity, at what they are worth at its mark. */
    static Stream<JsonObject> riskLimits(Market market) {
        ReferenceData.Instrument book = market.listing();
        long last = Math.min(HIGHEST_TIER, (book.maxQuantity() - 1) / book.tierQuantity());
        return LongStream.rangeClosed(0, last)
                .mapToObj(tier -> JsonObject.of(
                                "id", tier + 1, "symbol", market.symbol(), "isLowestRisk", tier == 0 ? 1 : 0)
                        .put(
                                "riskLimitValue",
                                market.value(
                                        book.markPrice(),
                                        tier == last ? book.maxQuantity() : (tier + 1) * book.tierQuantity()))
                        .put("initialMargin", Decimals.format(initialBps(book, tier), 4))
                        .put("maintenanceMargin", Decimals.format(maintenanceBps(book, tier), 4))
                        .put("maxLeverage", leverageAt(initialBps(book, tier)))
                        .put("mmDeduction", "0"));
    }

    static JsonObject of(AccountStatement.Position position, AccountStatement account, Market market, LiveBooks books) {
        long mark = books.markOf(market, account);
        AccountStatement.Leverage choice = account.leverageOn(market.id());
        ReferenceData.Instrument book = market.listing();
        boolean isIsolated = choice.mode() == MarginMode.Isolated;
        long size = position.size();
        long exposure = Math.max(position.buys() + Math.max(0, size), position.sells() + Math.max(0, -size));
        long tier = tier(book, exposure);
        long chosenBps = choice.hundredths() == 0 ? 0 : (100L * BPS + choice.hundredths() - 1) / choice.hundredths();
        BigDecimal value = BigDecimal.valueOf(mark).multiply(BigDecimal.valueOf(Math.abs(size)));
        BigDecimal maintenanceRate = BigDecimal.valueOf(maintenanceBps(book, tier), 4);
        long aboveMaintenance =
                isIsolated ? choice.equity() - maintenance(size, market, mark) : aboveMaintenance(account, books);
        BigDecimal slope = BigDecimal.valueOf(size).subtract(maintenancePerPrice(size, book));
        return JsonObject.of("tradeMode", isIsolated ? 1 : 0)
                .put(
                        "leverage",
                        chosenBps >= book.initialMarginBps()
                                ? hundredths(choice.hundredths())
                                : leverageAt(book.initialMarginBps()))
                .put(
                        "positionIM",
                        market.value(
                                value.multiply(BigDecimal.valueOf(Math.max(chosenBps, initialBps(book, tier)), 4))))
                .put("positionMM", market.value(value.multiply(maintenanceRate)))
                .put("positionBalance", market.money(choice.margin()))
                .put("liqPrice", size == 0 ? "" : liquidationPrice(market, mark, aboveMaintenance, slope));
    }

    /** Of the cross pool, once a liquidation has cancelled its orders and so freed what they hold. */
    private static long aboveMaintenance(AccountStatement account, LiveBooks books) {
        long above = account.equity();
        for (AccountStatement.Balance balance : account.balances()) {
            above += balance.assetId() == AccountDocuments.MARGIN_ASSET ? balance.holds() : 0;
        }
        for (AccountStatement.Leverage choice : account.leverages()) {
            above -= choice.margin();
        }
        for (AccountStatement.Position held : account.positions()) {
            if (held.size() != 0 && account.leverageOn(held.instrumentId()).mode() != MarginMode.Isolated) {
                Market market = books.markets().withId(held.instrumentId());
                above -= maintenance(held.size(), market, books.markOf(market, account));
            }
        }
        return above;
    }

    /** In atoms, for a position with no orders. */
    private static long maintenance(long size, Market market, long mark) {
        return maintenancePerPrice(size, market.listing())
                .multiply(BigDecimal.valueOf(mark))
                .divide(market.unitsOfValue(1), 0, RoundingMode.CEILING)
                .longValueExact();
    }

    private static BigDecimal maintenancePerPrice(long size, ReferenceData.Instrument book) {
        return BigDecimal.valueOf(maintenanceBps(book, tier(book, Math.abs(size))), 4)
                .multiply(BigDecimal.valueOf(Math.abs(size)));
    }

    private static long tier(ReferenceData.Instrument book, long exposure) {
        return Math.min(HIGHEST_TIER, Math.max(0, exposure - 1) / book.tierQuantity());
    }

    /**
     * The mark at which the position would be closed, if no other mark moved. Orders do not count, since a liquidation first cancels those. It is
     * empty if there is none.
     *
     * @param slope what the pool gains over that margin as the mark rises by a unit
     */
    private static String liquidationPrice(Market market, long mark, long aboveMaintenance, BigDecimal slope) {
        if (slope.signum() == 0) {
            return "";
        }
        BigDecimal price = BigDecimal.valueOf(mark)
                .subtract(market.unitsOfValue(aboveMaintenance).divide(slope, 0, RoundingMode.DOWN));
        return price.signum() > 0
                        && price.compareTo(BigDecimal.valueOf(market.listing().maxPrice())) <= 0
                ? market.price(price.longValueExact())
                : "";
    }

    private static String hundredths(long leverage) {
        return BigDecimal.valueOf(leverage, 2).stripTrailingZeros().toPlainString();
    }
}
