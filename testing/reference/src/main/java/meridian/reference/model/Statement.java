package meridian.reference.model;

import java.util.SortedMap;
import java.util.TreeMap;

/** An account's balances and positions that are not 0, by ID (section 2). */
record Statement(SortedMap<Integer, Long> balances, SortedMap<Integer, Long> sizes) {
    static Statement of(Venue venue, Account account) {
        Statement statement = new Statement(new TreeMap<>(), new TreeMap<>());
        for (Asset asset : venue.assets.values()) {
            Account.Funds funds = account.fundsByAsset.get(asset.id);
            if (funds != null && funds.balance != 0) {
                statement.balances.put(asset.id, funds.balance);
            }
        }
        account.perpetuals.byInstrument.forEach((id, position) -> {
            if (position.size != 0) {
                statement.sizes.put(id, position.size);
            }
        });
        return statement;
    }

    boolean isEmpty() {
        return balances.isEmpty() && sizes.isEmpty();
    }
}
