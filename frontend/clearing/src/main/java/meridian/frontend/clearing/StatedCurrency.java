package meridian.frontend.clearing;

import static meridian.frontend.clearing.TraderRequest.require;

import java.util.Locale;
import meridian.delivery.topics.Notations;
import meridian.protocol.fix.FixMessage;

/**
 * An order's Currency. The standard means that of the price by it, but for a currency pair that of OrderQty. Here a price is always in the
 * quote asset, and a quantity in the base asset.
 */
record StatedCurrency(String name, boolean isOfQuantity) {
    private static final int CURRENCY = 15;
    private static final int SECURITY_TYPE = 167;
    private static final int PRODUCT = 460;

    /** Null if it states none. */
    static StatedCurrency of(FixMessage order, boolean isByAmount) {
        if (!order.has(CURRENCY)) {
            return null;
        }
        boolean isACurrencyPair = (order.has(PRODUCT) && order.text(PRODUCT).equals("4"))
                || (order.has(SECURITY_TYPE) && order.text(SECURITY_TYPE).matches("FOR|FXSPOT"));
        return new StatedCurrency(order.text(CURRENCY), isACurrencyPair && !isByAmount);
    }

    void check(Listings listings, int instrumentId) {
        String quote = listings.assetSymbol(Notations.keyOfQuote(instrumentId));
        String base = listings.assetSymbol(Notations.keyOfBase(instrumentId));
        if (name.equalsIgnoreCase(quote)) {
            require(!isOfQuantity, CURRENCY);
        } else if (base != null) {
            require(name.equalsIgnoreCase(base), CURRENCY);
        } else if (quote != null) { // Only its symbol names what a perpetual is about.
            String symbol = listings.notation(instrumentId).symbol();
            require(symbol.toUpperCase(Locale.ROOT).contains(name.toUpperCase(Locale.ROOT)), CURRENCY);
        }
    }
}
