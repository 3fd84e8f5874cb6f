package meridian.operator.cli.venue;

import java.util.ArrayList;
import java.util.EnumMap;
import java.util.List;
import java.util.Map;
import meridian.client.query.ReferenceData.Asset;
import meridian.operator.OperatorException;
import meridian.operator.cli.OperatorCommand;
import meridian.operator.venue.Catalogue;
import meridian.operator.venue.ListingLimits;
import meridian.operator.venue.ListingTerms;
import meridian.protocol.sbe.RejectReason;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

/** Adding assets and markets while trading. */
public final class ListingCommands {
    private ListingCommands() {}

    @Command(name = "list-asset", description = "List an asset. The first one is the margin asset.")
    public static final class ListAsset extends OperatorCommand {
        private static final int MAX_DECIMALS = 12;

        @Parameters(
                index = "0",
                paramLabel = "SYMBOL",
                description = "At most 16 capitals, digits, hyphens or full stops.")
        private String symbol;

        @Parameters(
                index = "1",
                paramLabel = "DECIMALS",
                description = "Of its smallest unit; at most " + MAX_DECIMALS + ".")
        private int decimals;

        @Override
        public Integer call() {
            ListingLimits.checkSymbol(symbol);
            if (decimals < 0 || decimals > MAX_DECIMALS) {
                throw new OperatorException("DECIMALS must be from 0 to " + MAX_DECIMALS);
            }
            int id = Catalogue.of(venue()).nextAssetId();
            return request(
                    "Listed " + symbol + " as asset " + id,
                    operator -> operator.listAsset(id, symbol, decimals),
                    Map.of(RejectReason.DuplicateSymbol, "an asset already has the symbol " + symbol));
        }
    }

    @Command(
            name = "list-instrument",
            description = "List a spot market or a perpetual.",
            sortOptions = false,
            footer = {"", "  ./meridian list-instrument SOL-USD --base SOL --price 150 --tick 0.01 --lot 0.01"})
    public static final class ListInstrument extends OperatorCommand {
        @Parameters(paramLabel = "SYMBOL", description = "At most 16 capitals, digits, hyphens or full stops.")
        private String symbol;

        @Option(
                names = "--base",
                paramLabel = "ASSET",
                description = "What a spot market trades. Without it, a perpetual.")
        private String base;

        @Option(names = "--quote", paramLabel = "ASSET", description = "Default: the margin asset.")
        private String quote = Integer.toString(Catalogue.MARGIN_ASSET);

        @Mixin
        private ListingTerms terms;

        @Option(
                names = "--feeds",
                split = "\\s*,\\s*",
                splitSynopsisLabel = ",",
                paramLabel = "SESSION",
                description = "The sessions of its price feeds. Default: every enabled one.")
        private List<Integer> feeds = new ArrayList<>();

        @Mixin
        private QuorumOptions feedOptions;

        @Option(names = "--auction", paramLabel = "SECONDS", description = "Open it through an auction of this length.")
        private Integer auctionSeconds;

        @Override
        public Integer call() {
            Catalogue catalogue = Catalogue.of(venue());
            int id = catalogue.nextInstrumentId();
            Asset baseAsset = base == null ? null : catalogue.asset(base);
            long auctionMillis = auctionSeconds == null
                    ? 0
                    : AuctionCommand.length(auctionSeconds).toMillis();
            int quorum = feedOptions.checkedFor(feeds);
            return request(
                    "Listed " + symbol + " as instrument " + id,
                    operator -> operator.listInstrument(listing -> {
                        terms.encode(listing, id, symbol, baseAsset, catalogue.asset(quote));
                        listing.auctionMillis(auctionMillis).quorum((short) quorum);
                        for (int place = 0; place < feeds.size(); place++) {
                            listing.feeds(place, feeds.get(place));
                        }
                    }),
                    explanations());
        }

        private Map<RejectReason, String> explanations() {
            Map<RejectReason, String> explanations = new EnumMap<>(QuorumOptions.EXPLANATIONS);
            explanations.put(
                    RejectReason.DuplicateSymbol,
                    "an instrument already has the symbol " + symbol
                            + ". A delisted one keeps it until its orders and positions are gone");
            explanations.put(
                    RejectReason.VenueFull,
                    "--max-open-interest at --max-price is worth more than is left of the venue's budget for perpetuals, or the replicas' heaps are full");
            explanations.put(
                    RejectReason.InvalidField,
                    "over seven feeds are enabled, or --quorum is no majority of them: name this book's with --feeds");
            explanations.put(RejectReason.FeatureNotActive, AuctionCommand.NEEDS_FINAL_VERSION);
            return explanations;
        }
    }
}
