package meridian.core.admin;

import static meridian.core.admin.Markets.within;

import java.util.function.IntUnaryOperator;
import java.util.stream.IntStream;
import meridian.core.state.FeedPrices;
import meridian.core.state.Sessions;
import meridian.core.wire.Input;
import meridian.protocol.sbe.Flag;
import meridian.protocol.sbe.ListInstrumentDecoder;
import meridian.protocol.sbe.RejectReason;
import meridian.protocol.sbe.SetFeedsDecoder;

/** The feeds and the quorum that an operator asks for. */
final class FeedDeclaration {
    /** One feed cannot be checked, and of two that disagree nobody knows which is right. */
    static final int FEWEST_SAFE_FEEDS = 3;

    private final int[] feeds;
    private final int majority;
    private final int quorum;
    private final Flag allowFewer;

    private FeedDeclaration(int[] feeds, int quorum, Flag allowFewer) {
        this.feeds = feeds;
        this.majority = feeds.length == 0 ? 0 : feeds.length / 2 + 1;
        this.quorum = quorum == 0 ? majority : quorum;
        this.allowFewer = allowFewer;
    }

    static FeedDeclaration of(ListInstrumentDecoder listing, Sessions sessions) {
        int[] named = named(listing::feeds);
        return new FeedDeclaration(
                named.length > 0 ? named : sessions.enabledFeeds(), listing.quorum(), listing.allowFewerFeeds());
    }

    static FeedDeclaration of(SetFeedsDecoder request) {
        return new FeedDeclaration(named(request::feeds), request.quorum(), request.allowFewerFeeds());
    }

    /** Returns null if it is sound. */
    RejectReason check(Sessions sessions, boolean perpetual) {
        if (feeds.length > FeedPrices.PLACES
                || IntStream.of(feeds).distinct().count() < feeds.length
                || !within(quorum, majority, feeds.length)
                || !Input.isValid(allowFewer, Flag.SBE_UNKNOWN)) {
            return RejectReason.InvalidField;
        }
        if (!IntStream.of(feeds).allMatch(sessions::isFeed)) {
            return RejectReason.UnknownSession;
        }
        return perpetual && feeds.length < FEWEST_SAFE_FEEDS && allowFewer == Flag.No ? RejectReason.TooFewFeeds : null;
    }

    void applyTo(int instrumentId, FeedPrices prices) {
        prices.declare(instrumentId, feeds, quorum);
    }

    boolean isEmpty() {
        return feeds.length == 0;
    }

    private static int[] named(IntUnaryOperator inPlace) {
        return IntStream.range(0, FeedPrices.PLACES)
                .map(inPlace)
                .filter(id -> id != 0)
                .toArray();
    }
}
