package meridian.reference.model;

import static meridian.reference.model.Rejection.require;

import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import meridian.protocol.sbe.Flag;
import meridian.protocol.sbe.RejectReason;
import meridian.protocol.sbe.SessionKind;

/** Section 7's feeds of one instrument, their quorum and their last prices. */
final class Feeds {
    record Price(long value, long observedNanos, long arrivedNanos) {
        boolean isFresh(long nowNanos) {
            return nowNanos - arrivedNanos <= 6 * Numbers.SECOND;
        }
    }

    final List<Integer> sessionIds;
    final int quorum;
    final Map<Integer, Price> lastPrices = new HashMap<>();

    /** Throws unless the declaration passes section 9's checks. */
    Feeds(Venue venue, List<Integer> sessionIds, int givenQuorum, Flag allowFewer, boolean perpetual) {
        int count = sessionIds.size();
        require(count <= 7 && Set.copyOf(sessionIds).size() == count, RejectReason.InvalidField);
        require(givenQuorum == 0 || (givenQuorum <= count && 2 * givenQuorum > count), RejectReason.InvalidField);
        require(Numbers.isKnown(allowFewer), RejectReason.InvalidField);
        for (int id : sessionIds) {
            require(venue.session(id).kind == SessionKind.PriceFeed, RejectReason.UnknownSession);
        }
        require(!perpetual || count >= 3 || allowFewer == Flag.Yes, RejectReason.TooFewFeeds);
        this.sessionIds = sessionIds;
        quorum = givenQuorum != 0 ? givenQuorum : Math.min(count, count / 2 + 1);
    }

    void keepPricesOf(Feeds earlier) {
        lastPrices.putAll(earlier.lastPrices);
        lastPrices.keySet().retainAll(sessionIds);
    }

    List<Price> fresh(long nowNanos) {
        return lastPrices.values().stream()
                .filter(price -> price.isFresh(nowNanos))
                .toList();
    }

    boolean haveQuorum(long nowNanos) {
        int count = 0;
        for (Price price : lastPrices.values()) {
            count += price.isFresh(nowNanos) ? 1 : 0;
        }
        return count >= quorum;
    }
}
