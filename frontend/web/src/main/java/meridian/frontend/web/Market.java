package meridian.frontend.web;

import java.math.BigDecimal;
import java.math.RoundingMode;
import meridian.client.Decimals;
import meridian.client.query.ReferenceData;
import meridian.history.read.AccountHistory;
import meridian.protocol.sbe.InstrumentKind;
import meridian.protocol.sbe.Liquidity;
import meridian.protocol.sbe.Side;

/** A book as it was last described, and how its integers are written. */
record Market(ReferenceData.Instrument listing, String baseCoin, ReferenceData.Asset quote) {
    static Market of(ReferenceData.Instrument listing, ReferenceData reference) {
        String baseCoin = listing.kind() == InstrumentKind.Spot
                ? reference.asset(listing.baseAssetId()).orElseThrow().symbol()
                : listing.symbol().replaceFirst("-PERP$", "");
        return new Market(
                listing, baseCoin, reference.asset(listing.quoteAssetId()).orElseThrow());
    }

    int id() {
        return listing.id();
    }

    /** A full stop would split a topic. */
    String symbol() {
        return listing.symbol().replace('.', '_');
    }

    boolean isSpot() {
        return listing.kind() == InstrumentKind.Spot;
    }

    String category() {
        return isSpot() ? "spot" : "linear";
    }

    String price(long units) {
        return Decimals.format(units, listing.priceDecimals());
    }

    String quantity(long units) {
        return Decimals.format(units, listing.quantityDecimals());
    }

    /** @param units a price times a quantity, or a sum of such */
    String value(BigDecimal units) {
        return units.movePointLeft(listing.priceDecimals() + listing.quantityDecimals())
                .stripTrailingZeros()
                .toPlainString();
    }

    String value(long price, long quantity) {
        return value(BigDecimal.valueOf(price).multiply(BigDecimal.valueOf(quantity)));
    }

    /**
     * What a fill was settled at, in the units of a price times a quantity. The core keeps only the sum of these for an order, and on a fractional
     * book they are rounded to atoms. Before cluster version 5 a perpetual's fill does not report it, so it is rounded as in matching, in the maker's favour.
     */
    BigDecimal valueOf(AccountHistory.Fill fill) {
        if (fill.notional() != null) {
            return unitsOfValue(fill.notional());
        }
        if (isSpot()) {
            return unitsOfValue(Math.abs(fill.proceeds()));
        }
        boolean makerBuys = (fill.side() == Side.Buy) == (fill.liquidity() == Liquidity.Maker);
        return BigDecimal.valueOf(fill.price())
                .multiply(BigDecimal.valueOf(fill.quantity()))
                .setScale(unitsOfValue(1).scale(), makerBuys ? RoundingMode.FLOOR : RoundingMode.CEILING);
    }

    BigDecimal unitsOfValue(long atoms) {
        return BigDecimal.valueOf(atoms, quote.decimals() - listing.priceDecimals() - listing.quantityDecimals());
    }

    String money(long atoms) {
        return Decimals.format(atoms, quote.decimals());
    }

    String money(BigDecimal atoms) {
        return atoms.movePointLeft(quote.decimals()).toPlainString();
    }
}
