package meridian.operator.venue;

import java.util.List;
import java.util.Locale;
import java.util.Optional;
import java.util.function.Function;
import meridian.client.Decimals;
import meridian.client.query.QueryClient;
import meridian.client.query.ReferenceData;
import meridian.client.query.ReferenceData.Asset;
import meridian.client.query.ReferenceData.Instrument;
import meridian.operator.OperatorException;

/** The venue's assets and instruments by symbol or ID, and their amounts in decimals. */
public record Catalogue(ReferenceData reference) {
    public static final int MARGIN_ASSET = 1;

    public static Catalogue of(Venue venue) {
        return new Catalogue(venue.query(QueryClient::reference));
    }

    /** For a command that needs only a listing's fixed terms, and so need not wait for risk replicas that are behind. */
    public static <T> T lookUp(Venue venue, Function<Catalogue, T> terms) {
        Catalogue ofAnyAge =
                new Catalogue(venue.query(client -> client.onlyListings().referenceOfAnyAge()));
        try {
            return terms.apply(ofAnyAge);
        } catch (OperatorException mayBeNew) {
            return terms.apply(of(venue));
        }
    }

    /** An ID is taken as it is, so that a market can be halted while no risk replica answers. */
    public static int instrumentId(Venue venue, String symbolOrId) {
        return isId(symbolOrId)
                ? Integer.parseInt(symbolOrId)
                : lookUp(venue, listed -> listed.instrument(symbolOrId)).id();
    }

    public Instrument instrument(String symbolOrId) {
        Optional<Instrument> found = isId(symbolOrId)
                ? reference.instrument(Integer.parseInt(symbolOrId))
                : reference.instrument(symbolOrId).or(() -> reference.instrument(symbolOrId.toUpperCase(Locale.ROOT)));
        return found.orElseThrow(() -> unknown(
                "instrument",
                symbolOrId,
                reference.instruments().stream().map(Instrument::symbol).toList()));
    }

    public Asset asset(String symbolOrId) {
        Optional<Asset> found = isId(symbolOrId)
                ? reference.asset(Integer.parseInt(symbolOrId))
                : reference.asset(symbolOrId).or(() -> reference.asset(symbolOrId.toUpperCase(Locale.ROOT)));
        return found.orElseThrow(() -> unknown(
                "asset",
                symbolOrId,
                reference.assets().stream().map(Asset::symbol).toList()));
    }

    public int nextAssetId() {
        return reference.assets().stream().mapToInt(Asset::id).max().orElse(0) + 1;
    }

    public int nextInstrumentId() {
        return reference.instruments().stream().mapToInt(Instrument::id).max().orElse(0) + 1;
    }

    /** For example "12.500000 USD". */
    public String money(int assetId, long atoms) {
        return money(reference.asset(assetId).orElseThrow(), atoms);
    }

    public static String money(Asset asset, long atoms) {
        return Decimals.format(atoms, asset.decimals()) + " " + asset.symbol();
    }

    public static String price(Instrument instrument, long price) {
        return Decimals.format(price, instrument.priceDecimals());
    }

    public static String quantity(Instrument instrument, long quantity) {
        return Decimals.format(quantity, instrument.quantityDecimals());
    }

    public static boolean isId(String text) {
        return text.matches("\\d{1,4}");
    }

    private static OperatorException unknown(String kind, String name, List<String> known) {
        return new OperatorException(
                "no " + kind + " '" + name + "' is listed; there are: " + String.join(", ", known));
    }

    /** A quantity that may be 0. */
    public static long limit(Instrument book, String text) {
        long quantity = ListingTerms.parse("the limit", text, book.quantityDecimals());
        if (quantity < 0) {
            throw new OperatorException("the limit cannot be negative");
        }
        return quantity;
    }
}
