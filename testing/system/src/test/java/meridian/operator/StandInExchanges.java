package meridian.operator;

import com.sun.net.httpserver.HttpServer;
import java.io.IOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.net.URI;
import java.nio.charset.StandardCharsets;
import java.util.Map;
import java.util.Objects;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.atomic.AtomicBoolean;

/** Answers as Bitstamp, Bybit, Coinbase and Kraken do, as far as ccxt needs that for tickers. Each has a bid and an ask 2 apart. Kraken lists WAVES, but refuses any request that names it. */
final class StandInExchanges implements AutoCloseable {
    private final Map<String, String> answers = new ConcurrentHashMap<>();
    private final AtomicBoolean stalls = new AtomicBoolean();
    private final HttpServer server;

    StandInExchanges(int bitstamp, int coinbase, int kraken) throws IOException {
        String market = "{'market_symbol':'%s','base_currency':'%s','counter_currency':'USD','market_type':'SPOT',"
                + "'trading':'Enabled','base_decimals':8,'counter_decimals':0,'minimum_order_value':'10','description':'Coin / Dollar'}";
        answers.put(
                "/api/v2/markets/",
                "[" + market.formatted("btcusd", "BTC") + "," + market.formatted("ethusd", "ETH") + "]");
        String bitcoin = "{'pair':'BTC/USD'," + spread(bitstamp) + "}";
        answers.put("/api/v2/ticker/btcusd/", bitcoin);
        answers.put("/api/v2/ticker/", "[" + bitcoin + ",{'pair':'ETH/USD'," + spread(3_000) + "}]");

        answers.put("/currencies", "[]");
        answers.put("/products", "[{'id':'BTC-USD','base_currency':'BTC','quote_currency':'USD','status':'online'}]");
        answers.put("/products/BTC-USD/ticker", "{" + spread(coinbase) + "}");

        answers.put(
                "/0/public/Assets",
                "{'error':[],'result':{'XXBT':{'altname':'XBT','decimals':10},'ZUSD':{'altname':'USD','decimals':4}}}");
        answers.put(
                "/0/public/AssetPairs",
                "{'error':[],'result':{'XXBTZUSD':{'altname':'XBTUSD','wsname':'XBT/USD','base':'XXBT','quote':'ZUSD',"
                        + "'pair_decimals':1,'lot_decimals':8,'status':'online'},"
                        + "'WAVESUSD':{'altname':'WAVESUSD','base':'WAVES','quote':'ZUSD','pair_decimals':1,'lot_decimals':8,'status':'online'}}}");
        setKraken(kraken);

        server = HttpServer.create(new InetSocketAddress(InetAddress.getLoopbackAddress(), 0), 0);
        server.createContext("/", call -> {
            String answer = answerTo(call.getRequestURI());
            byte[] body = (answer == null ? "{}" : answer.replace('\'', '"')).getBytes(StandardCharsets.UTF_8);
            call.sendResponseHeaders(answer == null ? 503 : 200, body.length);
            call.getResponseBody().write(body, 0, 1);
            call.getResponseBody().flush();
            if (stalls.compareAndSet(true, false)) {
                return; // The rest never comes.
            }
            call.getResponseBody().write(body, 1, body.length - 1);
            call.close();
        });
        server.start();
    }

    /** Null for none. */
    private String answerTo(URI request) {
        String query = Objects.requireNonNullElse(request.getQuery(), "");
        if (query.contains("WAVESUSD")) {
            return "{'error':['EQuery:Unknown asset pair']}";
        }
        return request.getPath().startsWith("/v5/") ? bybit(query) : answers.get(request.getPath());
    }

    /** It has BTC/USDT on spot and as a perpetual. */
    private static String bybit(String query) {
        String category = query.contains("category=spot") ? "spot" : query.contains("category=linear") ? "linear" : "";
        String row = "{'symbol':'BTCUSDT','baseCoin':'BTC','quoteCoin':'USDT','settleCoin':'USDT','status':'Trading',"
                + "'contractType':'LinearPerpetual','deliveryTime':'0','lotSizeFilter':{},'priceFilter':{},'leverageFilter':{},"
                + "'bid1Price':'50001','ask1Price':'50003'}";
        return "{'retCode':0,'retMsg':'OK','result':{'category':'%s','list':[%s]}}"
                .formatted(category, category.isEmpty() ? "" : row);
    }

    void setKraken(int middle) {
        answers.put(
                "/0/public/Ticker",
                "{'error':[],'result':{'XXBTZUSD':{'b':['%s'],'a':['%s']}}}".formatted(middle - 1, middle + 1));
    }

    void stallOneAnswer() {
        stalls.set(true);
    }

    private static String spread(int middle) {
        return "'bid':'" + (middle - 1) + "','ask':'" + (middle + 1) + "'";
    }

    String url() {
        return "http://127.0.0.1:" + server.getAddress().getPort();
    }

    void takeKrakenDown() {
        answers.keySet().removeIf(path -> path.startsWith("/0/"));
    }

    @Override
    public void close() {
        server.stop(0);
    }
}
