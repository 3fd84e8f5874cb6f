package meridian.frontend.web;

import io.vertx.core.json.JsonObject;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import meridian.client.RejectionText;
import meridian.protocol.sbe.MarginMode;
import meridian.protocol.sbe.SetLeverageEncoder;
import meridian.protocol.sbe.Side;

/** The requests that choose a leverage or a mode. Each is answered by the venue, so none is acknowledged that it does not enforce. */
record MarginSettings(Trading trading, Trading.Instruction instruction) {
    private static final Map<String, MarginMode> TRADE_MODES = Map.of("0", MarginMode.Cross, "1", MarginMode.Isolated);
    private static final Map<String, MarginMode> ACCOUNT_MODES =
            Map.of("REGULAR_MARGIN", MarginMode.Cross, "ISOLATED_MARGIN", MarginMode.Isolated);

    CompletableFuture<JsonObject> setLeverage() {
        return choose(trading.perpetual(fields()), leverage("buyLeverage", "sellLeverage"), MarginMode.Unchanged);
    }

    CompletableFuture<JsonObject> switchIsolated() {
        int leverage = fields().has("buyLeverage") ? leverage("buyLeverage", "sellLeverage") : 0;
        return choose(trading.perpetual(fields()), leverage, fields().choice("tradeMode", TRADE_MODES));
    }

    /** The leverage that ccxt passes on names no book, and Bybit ignores it too. */
    CompletableFuture<JsonObject> setMarginMode() {
        fields().text("leverage", "");
        return choose(null, 0, fields().choice("setMarginMode", ACCOUNT_MODES))
                .thenApply(done -> done.put("reasons", List.of()));
    }

    /** There is only the one-way mode. */
    CompletableFuture<JsonObject> switchMode() {
        if (!fields().text("mode").equals("0")) {
            throw Refusal.badParameter("this venue has one position on each book, so mode must be 0");
        }
        fields().allow("category", "linear");
        List.of("coin", "symbol").forEach(scope -> fields().text(scope, ""));
        fields().refuseUnread();
        return trading.sendSetting(instruction, new byte[0], RejectionText.IN_UNITS);
    }

    private int leverage(String ofBuys, String ofSells) {
        long hundredths = fields().units(ofBuys, 2);
        if (hundredths != fields().units(ofSells, 2)) {
            throw Refusal.badParameter(ofBuys + " and " + ofSells + " must be equal");
        }
        return (int) Math.min(Integer.MAX_VALUE, hundredths);
    }

    /** @param market null for all */
    private CompletableFuture<JsonObject> choose(Market market, int leverage, MarginMode mode) {
        fields().refuseUnread();
        byte[] request = OrderRequests.encode(
                        new SetLeverageEncoder(),
                        choice -> choice.instrumentId((short) (market == null ? 0 : market.id()))
                                .leverage(leverage)
                                .marginMode(mode))
                .byteArray();
        return trading.sendSetting(
                instruction,
                request,
                market == null
                        ? RejectionText.IN_UNITS
                        : RejectionText.forOrder(trading.markets().reference(), market.id(), Side.Buy));
    }

    private Query fields() {
        return instruction.fields();
    }
}
