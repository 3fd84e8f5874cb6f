package meridian.history.read;

import java.math.BigDecimal;
import java.sql.SQLException;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Function;
import meridian.core.Core;
import meridian.core.view.AccountView;
import meridian.core.view.Conservation;
import meridian.history.HistoryException;
import meridian.history.rows.VenueAccount;

/** Adds up the whole ledger and every fill, and holds the sums against a core at the same record. */
public final class Reconciliation {
    private static final String BALANCES =
            "select account_id, asset_id, " + Sums.of("amount") + " from ledger group by account_id, asset_id";
    private static final String POSITIONS = """
            select account_id, instrument_id, %s from (
                select account_id, instrument_id, size from opening_positions
                union all
                select account_id, instrument_id, case when side = 'Buy' then quantity else -quantity end
                from fills where base_asset_id is null) as changes
            group by account_id, instrument_id""".formatted(Sums.of("size"));

    /** @param holding the symbol of an asset or of a perpetual */
    public record Difference(int accountId, String holding, BigDecimal inHistory, BigDecimal inCore) {}

    private record Key(int accountId, int holdingId) {}

    private final Map<Key, Long> balances = new HashMap<>();
    private final Map<Key, Long> positions = new HashMap<>();
    private final List<Difference> differences = new ArrayList<>();

    public Reconciliation(HistoryReader history, Core core) throws SQLException {
        if (core.sequence() != history.progress().sequence()
                || core.control().timelineId() != history.progress().timelines().currentId()) {
            throw new HistoryException("the database's record "
                    + history.progress().sequence() + " is of a timeline that the venue has given up");
        }
        readVenueAccounts(core);
        for (int place = 1; place <= core.accounts(); place++) {
            AccountView account = core.account(core.accountAt(place));
            account.balances().forEach(held -> balances.put(new Key(account.id(), held.assetId()), held.balance()));
            account.positions().forEach(held -> positions.put(new Key(account.id(), held.instrumentId()), held.size()));
        }
        compare(history, BALANCES, balances, history::asset);
        compare(
                history,
                POSITIONS,
                positions,
                id -> new HistoryReader.Asset(
                        history.instrument(id).symbol(), history.instrument(id).quantityDecimals()));
        differences.sort(Comparator.comparingInt(Difference::accountId).thenComparing(Difference::holding));
    }

    public List<Difference> differences() {
        return differences;
    }

    public int balanceCount() {
        return balances.size();
    }

    public int positionCount() {
        return positions.size();
    }

    private void readVenueAccounts(Core core) {
        for (int assetId = 1; assetId <= Core.MAX_ASSET_ID; assetId++) {
            Conservation held = core.conservation(assetId);
            if (held != null) {
                balances.put(new Key(VenueAccount.FEES.id(), assetId), held.fees());
                balances.put(new Key(VenueAccount.INSURANCE.id(), assetId), held.insuranceFund());
                balances.put(new Key(VenueAccount.CUSTODY.id(), assetId), -held.supply());
                balances.put(new Key(VenueAccount.PERPETUALS.id(), assetId), held.unrealised());
            }
        }
    }

    private void compare(
            HistoryReader history, String sums, Map<Key, Long> inCore, Function<Integer, HistoryReader.Asset> units)
            throws SQLException {
        Map<Key, Long> missing = new HashMap<>(inCore);
        history.sql.forEach(
                sums, row -> missing.merge(new Key(row.getInt(1), row.getInt(2)), -Sums.read(row), Long::sum));
        missing.forEach((key, amount) -> {
            if (amount != 0) {
                HistoryReader.Asset unit = units.apply(key.holdingId());
                long right = inCore.getOrDefault(key, 0L);
                differences.add(new Difference(
                        key.accountId(), unit.symbol(), unit.amount(right - amount), unit.amount(right)));
            }
        });
    }
}
