package meridian.reference.model;

import static meridian.reference.model.Numbers.MILLION;
import static meridian.reference.model.Numbers.big;
import static meridian.reference.model.Numbers.clamp;
import static meridian.reference.model.Rejection.require;

import java.math.BigInteger;
import java.util.List;
import meridian.protocol.sbe.CancelReason;
import meridian.protocol.sbe.IndexPriceDecoder;
import meridian.protocol.sbe.InstrumentStatus;
import meridian.protocol.sbe.RejectReason;
import meridian.protocol.sbe.SessionKind;
import meridian.reference.model.Feeds.Price;

/** Section 7's prices: the index, the mark and funding. */
final class Prices {
    private static final long LOWEST_FUND = -100_000_000_000_000_000L;
    private static final int MAX_VISITED = 500;
    private static final long MAX_SAMPLE_PPM = 5_000;
    private static final long INTEREST_PPM = 100;
    private static final long EIGHT_HOURS_MILLIS = 28_800_000;

    private final Venue venue;
    private final Outputs outputs;
    private final Cancelling cancelling;

    Prices(Venue venue, Outputs outputs, Cancelling cancelling) {
        this.venue = venue;
        this.outputs = outputs;
        this.cancelling = cancelling;
    }

    void onTimelineStarted() {
        venue.instruments.forEach((id, instrument) -> endLife(instrument));
    }

    void indexPrice(Session sender, IndexPriceDecoder request) {
        Instrument instrument = venue.instrument(request.instrumentId());
        require(instrument.status != InstrumentStatus.Delisted, RejectReason.InstrumentNotOpen);
        require(Numbers.between(request.price(), instrument.tick, instrument.maxPrice), RejectReason.InvalidPrice);
        venue.check(
                !instrument.perpetual || venue.insuranceFund + venue.negativeBalances >= LOWEST_FUND,
                RejectReason.VenueShortfall,
                venue.insuranceFund < LOWEST_FUND ? Case.INDEX_REFUSED_FOR_FUND : Case.INDEX_REFUSED_FOR_BALANCES);

        Feeds feeds = instrument.feeds;
        boolean operator = sender.kind == SessionKind.Operator;
        boolean unbelieved = instrument.hasTooFewFeeds && feeds.sessionIds.size() == 1;
        require(
                !operator || unbelieved || feeds.sessionIds.isEmpty() || !feeds.haveQuorum(venue.nowNanos),
                RejectReason.QuorumAlive);
        require(operator || feeds.sessionIds.contains(sender.id), RejectReason.UndeclaredFeed);
        long observedAt = checkedTime(sender, request.observedAt());
        Price price = new Price(request.price(), Math.min(observedAt, venue.nowNanos), venue.nowNanos);
        if (!operator) {
            feeds.lastPrices.put(sender.id, price);
        }
        venue.countIf(operator && !feeds.sessionIds.isEmpty(), Case.PRICE_BY_HAND_WITHOUT_QUORUM);
        venue.countIf(unbelieved && !operator, Case.LONE_FEED_NOT_BELIEVED);
        if (operator || (feeds.sessionIds.size() == 1 && !unbelieved)) {
            judgeByItself(instrument, price);
        } else if (!unbelieved && feeds.haveQuorum(venue.nowNanos)) {
            vote(instrument, price);
        } else {
            hearWithoutQuorum(instrument, price);
            outputs.done(sender);
            return;
        }
        instrument.newestObservationNanos = Math.max(instrument.newestObservationNanos, instrument.indexObservedNanos);
        long markBefore = instrument.mark();
        long fundingIndexBefore = instrument.fundingIndex;
        instrument.reference = instrument.index;
        venue.forgetTrust();
        instrument.waiting.followMark();
        venue.lookAtSources(instrument);
        if (instrument.perpetual) {
            accrue(instrument, instrument.status == InstrumentStatus.Open ? sample(instrument) : 0);
        }
        if (instrument.mark() != markBefore || instrument.fundingIndex != fundingIndexBefore) {
            venue.priceLog.add(instrument);
        }
        instrument.indexSetNanos = venue.nowNanos;
        instrument.indexSetIn = venue.sequence;
        outputs.instrumentUpdate(instrument);
        outputs.done(sender);
    }

    private long checkedTime(Session sender, long given) {
        boolean standsForNow = given == 0 && sender.kind == SessionKind.Operator;
        venue.countIf(standsForNow, Case.PRICE_VOUCHED_FOR);
        long time = standsForNow ? venue.nowNanos : given;
        venue.check(time >= venue.nowNanos - 5 * Numbers.SECOND, RejectReason.StaleIndex, Case.PRICE_TOO_OLD);
        venue.check(time <= venue.nowNanos + 5 * Numbers.SECOND, RejectReason.StaleIndex, Case.PRICE_FROM_THE_FUTURE);
        return time;
    }

    private void endLife(Instrument instrument) {
        venue.countIf(instrument.indexIsLive(venue.nowNanos), Case.INDEX_ENDED_BY_TIMELINE);
        instrument.indexObservedNanos = 0;
        instrument.suspectObservedNanos = 0;
        instrument.feeds.lastPrices.clear();
    }

    private void hearWithoutQuorum(Instrument instrument, Price price) {
        boolean follows = follows(instrument, price.value(), instrument.index);
        if (!follows) {
            instrument.suspect = price.value();
            instrument.suspectObservedNanos = price.observedNanos();
        }
        venue.check(follows, RejectReason.SuspectIndex, Case.SUSPECT_WITHOUT_QUORUM);
        venue.count(Case.FEED_WAITS_FOR_OTHERS);
    }

    /** Throws unless the index is set. */
    private void vote(Instrument instrument, Price price) {
        List<Price> fresh = instrument.feeds.fresh(venue.nowNanos);
        int quorum = instrument.feeds.quorum;
        List<Long> ascending = fresh.stream().map(Price::value).sorted().toList();
        long lower = ascending.get(ascending.size() - quorum);
        long upper = ascending.get(quorum - 1);
        boolean rises = instrument.index < lower;
        boolean falls = instrument.index > upper;
        long index = rises ? lower : falls ? upper : instrument.index;

        boolean agreed = ascending.stream()
                        .filter(value -> follows(instrument, value, index))
                        .count()
                >= quorum;
        instrument.suspect = agreed ? 0 : upper - index >= index - lower ? upper : lower;
        instrument.suspectObservedNanos = price.observedNanos();
        venue.check(
                rises || falls || (agreed && follows(instrument, price.value(), index)),
                RejectReason.SuspectIndex,
                agreed ? Case.FEED_OUTVOTED : Case.FEEDS_DISAGREE);
        venue.count(agreed ? Case.FEEDS_AGREE : Case.FEEDS_AGREE_IN_PART);

        List<Long> observations = fresh.stream()
                .filter(each -> follows(instrument, each.value(), index)
                        || (rises && each.value() > index)
                        || (falls && each.value() < index))
                .map(Price::observedNanos)
                .sorted()
                .toList();
        instrument.index = index;
        instrument.indexObservedNanos =
                Math.max(instrument.indexObservedNanos, observations.get(observations.size() - quorum));
    }

    private void judgeByItself(Instrument instrument, Price price) {
        venue.check(
                instrument.newestObservationNanos - price.observedNanos() <= Numbers.SECOND,
                RejectReason.StaleIndex,
                Case.PRICE_OVERTAKEN);
        instrument.newestObservationNanos = Math.max(instrument.newestObservationNanos, price.observedNanos());
        long suspectObservedNanos = instrument.suspectObservedNanos;
        instrument.suspectObservedNanos = price.observedNanos();
        moveIndex(instrument, price.value(), suspectObservedNanos);
        instrument.indexObservedNanos = price.observedNanos();
    }

    private void moveIndex(Instrument instrument, long price, long suspectObservedNanos) {
        long index = instrument.index;
        boolean tooOld =
                instrument.perpetual && venue.nowNanos - suspectObservedNanos > instrument.indexTimeoutMillis * MILLION;
        venue.countIf(tooOld && instrument.suspect != 0, Case.SUSPECT_TOO_OLD);
        long suspect = tooOld ? 0 : instrument.suspect;
        if (follows(instrument, price, index)) {
            instrument.index = price;
            instrument.suspect = 0;
        } else if (suspect != 0 && (suspect > index && price > index || suspect < index && price < index)) {
            long nearer = price > index ? Math.min(price, suspect) : Math.max(price, suspect);
            boolean whole = follows(instrument, price, nearer);
            instrument.index = whole ? price : nearer;
            instrument.suspect = whole ? 0 : price;
            venue.count(whole ? Case.JUMP_CONFIRMED : Case.JUMP_PARTLY_CONFIRMED);
        } else {
            instrument.suspect = price;
            throw new Rejection(RejectReason.SuspectIndex, 0);
        }
    }

    private static boolean follows(Instrument instrument, long price, long other) {
        return Math.abs(price - other) <= Math.max(instrument.tick, Numbers.bps(other, instrument.indexStepBps));
    }

    private long sample(Instrument instrument) {
        long index = instrument.index;
        Order bestBid = instrument.bids.best();
        boolean bids = bestBid != null && bestBid.price > index;
        List<Order> beyondIndex = bids
                ? instrument.bids.first(MAX_VISITED, bid -> bid.price > index)
                : instrument.asks.first(MAX_VISITED, ask -> ask.price < index);
        long sum = 0;
        for (Order order : beyondIndex) {
            CancelReason voidReason = order.voidReason(venue);
            if (voidReason != null) {
                venue.count(voidReason == CancelReason.MarkMoved ? Case.LAPSED_AT_INDEX : Case.VOID_AT_INDEX);
                cancelling.cancel(order, voidReason);
                continue;
            }
            if (order.joinedIn >= instrument.indexSetIn) {
                venue.count(
                        order.record() < instrument.indexSetIn
                                ? Case.PREMIUM_SKIPS_REQUEUED_ORDER
                                : Case.PREMIUM_SKIPS_NEW_ORDER);
                continue;
            }
            sum += instrument.down(order.price, order.shown);
            long forOpenInterest = instrument.down(index, instrument.openInterest) / 20;
            venue.countIf(
                    sum >= instrument.impactNotional && sum < forOpenInterest,
                    Case.PREMIUM_NEEDS_MORE_FOR_OPEN_INTEREST);
            if (sum >= instrument.impactNotional && sum >= forOpenInterest) {
                venue.count(Case.PREMIUM_SAMPLED);
                long limit = Math.min(MAX_SAMPLE_PPM, 10 * instrument.maintenanceMarginBps);
                return clamp((order.price - index) * MILLION / index, -limit, limit);
            }
        }
        venue.countIf(beyondIndex.size() == MAX_VISITED, Case.PREMIUM_VISIT_AT_LIMIT);
        return 0;
    }

    private void accrue(Instrument instrument, long sample) {
        long elapsedMillis = Numbers.least(
                venue.nowNanos / MILLION - instrument.indexSetNanos / MILLION,
                instrument.indexTimeoutMillis,
                instrument.fundingIntervalSeconds * 1_000);
        instrument.accrued += (sample + INTEREST_PPM) * elapsedMillis;

        long intervalNanos = instrument.fundingIntervalSeconds * Numbers.SECOND;
        if (venue.nowNanos / intervalNanos > instrument.lastFundingNanos / intervalNanos) {
            BigInteger due =
                    big(instrument.index).multiply(big(instrument.accrued)).add(big(instrument.fundingRemainder));
            long limit = instrument.maxPrice * MILLION;
            instrument.fundingIndex =
                    clamp(instrument.fundingIndex + Numbers.floor(due, EIGHT_HOURS_MILLIS), -limit, limit);
            venue.countIf(Math.abs(instrument.fundingIndex) == limit, Case.FUNDING_INDEX_CLAMPED);
            instrument.fundingRemainder = due.mod(big(EIGHT_HOURS_MILLIS)).longValueExact();
            instrument.accrued = 0;
            instrument.lastFundingNanos = venue.nowNanos;
        }
    }
}
