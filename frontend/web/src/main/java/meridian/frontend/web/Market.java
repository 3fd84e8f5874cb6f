package meridian.frontend.web;

import java.math.BigDecimal;
import java.math.RoundingMode;
import java.util.List;
import java.util.regex.Pattern;
import meridian.client.Decimals;
import meridian.client.query.ReferenceData;
import meridian.history.read.AccountHistory;
import meridian.protocol.sbe.InstrumentKind;
import meridian.protocol.sbe.InstrumentStatus;
import meridian.protocol.sbe.Liquidity;
import meridian.protocol.sbe.Side;

/** A book as it was last described, and how its integers are written. */
record Market(ReferenceData.Instrument listing, String baseCoin, ReferenceData.Asset quote) {
    static final String PERPETUAL = "-PERP";

    private static final int SHORTEST_USUAL_COIN = 3;

    static Market of(ReferenceData.Instrument listing, ReferenceData reference) {
        ReferenceData.Asset quote = reference.asset(listing.quoteAssetId()).orElseThrow();
        String baseCoin = listing.kind() == InstrumentKind.Spot
                ? reference.asset(listing.baseAssetId()).orElseThrow().symbol()
                : baseOfPerpetual(listing.symbol(), quote.symbol(), reference);
        return new Market(listing, baseCoin, quote);
    }

    /** ETH-PERP, ETHUSD-PERP and ETH-USD-PERP are all on ETH, but TUSD-PERP is not on T. */
    private static String baseOfPerpetual(String symbol, String quoteCoin, ReferenceData reference) {
        String name = symbol.replaceFirst(PERPETUAL + "$", "");
        String base = name.replaceFirst("-?" + Pattern.quote(quoteCoin) + "$", "");
        boolean isCoin = base.length() >= SHORTEST_USUAL_COIN
                || reference.assets().stream().anyMatch(asset -> asset.symbol().equals(base));
        return isCoin ? base : name;
    }

    List<String> pair() {
        return List.of(category(), baseCoin, quote.symbol());
    }

    boolean isDelisted() {
        return listing.status() == InstrumentStatus.Delisted;
    }

    boolean takesOrders() {
        return listing.status() == InstrumentStatus.Open || listing.status() == InstrumentStatus.Auction;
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
