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
        boolean fromFeed = sender.kind() == SessionKind.PriceFeed;
        if (observedNanos > nowNanos + OLDEST_PRICE_NANOS) {
            onPriceFromTheFuture(instrument, sender, fromFeed);
            return RejectReason.StaleIndex;
        }
        if (observedNanos < nowNanos - OLDEST_PRICE_NANOS) {
            return RejectReason.StaleIndex;
        }
        observedNanos = Math.min(observedNanos, nowNanos);
        // Even if it is overtaken, or a quick feed could be rid of the opinions of slower ones.
        boolean spokeLast = fromFeed && noteWord(instrument.id(), sender.id(), price, observedNanos);
        if (observedNanos < pricing.newestObservationNanos(instrument.id()) - DISORDER_NANOS) {
            return RejectReason.StaleIndex;
        }
        return fromFeed
                ? weigh(instrument, sender.id(), spokeLast, price, observedNanos)
                : judgeAlone(instrument, price, observedNanos);
    }

    /** Returns whether the word before this one was the same feed's. */
    private boolean noteWord(int id, int sender, long price, long observedNanos) {
        long beforeNanos = pricing.lastWordNanos(id);
        long sinceNanos = beforeNanos - OLDEST_OPINION_NANOS;
        boolean allFellSilent = venue.nowNanos() - beforeNanos > Pricing.LONGEST_PAUSE_NANOS
                && (feedPrices.othersWord(id, sender, 0, sinceNanos) | feedPrices.othersWord(id, sender, 1, sinceNanos))
                        != 0;
        boolean spokeLast = feedPrices.note(id, sender, price, observedNanos);
        pricing.noteFeedsWord(id, spokeLast, venue.nowNanos());
        if (allFellSilent) {
            pricing.forgetSpeakingAlone(id);
        }
        return spokeLast;
    }

    /** The sender has counted time that the venue has not, so its earlier prices were older than they looked. */
    private void onPriceFromTheFuture(Instrument instrument, Session sender, boolean fromFeed) {
        int id = instrument.id();
        if (fromFeed) {
            feedPrices.discredit(id, sender.id());
        }
        if (!fromFeed || (opinion(id, sender.id(), 0) | opinion(id, sender.id(), 1)) == 0) {
            expire(instrument);
        }
    }

    private long opinion(int id, int sender, int rank) {
        return feedPrices.othersWord(id, sender, rank, venue.nowNanos() - OLDEST_OPINION_NANOS);
    }

    private RejectReason weigh(Instrument instrument, int sender, boolean spokeLast, long price, long observedNanos) {
        long later = opinion(instrument.id(), sender, 0);
        long earlier = opinion(instrument.id(), sender, 1);
        long index = instrument.indexPrice();
        if (later == 0 && earlier == 0) {
            return weighWithoutOpinion(instrument, sender, spokeLast, price, observedNanos);
        }
        if (follows(instrument, price, later) || follows(instrument, price, earlier)) {
            return decide(instrument, price, 0, observedNanos);
        }
        if (later == 0 || earlier == 0) {
            long opinion = later + earlier;
            long believed = asFarAsBoth(instrument, price, opinion);
            return decide(
                    instrument, believed, price != (believed == 0 ? index : believed) ? price : opinion, observedNanos);
        }
        if (follows(instrument, later, earlier)) {
            // Outvoted. Were it to become suspect, it could stop the liquidations that it would help.
            pricing.countSuspectPrice(instrument.id());
            return RejectReason.SuspectIndex;
        }
        // Whichever of the three is wrong, this lies between the other two.
        long middle = Math.max(Math.min(later, earlier), Math.min(Math.max(later, earlier), price));
        return decide(instrument, middle == index ? 0 : middle, middle, observedNanos);
    }

    /** After an outage or a failover, the first feed to get through is not yet the only one. */
    private RejectReason weighWithoutOpinion(
            Instrument instrument, int sender, boolean spokeLast, long price, long observedNanos) {
        long later = feedPrices.othersWord(instrument.id(), sender, 0, Long.MIN_VALUE);
        long earlier = feedPrices.othersWord(instrument.id(), sender, 1, Long.MIN_VALUE);
        if (later == 0 || pricing.aloneNanos(instrument.id()) > (earlier == 0 ? 1 : 2) * OLDEST_OPINION_NANOS) {
            return judgeAlone(instrument, price, observedNanos);
        }
        boolean jump = !follows(instrument, price, instrument.indexPrice());
        if (jump && !spokeLast && later == instrument.suspectPrice()) {
            // Slow feeds that take turns have no opinions, and never speak alone.
            return judgeAlone(instrument, price, observedNanos);
        }
        boolean nothingNew = !jump && (follows(instrument, price, later) || follows(instrument, price, earlier));
        return decide(instrument, nothingNew ? price : 0, nothingNew ? 0 : price, observedNanos);
    }

    private RejectReason judgeAlone(Instrument instrument, long price, long observedNanos) {
        pricing.noteObservation(instrument.id(), observedNanos);
        long believed = believeAlone(instrument, price);
        return decide(instrument, believed, price == believed ? 0 : price, observedNanos);
    }

    /** Either price may be 0, for none. */
    private RejectReason decide(Instrument instrument, long index, long suspect, long observedNanos) {
        if (suspect == 0) {
            // Or a quick feed that nobody bears out would make the prices of slower ones look overtaken.
            pricing.noteObservation(instrument.id(), observedNanos);
        }
        instrument.setSuspectPrice(suspect);
        pricing.setSuspectObservedNanos(instrument.id(), observedNanos);
        if (index == 0) {
            pricing.countSuspectPrice(instrument.id());
        } else {
            setIndex(instrument, index, observedNanos);
        }
        distrusted.onChange(instrument);
        return index == 0 ? RejectReason.SuspectIndex : null;
    }

    private void expire(Instrument instrument) {
        instrument.setIndexPrice(instrument.indexPrice(), 0);
        pricing.setSuspectObservedNanos(pricing.check(instrument.id()), 0);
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
        long confirmed = suspect == 0 ? 0 : asFarAsBoth(instrument, price, suspect);
        return confirmed != 0 && follows(instrument, price, confirmed) ? price : confirmed;
    }

    /** The nearer of two prices on one side of the index, and otherwise 0. */
    private static long asFarAsBoth(Instrument instrument, long one, long other) {
        long lower = Math.min(one, other);
        long higher = Math.max(one, other);
        return lower > instrument.indexPrice() ? lower : higher < instrument.indexPrice() ? higher : 0;
    }

    /** Nothing follows 0, which stands for no price. */
    private boolean follows(Instrument instrument, long price, long from) {
        long step = Math.max(instrument.tickSize(), Arithmetic.bps(from, pricing.indexStepBps(instrument.id())));
        return from != 0 && Math.abs(price - from) <= step;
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
