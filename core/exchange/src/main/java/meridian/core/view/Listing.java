package meridian.core.view;

import meridian.protocol.sbe.InstrumentKind;

/** An instrument as it was listed, or last amended. */
public record Listing(
        int instrumentId,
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
        int makerFeeDiscount,
        int takerFeeDiscount,
        int initialMarginBps,
        int maintenanceMarginBps,
        int liquidationFeeBps,
        int fundingIntervalSeconds,
        int indexTimeoutMillis,
        int indexStepBps,
        long tierQuantity,
        long maxOpenInterest,
        long impactNotional,
        int quoteDecimals) {}
