package meridian.frontend.web;

import io.vertx.core.json.JsonObject;
import java.math.BigDecimal;
import java.math.RoundingMode;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.function.BiFunction;
import java.util.stream.LongStream;
import meridian.history.read.AccountHistory;
import meridian.history.read.AccountHistory.Fill;
import meridian.history.read.AccountHistory.Settled;
import meridian.history.read.Page;
import meridian.protocol.sbe.Side;

/** The funding and the profit that an account's fills have settled. The history has no positions, so they are worked out backwards from the venue's. */
record RealisedMoney(AccountPast past, Query query) {
    /** How many fills one request looks at for each close that it wants. */
    private static final int FILLS_PER_CLOSE = 20;

    /** @param size of the position just before the fill */
    private record Row(Fill fill, long funding, long size) {
        long closed() {
            return Math.min(fill.quantity(), Math.max(0, fill.side() == Side.Buy ? -size : size));
        }
    }

    JsonObject fundingAsExecutions() {
        // That is ccxt's name for the limit.
        if (query.has("size")) {
            query.byDefault("limit", query.text("size"));
        }
        return funding((row, market) -> JsonObject.of("execType", "Funding", "execId", id(row))
                .put("execFee", market.money(row.funding()))
                .put("execQty", market.quantity(Math.abs(row.size())))
                .put("feeCurrency", market.quote().symbol())
                .put("execTime", time(row)));
    }

    JsonObject fundingAsEntries() {
        query.allow("type", "SETTLEMENT");
        query.allow("accountType", "UNIFIED");
        query.allow(
                "currency", past.markets().asset(AccountDocuments.MARGIN_ASSET).symbol());
        return funding((row, market) -> JsonObject.of("type", "SETTLEMENT", "id", id(row))
                .put("currency", market.quote().symbol())
                .put("funding", market.money(-row.funding()))
                .put("change", market.money(-row.funding()))
                .put("size", market.quantity(row.size()))
                .put("transactionTime", time(row)));
    }

    JsonObject closes() {
        Page page = past.page(query);
        Page search = new Page(page.fromNanos(), page.throughNanos(), page.skipped(), FILLS_PER_CLOSE * page.limit());
        List<Row> rows = read(false, search);
        List<Row> closes = rows.stream()
                .filter(row -> row.closed() > 0)
                .limit(page.limit())
                .toList();
        int seen = closes.size() < page.limit() ? search.limit() : rows.indexOf(closes.get(closes.size() - 1)) + 1;
        Optional<Page> next = new Page(page.fromNanos(), page.throughNanos(), page.skipped(), seen)
                .after(
                        rows.subList(0, Math.min(seen, rows.size())),
                        row -> row.fill().timeNanos());
        Map<Long, Long> fromFund = closes.isEmpty()
                ? Map.of()
                : past.read(
                        past.account().sequence(),
                        history -> history.settledWithFund(
                                closes.get(closes.size() - 1).fill().timeNanos(),
                                closes.get(0).fill().timeNanos()));
        Ids ids = past.idsOf(closes.stream().map(row -> row.fill().order()));
        return Documents.page(
                closes.stream()
                        .map(row -> close(row, fromFund.getOrDefault(row.fill().executionId(), 0L), market(row), ids)),
                past.cursor(next, LongStream.empty()));
    }

    private JsonObject funding(BiFunction<Row, Market, JsonObject> fields) {
        Page page = past.page(query);
        List<Row> rows = read(true, page);
        return Documents.page(
                rows.stream()
                        .map(row -> fields.apply(row, market(row))
                                .put("category", "linear")
                                .put("symbol", market(row).symbol())
                                .put("side", row.size() > 0 ? "Buy" : "Sell")),
                past.cursor(page.after(rows, row -> row.fill().timeNanos()), LongStream.empty()));
    }

    private List<Row> read(boolean onlyWithFunding, Page page) {
        query.byDefault("category", "linear");
        query.allow("category", "linear");
        AccountHistory.Books books = past.books(query);
        long sequence = past.account().sequence();
        return past.read(sequence, history -> {
            Map<Integer, Long> sizes = new HashMap<>();
            past.account().positions().forEach(held -> sizes.put(held.instrumentId(), held.size()));
            List<Row> rows = new ArrayList<>();
            Fill later = null;
            for (Settled settled : history.settled(books, onlyWithFunding, sequence, page)) {
                Fill fill = settled.fill();
                Map<Integer, Long> bought = later == null || onlyWithFunding
                        ? history.bought(fill, later, sequence)
                        : Map.of(fill.instrumentId(), fill.side() == Side.Buy ? fill.quantity() : -fill.quantity());
                bought.forEach((book, quantity) -> sizes.merge(book, -quantity, Long::sum));
                rows.add(new Row(fill, settled.funding(), sizes.get(fill.instrumentId())));
                later = fill;
            }
            return rows;
        });
    }

    /** @param fromFund less any penalty */
    private static JsonObject close(Row row, long fromFund, Market market, Ids ids) {
        Fill fill = row.fill();
        long fee = BigDecimal.valueOf(fill.fee())
                .multiply(BigDecimal.valueOf(row.closed()))
                .divide(BigDecimal.valueOf(fill.quantity()), 0, RoundingMode.HALF_EVEN)
                .longValueExact();
        BigDecimal exit = BigDecimal.valueOf(fill.price()).multiply(BigDecimal.valueOf(row.closed()));
        BigDecimal entry = exit.add(market.unitsOfValue(fill.side() == Side.Buy ? fill.proceeds() : -fill.proceeds()));
        return JsonObject.of("symbol", market.symbol(), "side", fill.side().name())
                .put("orderId", ids.order(fill.order().sessionId(), fill.order().orderRef()))
                .put("qty", market.quantity(row.closed()))
                .put("closedSize", market.quantity(row.closed()))
                .put("avgEntryPrice", AccountDocuments.average(market, entry, row.closed()))
                .put("avgExitPrice", market.price(fill.price()))
                .put("cumEntryValue", market.value(entry))
                .put("cumExitValue", market.value(exit))
                .put("closeFee", market.money(fee))
                .put("closedPnl", market.money(fill.proceeds() - fee - row.funding() + fromFund))
                .put("createdTime", time(row))
                .put("updatedTime", time(row));
    }

    private String id(Row row) {
        return past.ids().madeBy(row.fill().sequence(), row.fill().executionId() + "-Funding");
    }

    private Market market(Row row) {
        return past.markets().withId(row.fill().instrumentId());
    }

    private static String time(Row row) {
        return Long.toString(Documents.millis(row.fill().timeNanos()));
    }
}
