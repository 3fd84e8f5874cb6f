package meridian.core.view;

import java.util.List;
import meridian.protocol.sbe.InstrumentStatus;

/**
 * @param referencePrice the middle of the price band
 * @param staleIndex whether the index is too old, or a price is suspect
 * @param suspectPrices how many index prices have ever been refused as suspect
 */
public record InstrumentView(
        Listing listing,
        InstrumentStatus status,
        int rules,
        long indexPrice,
        long markPrice,
        long referencePrice,
        long fundingIndex,
        boolean staleIndex,
        long openInterest,
        long suspectPrices,
        List<FeedView> feeds,
        int quorum,
        int amendments) {}
