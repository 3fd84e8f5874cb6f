package meridian.history.rows;

import java.util.List;
import java.util.Locale;

/** The tables that records add rows to. Every row begins with its record's number and time. */
public enum Table {
    TIMELINES("timeline_id, cause"),
    ASSETS("asset_id, symbol, decimals"),
    INSTRUMENTS("instrument_id, symbol, kind, base_asset_id, quote_asset_id, price_decimals, quantity_decimals"),
    ORDER_EVENTS(
            "account_id, session_id, order_ref, event, quantity, price, instrument_id, side, order_type, time_in_force, cancel_reason,"
                    + " reduce_only, trigger_price, trigger_kind, trigger_source, tag"),
    FILLS(
            "execution_id, account_id, session_id, order_ref, instrument_id, side, liquidity, price, quantity, open_quantity,"
                    + " quote_asset_id, proceeds, funding, fee, base_asset_id, base_amount, notional"),
    TRANSFERS("kind, from_account_id, to_account_id, asset_id, amount, reference"),
    OPENING_POSITIONS("account_id, instrument_id, size, cost"),
    LIQUIDATIONS("account_id, instrument_id, quantity, penalty, insurance_paid"),
    FUNDINGS("instrument_id, index_price, funding_index, change");

    @SuppressWarnings("ImmutableEnumChecker") // It comes from List.of.
    private final List<String> columns;

    Table(String columns) {
        this.columns = List.of(("sequence, time_nanos, " + columns).split(", ", -1));
    }

    public List<String> columns() {
        return columns;
    }

    /** The statement that adds one row. */
    public String insertion(String into) {
        return "insert into %s (%s) values (%s)"
                .formatted(into, String.join(", ", columns), "?" + ", ?".repeat(columns.size() - 1));
    }

    public String label() {
        return name().toLowerCase(Locale.ROOT);
    }
}
