package meridian.protocol;

import meridian.protocol.sbe.AmendInstrumentDecoder;
import meridian.protocol.sbe.ListInstrumentEncoder;
import org.agrona.concurrent.UnsafeBuffer;

/** Turns an amendment into a listing, since a book must come out of it as one that could have been listed. */
public final class AmendedListing {
    private AmendedListing() {}

    /** The caller adds the terms that no amendment has. */
    public static ListInstrumentEncoder of(AmendInstrumentDecoder amendment) {
        return new ListInstrumentEncoder()
                .wrap(new UnsafeBuffer(new byte[ListInstrumentEncoder.BLOCK_LENGTH]), 0)
                .tickSize(amendment.tickSize())
                .lotSize(amendment.lotSize())
                .maxPrice(amendment.maxPrice())
                .maxQuantity(amendment.maxQuantity())
                .minNotional(amendment.minNotional())
                .maxNotional(amendment.maxNotional())
                .bandBps(amendment.bandBps())
                .makerFeeBps(amendment.makerFeeBps())
                .takerFeeBps(amendment.takerFeeBps())
                .makerFeeDiscount(amendment.makerFeeDiscount())
                .takerFeeDiscount(amendment.takerFeeDiscount())
                .initialMarginBps(amendment.initialMarginBps())
                .maintenanceMarginBps(amendment.maintenanceMarginBps())
                .liquidationFeeBps(amendment.liquidationFeeBps())
                .fundingIntervalSeconds(amendment.fundingIntervalSeconds())
                .indexTimeoutMillis(amendment.indexTimeoutMillis())
                .indexStepBps(amendment.indexStepBps())
                .tierQuantity(amendment.tierQuantity())
                .maxOpenInterest(amendment.maxOpenInterest())
                .impactNotional(amendment.impactNotional());
    }
}
