package meridian.reference.model;

import static meridian.reference.model.Numbers.MILLION;
import static meridian.reference.model.Numbers.big;
import static meridian.reference.model.Numbers.clamp;
import static meridian.reference.model.Rejection.require;

import java.math.BigInteger;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.Stream;
import meridian.protocol.sbe.CancelReason;
import meridian.protocol.sbe.IndexPriceDecoder;
import meridian.protocol.sbe.InstrumentStatus;
import meridian.protocol.sbe.RejectReason;
import meridian.protocol.sbe.SessionKind;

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
    /** For each instrument, the last price of each feed, the latest first. */
    private final Map<Instrument, List<Price>> lastPrices = new HashMap<>();

    private final Map<Instrument, Long> spokenAloneNanos = new HashMap<>();
    private final Map<Instrument, Long> lastWordNanos = new HashMap<>();

    private record Price(Session sender, long value, long observedNanos) {}

    Prices(Venue venue, Outputs outputs, Cancelling cancelling) {
        this.venue = venue;
        this.outputs = outputs;
        this.cancelling = cancelling;
    }

    void onGapBetweenRecords(long nanos) {
        if (nanos >= 60 * Numbers.SECOND) {
            venue.instruments.forEach((id, instrument) -> endLife(instrument, Case.INDEX_ENDED_BY_OUTAGE));
        }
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
        Price price = new Price(sender, request.price(), Math.min(observedAt, venue.nowNanos));
        Price wordBefore = lastPrices.getOrDefault(instrument, List.of()).stream()
                .findFirst()
                .orElse(null);
        if (sender.kind == SessionKind.PriceFeed) {
            keepLastWord(instrument, price);
        }
        venue.check(
                instrument.newestObservationNanos - observedAt <= Numbers.SECOND,
                RejectReason.StaleIndex,
                Case.PRICE_OVERTAKEN);
        List<Price> words = othersWords(instrument, sender);
        List<Long> opinions = opinions(words);
        venue.countIf(opinions.isEmpty() && !words.isEmpty(), Case.SECOND_OPINION_TOO_OLD);
        boolean borneOut = opinions.stream().anyMatch(opinion -> follows(instrument, price.value, opinion));
        venue.check(
                borneOut || opinions.size() < 2 || !follows(instrument, opinions.get(0), opinions.get(1)),
                RejectReason.SuspectIndex,
                Case.FEED_OUTVOTED);
        long newest = Math.max(instrument.newestObservationNanos, price.observedNanos);
        long suspectObservedNanos = instrument.suspectObservedNanos;
        instrument.suspectObservedNanos = price.observedNanos;
        if (opinions.isEmpty()
                && !words.isEmpty()
                && spokenAloneNanos.get(instrument) <= words.size() * 3 * Numbers.SECOND
                && (follows(instrument, price.value, instrument.index)
                        || wordBefore.sender == sender
                        || wordBefore.value != instrument.suspect)) {
            waitForOthers(words, instrument, price.value);
        } else if (opinions.isEmpty()) {
            instrument.newestObservationNanos = newest;
            moveIndex(instrument, price.value, suspectObservedNanos);
        } else if (borneOut) {
            venue.count(follows(instrument, price.value, opinions.get(0)) ? Case.FEEDS_AGREE : Case.THIRD_FEED_AGREES);
            instrument.index = price.value;
            instrument.suspect = 0;
        } else if (opinions.size() == 2) {
            instrument.suspect = Stream.of(price.value, opinions.get(0), opinions.get(1))
                    .sorted()
                    .toList()
                    .get(1);
            require(instrument.suspect != instrument.index, RejectReason.SuspectIndex);
            venue.count(Case.MIDDLE_OF_THREE_FEEDS);
            instrument.index = instrument.suspect;
        } else {
            moveIndexAgainst(opinions.get(0), instrument, price.value);
        }
        if (instrument.suspect == 0) {
            instrument.newestObservationNanos = newest;
        }
        instrument.reference = instrument.index;
        if (instrument.perpetual) {
            accrue(instrument, instrument.status == InstrumentStatus.Open ? sample(instrument) : 0);
        }
        instrument.indexObservedNanos = price.observedNanos;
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
            lastPrices
                    .getOrDefault(instrument, new ArrayList<>())
                    .replaceAll(word -> word.sender == sender ? new Price(sender, word.value, 0) : word);
            if (opinions(othersWords(instrument, sender)).isEmpty()) {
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
    }

    private void keepLastWord(Instrument instrument, Price price) {
        List<Price> last = lastPrices.computeIfAbsent(instrument, none -> new ArrayList<>());
        if (!last.isEmpty()) {
            if (last.get(0).sender != price.sender) {
                spokenAloneNanos.put(instrument, 0L);
            }
            long since = venue.nowNanos - lastWordNanos.get(instrument);
            spokenAloneNanos.merge(instrument, Math.min(Numbers.SECOND, since), Long::sum);
            if (since > Numbers.SECOND
                    && othersWords(instrument, price.sender).stream()
                            .anyMatch(
                                    word -> lastWordNanos.get(instrument) - word.observedNanos <= 3 * Numbers.SECOND)) {
                spokenAloneNanos.put(instrument, 0L);
            }
        }
        lastWordNanos.put(instrument, venue.nowNanos);
        last.removeIf(earlier -> earlier.sender == price.sender);
        last.add(0, price);
    }

    /** The later first. An operator's price is checked against none. */
    private List<Price> othersWords(Instrument instrument, Session sender) {
        return lastPrices.getOrDefault(instrument, List.of()).stream()
                .filter(word -> sender.kind == SessionKind.PriceFeed && word.sender != sender)
                .limit(2)
                .toList();
    }

    private List<Long> opinions(List<Price> words) {
        return words.stream()
                .filter(word -> venue.nowNanos - word.observedNanos <= 3 * Numbers.SECOND)
                .map(Price::value)
                .toList();
    }

    private void waitForOthers(List<Price> words, Instrument instrument, long price) {
        if (follows(instrument, price, instrument.index)
                && words.stream().anyMatch(word -> follows(instrument, price, word.value))) {
            instrument.index = price;
            instrument.suspect = 0;
        } else {
            venue.count(Case.FEED_WAITS_FOR_OTHERS);
            instrument.suspect = price;
            throw new Rejection(RejectReason.SuspectIndex, 0);
        }
    }

    private void moveIndexAgainst(long opinion, Instrument instrument, long price) {
        long index = instrument.index;
        if (price > index && opinion > index || price < index && opinion < index) {
            venue.count(Case.FEEDS_AGREE_IN_PART);
            boolean priceIsNearer = Math.abs(price - index) < Math.abs(opinion - index);
            instrument.index = priceIsNearer ? price : opinion;
            instrument.suspect = priceIsNearer ? opinion : price;
        } else {
            venue.count(Case.FEEDS_DISAGREE);
            instrument.suspect = price == index ? opinion : price;
            throw new Rejection(RejectReason.SuspectIndex, 0);
        }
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
