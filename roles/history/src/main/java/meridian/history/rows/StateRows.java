package meridian.history.rows;

import meridian.core.Core;
import meridian.core.view.AccountView;
import meridian.core.view.AssetView;
import meridian.core.view.Conservation;
import meridian.core.view.Listing;
import meridian.core.view.PositionView;
import meridian.core.view.TimelineView;
import meridian.protocol.sbe.InstrumentKind;

/** The rows that are read from the core's state, and not from its output. */
public final class StateRows {
    private StateRows() {}

    /** The first batch of a new database: whatever the venue has listed and holds. */
    public static Batch opening(Core core) {
        Batch batch = new Batch(Batch.NOTHING);
        batch.extendThrough(core.sequence(), core.timeNanos());
        addTimelines(batch, core, 1);
        for (int id = 1; id <= Core.MAX_ASSET_ID; id++) {
            if (core.asset(id) != null) {
                addAsset(batch, core.asset(id));
                Conservation held = core.conservation(id);
                addBalance(batch, VenueAccount.FEES.id(), id, held.fees());
                addBalance(batch, VenueAccount.INSURANCE.id(), id, held.insuranceFund());
                addBalance(batch, VenueAccount.PERPETUALS.id(), id, held.unrealised());
            }
        }
        for (int id = 1; id <= Core.MAX_INSTRUMENT_ID; id++) {
            if (core.instrument(id) != null) {
                addInstrument(batch, core.instrument(id).listing());
            }
        }
        for (int place = 1; place <= core.accounts(); place++) {
            addHoldings(batch, core.account(core.accountAt(place)));
        }
        return batch;
    }

    static void addTimelines(Batch batch, Core core, long fromSequence) {
        for (TimelineView timeline : core.control().timelines()) {
            if (timeline.firstSequence() >= fromSequence) {
                batch.row(Table.TIMELINES, timeline.firstSequence(), timeline.startedNanos())
                        .add(timeline.id())
                        .add(timeline.cause());
            }
        }
    }

    static void addAsset(Batch batch, AssetView asset) {
        batch.row(Table.ASSETS).add(asset.id()).add(asset.symbol()).add(asset.decimals());
    }

    static void addInstrument(Batch batch, Listing listing) {
        batch.row(Table.INSTRUMENTS)
                .add(listing.instrumentId())
                .add(listing.symbol())
                .add(listing.kind())
                .add(listing.kind() == InstrumentKind.Spot ? listing.baseAssetId() : Rows.NULL)
                .add(listing.quoteAssetId())
                .add(listing.priceDecimals())
                .add(listing.quantityDecimals());
    }

    private static void addHoldings(Batch batch, AccountView account) {
        account.balances().forEach(held -> addBalance(batch, account.id(), held.assetId(), held.balance()));
        for (PositionView position : account.positions()) {
            if (position.size() != 0) {
                batch.row(Table.OPENING_POSITIONS)
                        .add(account.id())
                        .add(position.instrumentId())
                        .add(position.size())
                        .add(position.cost());
            }
        }
    }

    private static void addBalance(Batch batch, int accountId, int assetId, long balance) {
        if (balance != 0) {
            batch.transfer("Opening", VenueAccount.CUSTODY.id(), accountId, assetId, balance)
                    .addNulls(1);
        }
    }
}
