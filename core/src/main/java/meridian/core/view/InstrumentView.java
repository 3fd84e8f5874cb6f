package meridian.core.view;

import meridian.protocol.sbe.InstrumentStatus;

/** @param referencePrice the middle of the price band */
public record InstrumentView(
        Listing listing,
        InstrumentStatus status,
        int rules,
        long indexPrice,
        long markPrice,
        long referencePrice,
        long fundingIndex,
        boolean staleIndex) {}
