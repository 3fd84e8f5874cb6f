package meridian.frontend.web;

import io.vertx.core.json.JsonObject;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.stream.Stream;
import meridian.client.Response;
import meridian.client.query.AccountStatement;
import meridian.protocol.sbe.Side;

/** The positions of which an account's stream has yet to tell. */
final class PositionChanges {
    /** A position just after a record. */
    record Held(long size, long sequence, long timeNanos) {}

    /**
     * @param first the position before these fills, or if there was none, the one that they opened
     * @param sign that of its size after the newest fill
     * @param wasClosed whether one of the fills has closed or reversed it
     */
    record Change(Market market, Held first, int sign, boolean wasClosed) {}

    private final Map<Integer, Held> held = new HashMap<>();
    private final Map<Integer, Change> changes = new TreeMap<>();
    private final Set<Integer> shown = new HashSet<>();

    PositionChanges(AccountStatement start) {
        start.positions()
                .forEach(position -> held.put(
                        position.instrumentId(), new Held(position.size(), start.sequence(), start.timeNanos())));
    }

    /** For every fill on a perpetual after the start. */
    void onFill(Market market, Response.OrderFilled fill, boolean isWanted) {
        Held before = held.getOrDefault(market.id(), new Held(0, 0, 0));
        long size = before.size() + (fill.side() == Side.Buy ? fill.quantity() : -fill.quantity());
        Held after = new Held(size, fill.sequence(), fill.timeNanos());
        held.put(market.id(), after);
        if (isWanted) {
            Change earlier = changes.getOrDefault(market.id(), new Change(market, before, 0, false));
            boolean isOpening =
                    earlier.first().size() == 0 || (earlier.first().sequence() == fill.sequence() && size != 0);
            boolean closes = before.size() != 0 && Long.signum(size) != Long.signum(before.size());
            changes.put(
                    market.id(),
                    new Change(
                            market,
                            isOpening ? after : earlier.first(),
                            Long.signum(size),
                            earlier.wasClosed() || closes));
        }
    }

    /** It has heard of no position yet. */
    void onNewListener() {
        shown.clear();
    }

    boolean isEmpty() {
        return changes.isEmpty();
    }

    List<Change> take() {
        List<Change> taken = List.copyOf(changes.values());
        changes.clear();
        return taken;
    }

    /**
     * ccxt keeps a position for each side, and clears one only when it hears of a flat position. If that is the first that it hears of a book,
     * it keeps one object for both sides, and shows every later position twice. So the position that was closed comes first.
     */
    Stream<JsonObject> documents(Change change, AccountStatement account, LiveBooks books) {
        Market market = change.market();
        int sign = account.positions().stream()
                .filter(position -> position.instrumentId() == market.id())
                .mapToInt(position -> Long.signum(position.size()))
                .sum();
        boolean followsAnother =
                sign != 0 && (change.wasClosed() || sign != change.sign()); // It can be ahead of the fills.
        Stream.Builder<JsonObject> documents = Stream.builder();
        if (shown.add(market.id()) && (followsAnother || sign == 0)) {
            documents.add(AccountDocuments.position(change.first(), market));
        }
        if (followsAnother) {
            documents.add(AccountDocuments.flatPosition(account, market, books));
        }
        return documents.add(AccountDocuments.position(account, market, books)).build();
    }
}
