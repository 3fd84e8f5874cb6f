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

/** Takes the outside world's prices, and follows them only as far as two feeds have gone. A feed that is alone confirms its own jumps. */
public final class IndexPrices {
    /** Marks stand still beyond this debt, so that no run of bankruptcies can take an amount past 64 bits. */
    private static final long MOST_DEBT = 100_000_000_000_000_000L;
    /** Well beyond what a request waits in a failover. */
    private static final long OLDEST_PRICE_NANOS = 5_000_000_000L;
    /** Senders only estimate venue time, so prices that are in order may not look it. */
    private static final long DISORDER_NANOS = 1_000_000_000L;
    /** Venue time moves on by this much for an outage that it could not measure, so such a gap may stand for any. */
    private static final long UNMEASURED_OUTAGE_NANOS = 60_000_000_000L;

    private final DistrustedBooks distrusted;
    private final Venue venue;
    private final Assets assets;
    private final Instruments instruments;
    private final Pricing pricing;
    private final FeedPrices feedPrices;
    private final Opinions opinions;
    private final MarkPrices marks;
    private final Feed feed;

    IndexPrices(State state, MarkPrices marks, Feed feed) {
        this.distrusted = state.distrusted;
        this.venue = state.venue;
        this.assets = state.assets;
        this.instruments = state.instruments;
        this.pricing = state.pricing;
        this.feedPrices = state.feedPrices;
        this.opinions = new Opinions(feedPrices);
        this.marks = marks;
        this.feed = feed;
    }

    public void onTimePassed(long nanos) {
        if (nanos > FeedPrices.STANDSTILL_NANOS) {
            feedPrices.onStandstill();
        }
        if (nanos >= UNMEASURED_OUTAGE_NANOS) {
            onTimelineStarted();
        }
    }

    public void onTimelineStarted() {
        instruments.forEach(id -> expire(instruments.listed(id)));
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
        boolean fromFeed = sender.kind() == SessionKind.PriceFeed;
        if (observedNanos > nowNanos + OLDEST_PRICE_NANOS) {
            onPriceFromTheFuture(instrument, sender, fromFeed);
            return RejectReason.StaleIndex;
        }
        if (observedNanos < nowNanos - OLDEST_PRICE_NANOS) {
            return RejectReason.StaleIndex;
        }
        observedNanos = Math.min(observedNanos, nowNanos);
        if (fromFeed) {
            feedPrices.note(instrument.id(), sender.id(), price, observedNanos, nowNanos);
        }
        return !fromFeed || feedPrices.isAlone(instrument.id(), sender.id())
                ? judgeAlone(instrument, price, observedNanos)
                : weigh(instrument, price, observedNanos, opinions.gather(instrument, sender.id(), nowNanos));
    }

    /** The sender has counted time that the venue has not, so its earlier prices were older than they looked. */
    private void onPriceFromTheFuture(Instrument instrument, Session sender, boolean fromFeed) {
        feedPrices.discredit(instrument.id(), sender.id());
        if (!fromFeed
                || opinions.gather(instrument, sender.id(), venue.nowNanos()).count() == 0) {
            expire(instrument);
        }
    }

    /** Of any two feeds one is sound, so the index goes only where a sound feed has gone, and is no newer than that feed's word. */
    private RejectReason weigh(Instrument instrument, long price, long observedNanos, Opinions others) {
        long index = instrument.indexPrice();
        for (int other = 0; other < others.count(); other++) {
            index = middle(index, price, others.price(other));
        }
        int direction = Long.signum(index - instrument.indexPrice());
        int following = 0;
        long borneOutNanos = 0;
        for (int other = 0; other < others.count(); other++) {
            boolean follows = follows(instrument, others.price(other), index);
            following += follows ? 1 : 0;
            if (follows || Long.signum(others.price(other) - index) == direction) {
                borneOutNanos = Math.max(borneOutNanos, others.observedNanos(other));
            }
        }
        boolean priceFollows = follows(instrument, price, index);
        boolean set = direction != 0 || priceFollows && following > 0;
        if (priceFollows && others.count() == 0) {
            // Only an operator can say that the others are gone, so one must be called.
            return instrument.isPerpetual() && !instrument.hasLiveIndex(venue.nowNanos()) ? alert(instrument) : null;
        }
        if (!set && following == 2 && venue.nowNanos() - others.lastArrivedNanos() <= FeedPrices.PERIOD_NANOS) {
            // Outvoted. Were it to become suspect, it could stop the liquidations that it would help.
            return alert(instrument);
        }
        long suspect;
        if (set && following + (priceFollows ? 1 : 0) >= 2) {
            suspect = 0;
        } else if (others.count() == 2 && following < 2) {
            suspect = middle(price, others.price(0), others.price(1));
        } else {
            suspect = priceFollows ? others.price(0) : price;
        }
        suspect(instrument, suspect, observedNanos);
        if (!set) {
            return alert(instrument);
        }
        setIndex(instrument, index, Math.max(instrument.indexObservedNanos(), Math.min(observedNanos, borneOutNanos)));
        return null;
    }

    private RejectReason judgeAlone(Instrument instrument, long price, long observedNanos) {
        if (observedNanos < pricing.newestObservationNanos(instrument.id()) - DISORDER_NANOS) {
            return RejectReason.StaleIndex;
        }
        pricing.noteObservation(instrument.id(), observedNanos);
        long believed = believeAlone(instrument, price);
        suspect(instrument, price == believed ? 0 : price, observedNanos);
        if (believed == 0) {
            return alert(instrument);
        }
        setIndex(instrument, believed, observedNanos);
        return null;
    }

    /** @param price 0 for none */
    private void suspect(Instrument instrument, long price, long observedNanos) {
        instrument.setSuspectPrice(price);
        pricing.setSuspectObservedNanos(instrument.id(), observedNanos);
        distrusted.onChange(instrument);
    }

    private RejectReason alert(Instrument instrument) {
        pricing.countSuspectPrice(instrument.id());
        return RejectReason.SuspectIndex;
    }

    private void expire(Instrument instrument) {
        instrument.setIndexPrice(instrument.indexPrice(), 0);
        pricing.setSuspectObservedNanos(pricing.check(instrument.id()), 0);
        feedPrices.discreditAll(instrument.id());
        distrusted.onChange(instrument);
    }

    /** Returns the new index, or 0 if nothing bears this price out. */
    private long believeAlone(Instrument instrument, long price) {
        if (follows(instrument, price, instrument.indexPrice())) {
            return price;
        }
        long ageNanos = venue.nowNanos() - pricing.suspectObservedNanos(instrument.id());
        boolean tooOld = instrument.isPerpetual() && ageNanos > instrument.indexTimeoutMillis() * 1_000_000L;
        long suspect = tooOld ? 0 : instrument.suspectPrice();
        long confirmed = middle(instrument.indexPrice(), price, suspect);
        if (suspect == 0 || confirmed == instrument.indexPrice()) {
            return 0;
        }
        return follows(instrument, price, confirmed) ? price : confirmed;
    }

    /** For the index and two prices, it is as far as both have gone. */
    private static long middle(long one, long another, long third) {
        return Math.max(Math.min(one, another), Math.min(Math.max(one, another), third));
    }

    private boolean follows(Instrument instrument, long price, long from) {
        long step = Math.max(instrument.tickSize(), Arithmetic.bps(from, pricing.indexStepBps(instrument.id())));
        return Math.abs(price - from) <= step;
    }

    private void setIndex(Instrument instrument, long index, long observedNanos) {
        instrument.setIndexPrice(index, observedNanos);
        pricing.noteObservation(instrument.id(), observedNanos);
        if (instrument.isPerpetual()) {
            marks.onNewIndex(instrument, pricing.noteIndexSet(instrument.id(), venue.nowNanos()));
        } else {
            instrument.setReferencePrice(index);
        }
        feed.updated(instrument);
        distrusted.onChange(instrument);
    }
}
