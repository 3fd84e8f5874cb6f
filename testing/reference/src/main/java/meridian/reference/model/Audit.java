package meridian.reference.model;

import java.util.Map;
import java.util.TreeMap;

/** Section 8's two promises about money. Each gives atoms by asset ID, and is empty if the promise holds. */
final class Audit {
    private Audit() {}

    static Map<Integer, Long> missingMoney(Venue venue) {
        Map<Integer, Long> missing = new TreeMap<>();
        venue.assets.forEach((assetId, asset) -> missing.put(assetId, asset.supply - asset.fees));
        long positionsWorth = venue.fundingTaken + venue.delistedNotional;
        for (Account account : venue.everyAccount) {
            account.fundsByAsset.forEach((assetId, funds) -> missing.merge(assetId, -funds.balance, Long::sum));
            positionsWorth -= account.perpetuals.sum(position -> position.cost);
        }
        missing.merge(Numbers.MARGIN_ASSET, -venue.insuranceFund - positionsWorth, Long::sum);
        missing.values().removeIf(amount -> amount == 0);
        return missing;
    }

    static Map<Integer, Long> unbackedMoney(Venue venue) {
        Map<Integer, Long> unbacked = new TreeMap<>();
        for (Account account : venue.everyAccount) {
            account.fundsByAsset.forEach(
                    (assetId, funds) -> unbacked.merge(assetId, Math.max(0, account.free(assetId)), Math::addExact));
            account.pools().stream()
                    .skip(1)
                    .forEach(pool -> unbacked.merge(Numbers.MARGIN_ASSET, Math.max(0, pool.free()), Math::addExact));
        }
        venue.assets.forEach((assetId, asset) -> {
            long fromAccounts = unbacked.getOrDefault(assetId, 0L);
            long cover = assetId == Numbers.MARGIN_ASSET ? venue.cover() : Long.MAX_VALUE;
            long withdrawable = cover < 0 ? 0 : fromAccounts + Numbers.clamp(asset.fees, 0, cover);
            unbacked.put(assetId, withdrawable - asset.supply);
        });
        unbacked.values().removeIf(amount -> amount <= 0);
        return unbacked;
    }
}
