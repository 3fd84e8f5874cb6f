package meridian.client.query;

import java.util.List;
import java.util.Optional;
import java.util.stream.IntStream;
import meridian.protocol.FeeRates;
import meridian.protocol.sbe.AmendInstrumentEncoder;
import meridian.protocol.sbe.AssetReportDecoder;
import meridian.protocol.sbe.Flag;
import meridian.protocol.sbe.InstrumentKind;
import meridian.protocol.sbe.InstrumentReportDecoder;
import meridian.protocol.sbe.InstrumentStatus;

/** What is listed, in ascending ID, just after the record with this sequence number. */
public record ReferenceData(
        long sequence, long timeNanos, List<Asset> assets, List<Instrument> instruments, VenueTimelines timelines) {
    public record Asset(int id, String symbol, int decimals) {
        static Asset of(AssetReportDecoder report) {
            return new Asset(report.assetId(), report.symbol(), report.decimals());
        }
    }

    /** One of a book's declared price feeds. It is fresh if a price of its has arrived in the last 6 s. */
    public record Feed(int sessionId, boolean fresh) {
        static List<Feed> allOf(InstrumentReportDecoder report) {
            return IntStream.range(0, InstrumentReportDecoder.feedsLength())
                    .filter(place -> report.feeds(place) > 0)
                    .mapToObj(place -> new Feed(report.feeds(place), (report.freshFeeds() & (1 << place)) != 0))
                    .toList();
        }
    }

    /**
     * @param referencePrice the present centre of the price band, not the listing's
     * @param fundingIndex in millionths of a price unit
     * @param staleIndex the index is not trusted: it is too old, or a price is suspect
     * @param makerFeeRate in millionths. {@code makerFeeBps} is this rounded up to whole basis points, and likewise for takers
     */
    public record Instrument(
            int id,
            InstrumentKind kind,
            String symbol,
            int baseAssetId,
            int quoteAssetId,
            int priceDecimals,
            int quantityDecimals,
            long tickSize,
            long lotSize,
            long maxPrice,
            long maxQuantity,
            long minNotional,
            long maxNotional,
            long referencePrice,
            int bandBps,
            int makerFeeBps,
            int takerFeeBps,
            int initialMarginBps,
            int maintenanceMarginBps,
            int liquidationFeeBps,
            int fundingIntervalSeconds,
            int indexTimeoutMillis,
            int indexStepBps,
            long tierQuantity,
            long maxOpenInterest,
            long impactNotional,
            InstrumentStatus status,
            int rules,
            long indexPrice,
            long markPrice,
            long fundingIndex,
            boolean staleIndex,
            long openInterest,
            List<Feed> feeds,
            int quorum,
            int amendments,
            int makerFeeRate,
            int takerFeeRate) {
        /** Without one, a perpetual takes only closing orders. */
        public boolean hasQuorum() {
            return feeds.stream().filter(Feed::fresh).count() >= quorum;
        }

        /** Makes it an amendment that changes nothing. */
        public AmendInstrumentEncoder presentTerms(AmendInstrumentEncoder amendment) {
            return amendment
                    .instrumentId((short) id)
                    .expectedAmendments(amendments)
                    .tickSize(tickSize)
                    .lotSize(lotSize)
                    .maxPrice(maxPrice)
                    .maxQuantity(maxQuantity)
                    .minNotional(minNotional)
                    .maxNotional(maxNotional)
                    .bandBps((short) bandBps)
                    .makerFeeBps((short) makerFeeBps)
                    .takerFeeBps((short) takerFeeBps)
                    .makerFeeDiscount(FeeRates.discount(makerFeeRate))
                    .takerFeeDiscount(FeeRates.discount(takerFeeRate))
                    .initialMarginBps((short) initialMarginBps)
                    .maintenanceMarginBps((short) maintenanceMarginBps)
                    .liquidationFeeBps((short) liquidationFeeBps)
                    .fundingIntervalSeconds(fundingIntervalSeconds)
                    .indexTimeoutMillis(indexTimeoutMillis)
                    .indexStepBps((short) indexStepBps)
                    .tierQuantity(tierQuantity)
                    .maxOpenInterest(maxOpenInterest)
                    .impactNotional(impactNotional);
        }

        static Instrument of(InstrumentReportDecoder report) {
            return new Instrument(
                    report.instrumentId(),
                    report.kind(),
                    report.symbol(),
                    report.baseAssetId(),
                    report.quoteAssetId(),
                    report.priceDecimals(),
                    report.quantityDecimals(),
                    report.tickSize(),
                    report.lotSize(),
                    report.maxPrice(),
                    report.maxQuantity(),
                    report.minNotional(),
                    report.maxNotional(),
                    report.referencePrice(),
                    report.bandBps(),
                    report.makerFeeBps(),
                    report.takerFeeBps(),
                    report.initialMarginBps(),
                    report.maintenanceMarginBps(),
                    report.liquidationFeeBps(),
                    report.fundingIntervalSeconds(),
                    report.indexTimeoutMillis(),
                    report.indexStepBps(),
                    report.tierQuantity(),
                    report.maxOpenInterest(),
                    report.impactNotional(),
                    report.status(),
                    report.rules(),
                    report.indexPrice(),
                    report.markPrice(),
                    report.fundingIndex(),
                    report.staleIndex() == Flag.Yes,
                    report.openInterest(),
                    Feed.allOf(report),
                    report.quorum(),
                    Math.max(0, report.amendments()),
                    FeeRates.reported(report.makerFeeBps(), report.makerFeeDiscount()),
                    FeeRates.reported(report.takerFeeBps(), report.takerFeeDiscount()));
        }
    }

    static ReferenceData of(Replies replies) {
        return new ReferenceData(
                replies.sequence(),
                replies.timeNanos(),
                replies.all(new AssetReportDecoder(), Asset::of),
                replies.all(new InstrumentReportDecoder(), Instrument::of),
                VenueTimelines.of(replies));
    }

    public Optional<Asset> asset(int id) {
        return assets.stream().filter(asset -> asset.id() == id).findFirst();
    }

    public Optional<Asset> asset(String symbol) {
        return assets.stream().filter(asset -> asset.symbol().equals(symbol)).findFirst();
    }

    public Optional<Instrument> instrument(int id) {
        return instruments.stream().filter(instrument -> instrument.id() == id).findFirst();
    }

    /** Delisted instruments may have had the symbol before. This gives one of those only if there is no other. */
    public Optional<Instrument> instrument(String symbol) {
        return instruments.stream()
                .filter(instrument -> instrument.symbol().equals(symbol))
                .reduce((earlier, later) -> earlier.status() == InstrumentStatus.Delisted ? later : earlier);
    }
}
