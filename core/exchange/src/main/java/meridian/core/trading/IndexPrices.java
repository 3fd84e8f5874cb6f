package meridian.core.trading;

import meridian.core.state.Arithmetic;
import meridian.core.state.Assets;
import meridian.core.state.Instrument;
import meridian.core.state.Instruments;
import meridian.core.state.Pricing;
import meridian.core.state.State;
import meridian.core.state.Venue;
import meridian.core.wire.Feed;
import meridian.protocol.sbe.IndexPriceDecoder;
import meridian.protocol.sbe.InstrumentStatus;
import meridian.protocol.sbe.RejectReason;

/** Takes the outside world's prices, but believes a jump only once a second message has confirmed it. */
public final class IndexPrices {
    /** Marks stand still beyond this debt, so that no run of bankruptcies can take an amount past 64 bits. */
    private static final long MOST_DEBT = 100_000_000_000_000_000L;

    private final Venue venue;
    private final Assets assets;
    private final Instruments instruments;
    private final Pricing pricing;
    private final MarkPrices marks;
    private final Feed feed;

    IndexPrices(State state, MarkPrices marks, Feed feed) {
        this.venue = state.venue;
        this.assets = state.assets;
        this.instruments = state.instruments;
        this.pricing = state.pricing;
        this.marks = marks;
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
        if (instrument.isPerpetual() && assets.overdrawn(Assets.MARGIN_ASSET) - venue.insuranceFund() > MOST_DEBT) {
            return RejectReason.VenueShortfall;
        }
        pricing.check(instrument.id());
        long believed = believe(instrument, price);
        instrument.setSuspectPrice(believed == price ? 0 : price);
        if (believed == 0) {
            pricing.countSuspectPrice(instrument.id());
            return RejectReason.SuspectIndex;
        }
        setIndex(instrument, believed);
        return null;
    }

    /** Returns the new index, or 0 if nothing bears this price out. */
    private long believe(Instrument instrument, long price) {
        long index = instrument.indexPrice();
        long suspect = instrument.suspectPrice();
        if (follows(instrument, price, index, pricing.pace(instrument.id()))) {
            return price;
        }
        if (suspect == 0 || suspect > index != price > index) {
            return 0;
        }
        long confirmed = price > index ? Math.min(price, suspect) : Math.max(price, suspect);
        return follows(instrument, price, confirmed, confirmed - index) ? price : confirmed;
    }

    /** A steep fall must not wait for a second message at every step, or margins would always be a message late. */
    private boolean follows(Instrument instrument, long price, long from, long pace) {
        long step = step(instrument, from);
        long onward = Long.signum(price - from) == Long.signum(pace) ? Math.min(2 * Math.abs(pace), 4 * step) : 0;
        return Math.abs(price - from) <= Math.max(step, onward);
    }

    private long step(Instrument instrument, long from) {
        return Math.max(instrument.tickSize(), Arithmetic.bps(from, pricing.indexStepBps(instrument.id())));
    }

    private void setIndex(Instrument instrument, long index) {
        long elapsedMillis = venue.nowNanos() / 1_000_000 - instrument.indexTimeNanos() / 1_000_000;
        long move = index - instrument.indexPrice();
        pricing.setPace(instrument.id(), Math.abs(move) > step(instrument, instrument.indexPrice()) ? move : 0);
        instrument.setIndexPrice(index, venue.nowNanos());
        if (instrument.isPerpetual()) {
            marks.onNewIndex(instrument, elapsedMillis);
        } else {
            instrument.setReferencePrice(index);
        }
        feed.updated(instrument);
    }
}
