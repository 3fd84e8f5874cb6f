package meridian.reference.model;

import static meridian.reference.model.Numbers.MILLION;
import static meridian.reference.model.Numbers.big;
import static meridian.reference.model.Numbers.clamp;
import static meridian.reference.model.Rejection.require;

import java.math.BigInteger;
import java.util.HashMap;
import java.util.List;
import java.util.LongSummaryStatistics;
import java.util.Map;
import java.util.stream.Stream;
import meridian.protocol.sbe.CancelReason;
import meridian.protocol.sbe.IndexPriceDecoder;
import meridian.protocol.sbe.InstrumentStatus;
import meridian.protocol.sbe.RejectReason;
import meridian.protocol.sbe.SessionKind;
import meridian.reference.model.LastWords.Word;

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
    private final Map<Instrument, LastWords> lastWords = new HashMap<>();

    Prices(Venue venue, Outputs outputs, Cancelling cancelling) {
        this.venue = venue;
        this.outputs = outputs;
        this.cancelling = cancelling;
    }

    void onGapBetweenRecords(long nanos) {
        if (nanos > Numbers.SECOND) {
            lastWords.values().forEach(LastWords::onSequenceStoodStill);
        }
        if (nanos >= 60 * Numbers.SECOND) {
            onTimelineStarted();
        }
    }

    void onTimelineStarted() {
        venue.instruments.forEach((id, instrument) -> endLife(instrument, Case.INDEX_ENDED_BY_OUTAGE));
    }

    void onDisabled(Session session) {
        lastWords.values().forEach(words -> words.forget(session));
    }

    void indexPrice(Session sender, IndexPriceDecoder request) {
        Instrument instrument = venue.instrument(request.instrumentId());
        require(instrument.status != InstrumentStatus.Delisted, RejectReason.InstrumentNotOpen);
        require(Numbers.between(request.price(), instrument.tick, instrument.maxPrice), RejectReason.InvalidPrice);
        venue.check(
                !instrument.perpetual || venue.insuranceFund + venue.negativeBalances >= LOWEST_FUND,
                RejectReason.VenueShortfall,
                venue.insuranceFund < LOWEST_FUND ? Case.INDEX_REFUSED_FOR_FUND : Case.INDEX_REFUSED_FOR_BALANCES);

        long observedAt = checkedTime(sender, request.observedAt(), instrument);
        Word price = new Word(sender, request.price(), Math.min(observedAt, venue.nowNanos), venue.nowNanos);
        LastWords words = wordsOn(instrument);
        if (sender.kind == SessionKind.PriceFeed) {
            words.add(price);
        }
        if (sender.kind == SessionKind.Operator || words.isAlone(sender) && !isOneOfThree(sender, words)) {
            judgeByItself(instrument, price);
        } else if (!weigh(instrument, price, words.opinions(sender, instrument))) {
            outputs.done(sender);
            return;
        }
        instrument.newestObservationNanos = Math.max(instrument.newestObservationNanos, instrument.indexObservedNanos);
        instrument.reference = instrument.index;
        if (instrument.perpetual) {
            accrue(instrument, instrument.status == InstrumentStatus.Open ? sample(instrument) : 0);
        }
        instrument.indexSetNanos = venue.nowNanos;
        instrument.indexSetIn = venue.sequence;
        outputs.instrumentUpdate(instrument);
        outputs.done(sender);
    }

    private long checkedTime(Session sender, long given, Instrument instrument) {
        boolean standsForNow = given == 0 && sender.kind == SessionKind.Operator;
        venue.countIf(standsForNow, Case.PRICE_VOUCHED_FOR);
        long time = standsForNow ? venue.nowNanos : given;
        venue.check(time >= venue.nowNanos - 5 * Numbers.SECOND, RejectReason.StaleIndex, Case.PRICE_TOO_OLD);
        if (time > venue.nowNanos + 5 * Numbers.SECOND) {
            wordsOn(instrument).discredit(word -> word.sender() == sender);
            if (sender.kind == SessionKind.Operator
                    || wordsOn(instrument).opinions(sender, instrument).isEmpty()) {
                endLife(instrument, Case.PRICE_FROM_THE_FUTURE);
            }
            throw new Rejection(RejectReason.StaleIndex, 0);
        }
        return time;
    }

    private void endLife(Instrument instrument, Case cause) {
        venue.countIf(instrument.indexIsLive(venue.nowNanos), cause);
        instrument.indexObservedNanos = 0;
        instrument.suspectObservedNanos = 0;
        wordsOn(instrument).discredit(word -> true);
    }

    private boolean isOneOfThree(Session feed, LastWords here) {
        boolean anywhere = lastWords.values().stream().anyMatch(words -> words.hasTwoBesides(feed));
        venue.countIf(anywhere && !here.hasTwoBesides(feed), Case.ONE_OF_THREE_ELSEWHERE);
        return anywhere;
    }

    private LastWords wordsOn(Instrument instrument) {
        return lastWords.computeIfAbsent(instrument, none -> new LastWords(venue));
    }

    /** Returns whether the index is set. */
    private boolean weigh(Instrument instrument, Word price, List<Word> opinions) {
        long before = instrument.index;
        LongSummaryStatistics range = opinions.stream().mapToLong(Word::value).summaryStatistics();
        long index = price.value() > before
                ? Math.max(before, Math.min(price.value(), range.getMax()))
                : Math.min(before, Math.max(price.value(), range.getMin()));
        boolean priceFollows = follows(instrument, price.value(), index);
        List<Word> following = opinions.stream()
                .filter(opinion -> follows(instrument, opinion.value(), index))
                .toList();
        boolean set = index != before || priceFollows && !following.isEmpty();

        if (priceFollows && opinions.isEmpty()) {
            venue.check(
                    !instrument.perpetual || instrument.indexIsLive(venue.nowNanos),
                    RejectReason.SuspectIndex,
                    Case.LAST_FEED_ON_STALE_INDEX);
            venue.count(Case.FEED_WAITS_FOR_OTHERS);
            return false;
        }
        venue.check(
                set
                        || following.size() < 2
                        || following.stream()
                                .allMatch(word -> venue.nowNanos - word.arrivedNanos() > 3 * Numbers.SECOND),
                RejectReason.SuspectIndex,
                Case.FEED_OUTVOTED);
        if (set && following.size() + (priceFollows ? 1 : 0) >= 2) {
            venue.count(opinions.size() == 1 ? Case.FEEDS_AGREE : Case.THIRD_FEED_AGREES);
            instrument.suspect = 0;
        } else if (opinions.size() == 2 && following.size() < 2) {
            venue.count(Case.MIDDLE_OF_THREE_FEEDS);
            instrument.suspect = Stream.of(price, opinions.get(0), opinions.get(1))
                    .map(Word::value)
                    .sorted()
                    .toList()
                    .get(1);
        } else {
            venue.count(set ? Case.FEEDS_AGREE_IN_PART : Case.FEEDS_DISAGREE);
            instrument.suspect = priceFollows ? opinions.get(0).value() : price.value();
        }
        instrument.suspectObservedNanos = price.observedNanos();
        require(set, RejectReason.SuspectIndex);

        long borneOutNanos = opinions.stream()
                .filter(opinion -> following.contains(opinion)
                        || index > before && opinion.value() > index
                        || index < before && opinion.value() < index)
                .mapToLong(Word::observedNanos)
                .max()
                .orElseThrow();
        instrument.index = index;
        instrument.indexObservedNanos =
                Math.max(instrument.indexObservedNanos, Math.min(price.observedNanos(), borneOutNanos));
        return true;
    }

    private void judgeByItself(Instrument instrument, Word price) {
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
            if (order.hasLapsed()) {
                venue.count(Case.LAPSED_AT_INDEX);
                cancelling.cancel(order, CancelReason.MarkMoved);
                continue;
            }
            if (order.joinedIn > instrument.indexSetIn) {
                venue.count(
                        order.id < instrument.indexSetIn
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
