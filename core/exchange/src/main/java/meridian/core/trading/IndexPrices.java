package meridian.core.trading;

import meridian.core.state.Arithmetic;
import meridian.core.state.Assets;
import meridian.core.state.DistrustedBooks;
import meridian.core.state.FeedPrices;
import meridian.core.state.Instrument;
import meridian.core.state.Instruments;
import meridian.core.state.Pricing;
import meridian.core.state.Session;
import meridian.core.state.State;
import meridian.core.state.Venue;
import meridian.core.wire.Feed;
import meridian.protocol.sbe.IndexPriceDecoder;
import meridian.protocol.sbe.InstrumentStatus;
import meridian.protocol.sbe.RejectReason;
import meridian.protocol.sbe.SessionKind;

/** Takes the outside world's prices, but believes a jump only once a second message has confirmed it: another feed's, if one is running. */
public final class IndexPrices {
    /** Marks stand still beyond this debt, so that no run of bankruptcies can take an amount past 64 bits. */
    private static final long MOST_DEBT = 100_000_000_000_000_000L;
    /** Well beyond what a request waits in a failover. */
    private static final long OLDEST_PRICE_NANOS = 5_000_000_000L;
    /** Senders only estimate venue time, so prices that are in order may not look it. */
    private static final long DISORDER_NANOS = 1_000_000_000L;
    /** A feed that has stopped holds the other back for this long. In a fall of 1% a second that is little more than a step. */
    private static final long OLDEST_OPINION_NANOS = 3_000_000_000L;
    /** Venue time moves on by this much for an outage that it could not measure, so such a gap may stand for any. */
    private static final long UNMEASURED_OUTAGE_NANOS = 60_000_000_000L;

    private final DistrustedBooks distrusted;
    private final Venue venue;
    private final Assets assets;
    private final Instruments instruments;
    private final Pricing pricing;
    private final FeedPrices feedPrices;
    private final MarkPrices marks;
    private final Feed feed;

    IndexPrices(State state, MarkPrices marks, Feed feed) {
        this.distrusted = state.distrusted;
        this.venue = state.venue;
        this.assets = state.assets;
        this.instruments = state.instruments;
        this.pricing = state.pricing;
        this.feedPrices = state.feedPrices;
        this.marks = marks;
        this.feed = feed;
    }

    public void onTimePassed(long nanos) {
        if (nanos >= UNMEASURED_OUTAGE_NANOS) {
            instruments.forEach(id -> expire(instruments.listed(id)));
        }
    }

    public RejectReason onIndexPrice(IndexPriceDecoder request, Session sender) {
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
        long nowNanos = venue.nowNanos();
        boolean vouched = request.observedAt() == 0 && sender.kind() == SessionKind.Operator;
        long observedNanos = vouched ? nowNanos : request.observedAt();
        pricing.check(instrument.id());
        if (observedNanos > nowNanos + OLDEST_PRICE_NANOS) {
            // The sender has counted time that the venue has not, so its earlier prices were older than they looked.
            expire(instrument);
            return RejectReason.StaleIndex;
        }
        if (!isFresh(instrument, observedNanos, nowNanos)) {
            return RejectReason.StaleIndex;
        }
        return weigh(instrument, sender, price, Math.min(observedNanos, nowNanos));
    }

    private RejectReason weigh(Instrument instrument, Session sender, long price, long observedNanos) {
        int id = instrument.id();
        pricing.noteObservation(id, observedNanos);
        long opinion = 0;
        if (sender.kind() == SessionKind.PriceFeed) {
            feedPrices.note(id, sender.id(), price, observedNanos);
            long later = feedPrices.opinion(id, 1, venue.nowNanos() - OLDEST_OPINION_NANOS);
            long earlier = feedPrices.opinion(id, 2, venue.nowNanos() - OLDEST_OPINION_NANOS);
            opinion = later == 0 || earlier != 0 && follows(instrument, price, earlier) ? earlier : later;
            if (later != 0
                    && earlier != 0
                    && !follows(instrument, price, opinion)
                    && follows(instrument, later, earlier)) {
                // Outvoted. Were it to become suspect, it could stop the liquidations that it would help.
                pricing.countSuspectPrice(id);
                return RejectReason.SuspectIndex;
            }
        }
        long believed = opinion == 0 ? believeAlone(instrument, price) : believeWith(opinion, instrument, price);
        long index = believed == 0 ? instrument.indexPrice() : believed;
        boolean disputed = opinion != 0 && !follows(instrument, price, opinion);
        instrument.setSuspectPrice(price != index ? price : disputed ? opinion : 0);
        pricing.setSuspectObservedNanos(id, observedNanos);
        if (believed == 0) {
            pricing.countSuspectPrice(id);
        } else {
            setIndex(instrument, believed, observedNanos);
        }
        distrusted.onChange(instrument);
        return believed == 0 ? RejectReason.SuspectIndex : null;
    }

    private void expire(Instrument instrument) {
        instrument.setIndexPrice(instrument.indexPrice(), 0);
        pricing.setSuspectObservedNanos(pricing.check(instrument.id()), 0);
        distrusted.onChange(instrument);
    }

    private boolean isFresh(Instrument instrument, long observedNanos, long nowNanos) {
        return observedNanos >= nowNanos - OLDEST_PRICE_NANOS
                && observedNanos >= pricing.newestObservationNanos(instrument.id()) - DISORDER_NANOS;
    }

    /** Returns the new index, or 0 if nothing bears this price out. */
    private long believeAlone(Instrument instrument, long price) {
        if (follows(instrument, price, instrument.indexPrice())) {
            return price;
        }
        long ageNanos = venue.nowNanos() - pricing.suspectObservedNanos(instrument.id());
        boolean tooOld = instrument.isPerpetual() && ageNanos > instrument.indexTimeoutMillis() * 1_000_000L;
        long suspect = tooOld ? 0 : instrument.suspectPrice();
        long confirmed = suspect == 0 ? 0 : asFarAsBoth(instrument, price, suspect);
        return confirmed != 0 && follows(instrument, price, confirmed) ? price : confirmed;
    }

    private long believeWith(long opinion, Instrument instrument, long price) {
        return follows(instrument, price, opinion) ? price : asFarAsBoth(instrument, price, opinion);
    }

    /** The nearer of two prices on one side of the index, and otherwise 0. */
    private static long asFarAsBoth(Instrument instrument, long one, long other) {
        long lower = Math.min(one, other);
        long higher = Math.max(one, other);
        return lower > instrument.indexPrice() ? lower : higher < instrument.indexPrice() ? higher : 0;
    }

    private boolean follows(Instrument instrument, long price, long from) {
        long step = Math.max(instrument.tickSize(), Arithmetic.bps(from, pricing.indexStepBps(instrument.id())));
        return Math.abs(price - from) <= step;
    }

    private void setIndex(Instrument instrument, long index, long observedNanos) {
        instrument.setIndexPrice(index, observedNanos);
        if (instrument.isPerpetual()) {
            marks.onNewIndex(instrument, pricing.noteIndexSet(instrument.id(), venue.nowNanos()));
        } else {
            instrument.setReferencePrice(index);
        }
        feed.updated(instrument);
    }
}
