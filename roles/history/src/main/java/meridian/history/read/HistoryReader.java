package meridian.history.read;

import java.math.BigDecimal;
import java.sql.SQLException;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import meridian.history.HistoryException;
import meridian.history.sql.Progress;
import meridian.history.sql.Sql;

/** Questions about one moment of a cluster's history. */
public final class HistoryReader {
    public record Asset(String symbol, int decimals) {
        public BigDecimal amount(long atoms) {
            return BigDecimal.valueOf(atoms, decimals);
        }
    }

    public record Instrument(int id, String symbol, int priceDecimals, int quantityDecimals) {}

    final Sql sql;
    private final Progress progress;
    private final Map<Integer, Asset> assets = new HashMap<>();
    private final Map<Integer, Instrument> instruments = new HashMap<>();

    /** @param sql from {@code Database.connectToRead} */
    public HistoryReader(Sql sql, long clusterId) throws SQLException {
        this.sql = sql;
        progress =
                Progress.read(sql).orElseThrow(() -> new HistoryException("the history role has written nothing yet"));
        progress.requireCluster(clusterId);
        if (progress.abandonedAfter().isPresent()) {
            throw progress.abandoned(progress.abandonedAfter().getAsLong());
        }
        sql.forEach(
                "select asset_id, symbol, decimals from assets",
                row -> assets.put(row.getInt(1), new Asset(row.getString(2), row.getInt(3))));
        sql.forEach(
                "select instrument_id, symbol, price_decimals, quantity_decimals from instruments",
                row -> instruments.put(
                        row.getInt(1), new Instrument(row.getInt(1), row.getString(2), row.getInt(3), row.getInt(4))));
    }

    public Progress progress() {
        return progress;
    }

    public boolean hasEntriesOf(int accountId) throws SQLException {
        return !sql.list("select 1 from ledger where account_id = ? limit 1", row -> 1, accountId)
                .isEmpty();
    }

    /** By its symbol in any case, or by its ID. */
    public Instrument instrument(String name) {
        String wanted = name.strip();
        List<Instrument> found = instruments.values().stream()
                .filter(instrument -> instrument.symbol().equalsIgnoreCase(wanted)
                        || wanted.equals(Integer.toString(instrument.id())))
                .toList();
        if (found.size() != 1) {
            throw new HistoryException(
                    found.isEmpty()
                            ? "the history has no instrument '" + wanted + "'"
                            : wanted + " has been listed more than once; give one of the IDs "
                                    + found.stream()
                                            .map(Instrument::id)
                                            .sorted()
                                            .toList());
        }
        return found.get(0);
    }

    /** A damaged database may lack it, and must still be reconciled. */
    Instrument instrument(int id) {
        return instruments.computeIfAbsent(id, unknown -> new Instrument(id, "instrument " + id, 0, 0));
    }

    Asset asset(int id) {
        return assets.computeIfAbsent(id, unknown -> new Asset("asset " + id, 0));
    }
}
