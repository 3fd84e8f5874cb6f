package meridian.history.rows;

import java.util.Locale;
import java.util.stream.Stream;

/** The venue's own accounts in the ledger. The view {@code movements} has the same numbers. */
public enum VenueAccount {
    FEES(0),
    INSURANCE(-1),
    /** The other side of deposits, withdrawals and opening balances. */
    CUSTODY(-2),
    /** Stands between the two sides of a spot trade, and holds nothing. */
    SPOT(-3),
    /** Pays realised profit and takes funding, so it holds what the open positions are worth. */
    PERPETUALS(-4);

    private final int id;

    VenueAccount(int id) {
        this.id = id;
    }

    public int id() {
        return id;
    }

    public String label() {
        return name().toLowerCase(Locale.ROOT);
    }

    /** A trader's account goes by its number. */
    public static String nameOf(int accountId) {
        return Stream.of(values())
                .filter(account -> account.id == accountId)
                .map(VenueAccount::label)
                .findFirst()
                .orElse(Integer.toString(accountId));
    }
}
