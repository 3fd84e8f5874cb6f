package meridian.core.trading;

import meridian.core.state.Drift;
import meridian.core.state.Instrument;
import meridian.core.state.Instruments;
import meridian.core.state.State;
import meridian.core.state.Venue;
import meridian.core.wire.Feed;
import meridian.protocol.sbe.IndexPriceDecoder;
import meridian.protocol.sbe.InstrumentStatus;
import meridian.protocol.sbe.RejectReason;

/** Takes the outside world's prices. */
public final class IndexPrices {
    private final Venue venue;
    private final Instruments instruments;
    private final Drift drift;
    private final Feed feed;

    IndexPrices(State state, Feed feed) {
        this.venue = state.venue;
        this.instruments = state.instruments;
        this.drift = state.drift;
        this.feed = feed;
    }

    public RejectReason onIndexPrice(IndexPriceDecoder request) {
        Instrument instrument = instruments.find(request.instrumentId());
        if (instrument == null) {
            return RejectReason.UnknownInstrument;
        }
        if (instrument.status() == InstrumentStatus.Delisted) {
            return RejectReason.InstrumentNotOpen;
        }
        long price = request.price();
        if (instrument.clampPrice(price) != price) {
            return RejectReason.InvalidPrice;
        }
        instrument.setIndexPrice(price, venue.nowNanos());
        if (instrument.isPerpetual()) {
            long markBefore = instrument.referencePrice();
            long fundingIndexBefore = instrument.fundingIndex();
            instrument.funding().onIndexPrice(instrument, venue.nowNanos());
            drift.onNewMark(instrument, markBefore, fundingIndexBefore);
        } else {
            instrument.setReferencePrice(price);
        }
        feed.updated(instrument);
        return null;
    }
}
