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
import meridian.core.state.StopQueues;
import meridian.core.state.Stops;
import meridian.core.state.Venue;
import meridian.core.wire.Feed;
import meridian.protocol.sbe.IndexPriceDecoder;
import meridian.protocol.sbe.InstrumentStatus;
import meridian.protocol.sbe.RejectReason;
import meridian.protocol.sbe.SessionKind;

/** Takes the outside world's prices, and follows them only as far as a quorum of a book's declared feeds has gone. */
public final class IndexPrices {
    /** Marks stand still beyond this debt, so that no run of bankruptcies can take an amount past 64 bits. */
    private static final long MOST_DEBT = 100_000_000_000_000_000L;
    /** Well beyond what a request waits in a failover. */
    private static final long OLDEST_PRICE_NANOS = 5_000_000_000L;
    /** Senders only estimate venue time, so prices that are in order may not look it. */
    private static final long DISORDER_NANOS = 1_000_000_000L;

    private final DistrustedBooks distrusted;
    private final Venue venue;
    private final Assets assets;
    private final Instruments instruments;
    private final Pricing pricing;
    private final FeedPrices feedPrices;
    private final StopQueues stopQueues;
    private final Stops stops;
    private final MarkPrices marks;
    private final Feed feed;

    IndexPrices(State state, MarkPrices marks, Feed feed) {
        this.distrusted = state.distrusted;
        this.venue = state.venue;
        this.assets = state.assets;
        this.instruments = state.instruments;
        this.pricing = state.pricing;
        this.feedPrices = state.feedPrices;
        this.stopQueues = state.stopQueues;
        this.stops = state.stops;
        this.marks = marks;
        this.feed = feed;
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
        return hear(instrument, sender, price, request.observedAt());
    }

    private RejectReason hear(Instrument instrument, Session sender, long price, long observedAt) {
        long nowNanos = venue.nowNanos();
        int id = pricing.check(instrument.id());
        int quorum = feedPrices.quorum(id);
        int place = feedPrices.placeOf(id, sender.id());
        boolean byHand = sender.kind() == SessionKind.Operator;
        // Nobody can check a lone feed, so it counts like the last of three.
        boolean isUnchecked = quorum == 1 && instrument.hasTooFewFeeds();
        if (byHand && quorum > 0 && instrument.hasQuorum(nowNanos) && !isUnchecked) {
            return RejectReason.QuorumAlive;
        }
        if (!byHand && place == FeedPrices.NO_PLACE) {
            return RejectReason.UndeclaredFeed;
        }
        long observedNanos = byHand && observedAt == 0 ? nowNanos : observedAt;
        if (observedNanos < nowNanos - OLDEST_PRICE_NANOS || observedNanos > nowNanos + OLDEST_PRICE_NANOS) {
            return RejectReason.StaleIndex;
        }
        observedNanos = Math.min(observedNanos, nowNanos);
        if (!byHand) {
            feedPrices.note(id, place, price, observedNanos, nowNanos);
        }
        if (byHand || (quorum == 1 && !isUnchecked)) {
            return judgeAlone(instrument, price, observedNanos);
        }
        if (instrument.hasQuorum(nowNanos) && !isUnchecked) {
            return vote(instrument, price, observedNanos);
        }
        if (follows(instrument, price, instrument.indexPrice())) {
            return null;
        }
        suspect(instrument, price, observedNanos); // It may be right, so no collateral may leave at the old price.
        return alert(instrument);
    }

    /** Every quorum has a sound feed, so the index goes only where a sound feed has gone, and is no newer than that feed's price. */
    private RejectReason vote(Instrument instrument, long price, long observedNanos) {
        int id = instrument.id();
        int fresh = feedPrices.fresh(id, venue.nowNanos());
        long lower = feedPrices.lowerBound(id, fresh);
        long upper = feedPrices.upperBound(id, fresh);
        long before = instrument.indexPrice();
        long index = middle(before, lower, upper);
        long step = step(instrument, index);

        int following = fresh & feedPrices.pricedBetween(id, index - step, index + step);
        boolean agreed = Integer.bitCount(following) >= feedPrices.quorum(id);
        long furtherBound = index - lower > upper - index ? lower : upper;
        suspect(instrument, agreed ? 0 : furtherBound, observedNanos);
        if (index == before && !(agreed && follows(instrument, price, index))) {
            return alert(instrument);
        }
        int supporting = fresh
                & feedPrices.pricedBetween(
                        id, index < before ? 0 : index - step, index > before ? Long.MAX_VALUE : index + step);
        setIndex(
                instrument, index, Math.max(instrument.indexObservedNanos(), feedPrices.observedNanos(id, supporting)));
        return null;
    }

    /** Nobody can check an operator or a lone feed, so each must at least confirm its own jumps. */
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
        feedPrices.forgetPrices(instrument.id());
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
        return Math.abs(price - from) <= step(instrument, from);
    }

    private long step(Instrument instrument, long from) {
        return Math.max(instrument.tickSize(), Arithmetic.bps(from, pricing.indexStepBps(instrument.id())));
    }

    private void setIndex(Instrument instrument, long index, long observedNanos) {
        instrument.setIndexPrice(index, observedNanos);
        pricing.noteObservation(instrument.id(), observedNanos);
        if (instrument.isPerpetual()) {
            marks.onNewIndex(instrument, pricing.noteIndexSet(instrument.id(), venue.nowNanos()));
            stops.followMark(instrument);
        } else {
            instrument.setReferencePrice(index);
        }
        feed.updated(instrument);
        stopQueues.lookAt(instrument);
        distrusted.onChange(instrument);
    }
}
