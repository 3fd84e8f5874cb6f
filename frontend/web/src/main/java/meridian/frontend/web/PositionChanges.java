package meridian.frontend.web;

import io.vertx.core.json.JsonObject;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.stream.Stream;
import meridian.client.Response;
import meridian.client.query.AccountStatement;
import meridian.protocol.sbe.Side;

/** The positions of which an account's stream has yet to tell. */
final class PositionChanges {
    /**
     * @param sign that of its size after the newest fill
     * @param wasClosed whether one of the fills has closed or reversed it
     */
    record Change(Market market, int sign, boolean wasClosed) {
        /** ccxt keeps a position for each side, and clears one only when it hears of a flat position. */
        Stream<JsonObject> documents(AccountStatement account, LiveBooks books) {
            JsonObject present = AccountDocuments.position(account, market, books);
            boolean followsAnother = account.positions().stream()
                    .filter(held -> held.instrumentId() == market.id() && held.size() != 0)
                    .anyMatch(held -> wasClosed || Long.signum(held.size()) != sign); // It can be ahead of the fills.
            return followsAnother
                    ? Stream.of(AccountDocuments.flatPosition(account, market, books), present)
                    : Stream.of(present);
        }
    }

    private final Map<Integer, Long> sizes = new HashMap<>();
    private final Map<Integer, Change> changes = new TreeMap<>();

    PositionChanges(AccountStatement start) {
        start.positions().forEach(held -> sizes.put(held.instrumentId(), held.size()));
    }

    /** For every fill on a perpetual after the start. */
    void onFill(Market market, Response.OrderFilled fill, boolean isWanted) {
        long before = sizes.getOrDefault(market.id(), 0L);
        long after = before + (fill.side() == Side.Buy ? fill.quantity() : -fill.quantity());
        sizes.put(market.id(), after);
        if (isWanted) {
            changes.merge(
                    market.id(),
                    new Change(market, Long.signum(after), before != 0 && Long.signum(after) != Long.signum(before)),
                    (earlier, later) -> new Change(market, later.sign(), earlier.wasClosed() || later.wasClosed()));
        }
    }

    boolean isEmpty() {
        return changes.isEmpty();
    }

    List<Change> take() {
        List<Change> taken = List.copyOf(changes.values());
        changes.clear();
        return taken;
    }
}
