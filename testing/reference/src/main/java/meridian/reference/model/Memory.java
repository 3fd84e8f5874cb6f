package meridian.reference.model;

import java.util.function.Consumer;
import java.util.stream.IntStream;
import meridian.protocol.sbe.RejectReason;
import meridian.protocol.sbe.SessionKind;

/** Section 9's footprint, heap and room. */
final class Memory {
    private static final int LARGEST_HEAP = 32_768;
    private static final long HOLDING_BYTES = 160;

    private final Venue venue;
    private Counts counts = new Counts();
    private long heap = LARGEST_HEAP;
    private long holdings;
    private long gainingOrders;

    static final class Counts {
        long mostOrders;
        long mostHoldings;
        long mostWaiting;
        long mostTags;
        long mostExpiring;
        long mostAttached;
        long highestProtectedId;
        long highestTimedId;
        long requestEnds;
        long choices;
        long bustDebts;
        long earmarks;
        long transfers;
        long transferTexts;
        long accounts;
        long assets;
        long perpetuals;
        long highestAccountId;
        long highestSessionId;

        boolean fromVersionFive;
        boolean fromVersionSix;
        boolean fromVersionSeven;

        long footprint() {
            return 650 * mostOrders
                    + HOLDING_BYTES * mostHoldings
                    + 320 * mostWaiting
                    + 160 * mostTags
                    + 80 * (mostExpiring + mostAttached + bustDebts + earmarks)
                    + 64 * (highestProtectedId + highestTimedId)
                    + 32 * requestEnds
                    + (fromVersionSeven ? 224 : 160) * choices
                    + 96 * transfers
                    + 96 * transferTexts
                    + 256 * accounts
                    + 131_072 * (96 + assets + perpetuals)
                    + (fromVersionFive ? 200 : 168) * highestAccountId
                    + (fromVersionSix ? 672 : fromVersionFive ? 608 : 256) * highestSessionId;
        }

        Counts copy() {
            Counts copy = new Counts();
            copy.mostOrders = mostOrders;
            copy.mostHoldings = mostHoldings;
            copy.mostWaiting = mostWaiting;
            copy.mostTags = mostTags;
            copy.mostExpiring = mostExpiring;
            copy.mostAttached = mostAttached;
            copy.highestProtectedId = highestProtectedId;
            copy.highestTimedId = highestTimedId;
            copy.requestEnds = requestEnds;
            copy.choices = choices;
            copy.bustDebts = bustDebts;
            copy.earmarks = earmarks;
            copy.transfers = transfers;
            copy.transferTexts = transferTexts;
            copy.accounts = accounts;
            copy.assets = assets;
            copy.perpetuals = perpetuals;
            copy.highestAccountId = highestAccountId;
            copy.highestSessionId = highestSessionId;
            copy.fromVersionFive = fromVersionFive;
            copy.fromVersionSix = fromVersionSix;
            copy.fromVersionSeven = fromVersionSeven;
            return copy;
        }
    }

    Memory(Venue venue) {
        this.venue = venue;
    }

    void onVersion(int version) {
        counts.fromVersionFive = version >= 5;
        counts.fromVersionSix = version >= 6;
        counts.fromVersionSeven = version >= 7;
    }

    void onHeaps(IntStream announced) {
        announced.filter(megabytes -> megabytes > 0).min().ifPresent(least -> heap = Math.min(least, LARGEST_HEAP));
    }

    /** Rejects an operator's request unless there is memory for this change. */
    void check(Consumer<Counts> change) {
        venue.check(after(change).footprint() <= room(), RejectReason.VenueFull, Case.NO_MEMORY_FOR_OPERATOR);
    }

    void apply(Consumer<Counts> change) {
        counts = after(change);
    }

    /** For a request's last check. */
    void take(Consumer<Counts> change) {
        check(change);
        apply(change);
    }

    /** For the last check of a request that opens an account or a session. */
    void takeId(Consumer<Counts> change) {
        long footprint = after(change).footprint();
        if (venue.version >= 5 && footprint - counts.footprint() > room() / 64) {
            Rejection.require(footprint <= room() * 3 / 4, RejectReason.VenueFull);
        }
        take(change);
    }

    /** For a tag, a choice of margin, an expiry, a protection or a timer. */
    void checkExtra(Consumer<Counts> change) {
        long footprint = after(change).footprint();
        venue.check(
                footprint == counts.footprint() || fitsForTraders(footprint, 14),
                RejectReason.VenueFull,
                Case.NO_MEMORY_FOR_EXTRA);
    }

    void takeExtra(Consumer<Counts> change) {
        checkExtra(change);
        apply(change);
    }

    /** For the end of a timeline. */
    void endRequests(Session session) {
        if (venue.finalVersion >= 4
                && session.kind == SessionKind.Trader
                && !session.requestEnds.contains(session.requests)) {
            Counts more = after(next -> next.requestEnds++);
            boolean replaces = more.footprint() > room() * 31 / 32 && session.forgetRequestEnd(venue.version >= 5);
            counts = replaces ? counts : more;
            session.requestEnds.add(session.requests);
        }
    }

    long footprint() {
        return counts.footprint();
    }

    void forgetPassingState() {
        counts.mostWaiting = 0;
        counts.mostExpiring = 0;
        counts.highestProtectedId = 0;
        counts.highestTimedId = 0;
    }

    void checkOrder(Order order) {
        long fromEarlierFills = order.waits() || (venue.version >= 5 && claimsHolding(order))
                ? 0
                : HOLDING_BYTES * Math.max(0, holdings - counts.mostHoldings);
        long footprint = after(accepting(order)).footprint() - fromEarlierFills;
        venue.countIf(footprint == counts.footprint() && footprint > room(), Case.ORDER_NEEDS_NO_MEMORY);
        int sixteenths = order.account.openOrders >= OpenOrders.LARGE_ACCOUNT ? 14 : 15;
        venue.check(
                footprint == counts.footprint() || fitsForTraders(footprint, sixteenths),
                RejectReason.VenueFull,
                Case.NO_MEMORY_FOR_ORDER);
    }

    /** The order must not yet be counted as open, unless it is being released. */
    Consumer<Counts> accepting(Order order) {
        boolean newHolding = claimsHolding(order);
        boolean newPlace = order.waits() || (order.mayRest() && order.stage == Order.Stage.ACTIVE);
        return next -> {
            next.mostOrders = Math.max(next.mostOrders, newPlace ? venue.openOrders + 1 : 0);
            if (order.waits()) {
                next.mostWaiting = Math.max(next.mostWaiting, venue.waitingOrders + 1);
            } else {
                next.mostHoldings = Math.max(next.mostHoldings, holdings + (newHolding ? 1 : 0));
            }
            if (venue.version >= 5 && newHolding) {
                claimHolding(next);
            }
        };
    }

    /** For a move of funds. */
    void takeHolding() {
        venue.check(tryToTakeHolding(), RejectReason.VenueFull, Case.NO_MEMORY_FOR_MOVE);
    }

    boolean tryToTakeHolding() {
        long footprint = after(this::claimHolding).footprint();
        boolean fits = footprint == counts.footprint() || fitsForTraders(footprint, 15);
        if (fits) {
            apply(this::claimHolding);
        }
        return fits;
    }

    /** @param change 1 when it has become open, and -1 when it has ended */
    void countOpen(Order order, int change) {
        gainingOrders += isGaining(order) ? change : 0;
    }

    private void claimHolding(Counts next) {
        next.mostHoldings = Math.max(next.mostHoldings, holdings + gainingOrders + 1);
    }

    private static boolean claimsHolding(Order order) {
        return isGaining(order) || (order.instrument.perpetual && !order.waits() && order.position.exposure() == 0);
    }

    private static boolean isGaining(Order order) {
        return !order.instrument.perpetual && order.gainedAssetId() != Numbers.MARGIN_ASSET;
    }

    Consumer<Counts> oneMoreExpiring() {
        return next -> next.mostExpiring = Math.max(next.mostExpiring, venue.expiring.size() + 1);
    }

    /** Follows whatever may have begun or ended an exposure. */
    void recount(Position position) {
        boolean holding = position.exposure() > 0;
        holdings += Boolean.compare(holding, position.countedAsHolding);
        position.countedAsHolding = holding;
    }

    /** Follows any change of a balance or its holds. */
    void recount(int assetId, Account.Funds funds) {
        boolean holding = assetId != Numbers.MARGIN_ASSET && (funds.balance != 0 || funds.holds != 0);
        holdings += Boolean.compare(holding, funds.countedAsHolding);
        funds.countedAsHolding = holding;
    }

    void afterRecord() {
        counts.mostHoldings = Math.max(counts.mostHoldings, holdings);
    }

    private boolean fitsForTraders(long footprint, int sixteenths) {
        return footprint <= room() * sixteenths / 16 && footprint + 384L * venue.tags.pages.queued() <= room();
    }

    private Counts after(Consumer<Counts> change) {
        Counts next = counts.copy();
        change.accept(next);
        return next;
    }

    long room() {
        return heap * (1 << 20) * 2 / 5;
    }
}
