package meridian.frontend.clearing;

import static meridian.frontend.clearing.TraderRequest.require;

import java.util.Locale;
import java.util.Set;
import meridian.delivery.topics.Notations;
import meridian.protocol.fix.FixMessage;
import meridian.protocol.fix.Tag;

/**
 * What an order says of its instrument besides the Symbol. The standard means the currency of the price by Currency, but for a currency
 * pair that of OrderQty. Here a price is always in the quote asset, and a quantity in the base asset.
 *
 * @param currency empty if it states none, as is the SecurityType
 */
record StatedInstrument(String currency, boolean isCurrencyOfQuantity, String securityType) {
    private static final String CURRENCY_PRODUCT = "4";
    private static final Set<String> CURRENCY_PAIRS = Set.of("FOR", "FXSPOT");

    /** FIX 4.4 has no type for either kind of book, so engines give the nearest that they know. */
    private static final Set<String> SPOT_TYPES = Set.of("FOR", "FXSPOT", "SPOT", "CASH", "CS");

    private static final Set<String> PERPETUAL_TYPES = Set.of("FUT", "PERP", "SWAP");

    /** Null if it states nothing. */
    static StatedInstrument of(FixMessage order, boolean hasQuantity) {
        String currency = order.has(Tag.CURRENCY) ? order.text(Tag.CURRENCY) : "";
        String type = order.has(Tag.SECURITY_TYPE) ? order.text(Tag.SECURITY_TYPE) : "";
        boolean isACurrencyPair = CURRENCY_PAIRS.contains(type)
                || (order.has(Tag.PRODUCT) && order.text(Tag.PRODUCT).equals(CURRENCY_PRODUCT));
        return currency.isEmpty() && type.isEmpty()
                ? null
                : new StatedInstrument(currency, isACurrencyPair && hasQuantity, type);
    }

    void check(Listings listings, int instrumentId) {
        String quote = listings.assetSymbol(Notations.keyOfQuote(instrumentId));
        String base = listings.assetSymbol(Notations.keyOfBase(instrumentId));
        if (!securityType.isEmpty()) {
            require((base != null ? SPOT_TYPES : PERPETUAL_TYPES).contains(securityType), Tag.SECURITY_TYPE);
        }
        if (currency.isEmpty()) {
            return;
        }
        if (currency.equalsIgnoreCase(quote)) {
            require(!isCurrencyOfQuantity, Tag.CURRENCY);
        } else if (base != null) {
            require(currency.equalsIgnoreCase(base), Tag.CURRENCY);
        } else { // Only its symbol names what a perpetual is about.
            String symbol = listings.notation(instrumentId).symbol();
            require(symbol.toUpperCase(Locale.ROOT).contains(currency.toUpperCase(Locale.ROOT)), Tag.CURRENCY);
        }
    }
}
