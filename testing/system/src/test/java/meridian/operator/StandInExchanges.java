package meridian.operator;

import com.sun.net.httpserver.HttpServer;
import java.io.IOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.nio.charset.StandardCharsets;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;

/** Answers as Bitstamp, Coinbase and Kraken do, as far as ccxt needs that for tickers. Each has a bid and an ask 2 apart. */
final class StandInExchanges implements AutoCloseable {
    private final Map<String, String> answers = new ConcurrentHashMap<>();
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
                        + "'pair_decimals':1,'lot_decimals':8,'status':'online'}}}");
        answers.put(
                "/0/public/Ticker",
                "{'error':[],'result':{'XXBTZUSD':{'b':['%s'],'a':['%s']}}}".formatted(kraken - 1, kraken + 1));

        server = HttpServer.create(new InetSocketAddress(InetAddress.getLoopbackAddress(), 0), 0);
        server.createContext("/", call -> {
            String answer = answers.get(call.getRequestURI().getPath());
            byte[] body = (answer == null ? "{}" : answer.replace('\'', '"')).getBytes(StandardCharsets.UTF_8);
            call.sendResponseHeaders(answer == null ? 503 : 200, body.length);
            call.getResponseBody().write(body);
            call.close();
        });
        server.start();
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
