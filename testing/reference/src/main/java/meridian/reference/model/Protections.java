package meridian.reference.model;

import static meridian.reference.model.Numbers.between;
import static meridian.reference.model.Rejection.require;

import java.util.Comparator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.NavigableSet;
import java.util.TreeSet;
import meridian.protocol.sbe.RejectReason;
import meridian.protocol.sbe.SetProtectionDecoder;

/** Section 15: limits on how much of an account's quotes can be filled in a short time. */
final class Protections {
    private static final long MAX_NOTIONAL = 1_000_000_000_000_000_000L;
    private static final int PULL_AFTER_TRIP = 1_000;

    private final Venue venue;
    private final Outputs outputs;
    private final Cancelling cancelling;
    /** The accounts of which a count has reached its limit, each with the session whose quote did that. */
    private final Map<Account, Session> atLimit = new LinkedHashMap<>();
    /** Those that have tripped, and may have quotes left. */
    private final NavigableSet<Account> toPull = new TreeSet<>(Comparator.comparingInt(account -> account.id));

    private long lastTrippedIn;

    static final class Protection {
        boolean tripped;
        int fills;
        long notional;
        private final long windowNanos;
        private final int maxFills;
        private final long maxNotional;
        private final int assetId;
        private long windowEndNanos = Long.MIN_VALUE;

        private Protection(SetProtectionDecoder terms) {
            windowNanos = terms.windowMillis() * Numbers.MILLION;
            maxFills = terms.maxFills();
            maxNotional = terms.maxNotional();
            assetId = terms.assetId();
        }
    }

    Protections(Venue venue, Outputs outputs, Cancelling cancelling) {
        this.venue = venue;
        this.outputs = outputs;
        this.cancelling = cancelling;
    }

    void set(Session session, SetProtectionDecoder request) {
        venue.requireNoRollback();
        Account account = session.account;
        boolean on = request.windowMillis() != 0;
        require(
                between(request.windowMillis(), 0, 60_000)
                        && request.maxFills() >= 0
                        && between(request.maxNotional(), 0, MAX_NOTIONAL)
                        && on == (request.maxFills() != 0 || request.maxNotional() != 0),
                RejectReason.InvalidField);
        require(request.maxNotional() == 0 || venue.assets.containsKey(request.assetId()), RejectReason.UnknownAsset);
        venue.check(
                !account.protectionHasTripped() || account.quotes().isEmpty(),
                RejectReason.CancelUnfinished,
                Case.PROTECTION_SET_DURING_PULL);
        if (on) {
            venue.memory.takeExtra(
                    counts -> counts.highestProtectedId = Math.max(counts.highestProtectedId, account.id));
        }
        account.protection = on ? new Protection(request) : null;
        toPull.remove(account);
        outputs.done(session);
    }

    /** Follows each execution of a resting order. */
    void count(Order order, long notional) {
        Protection protection = order.isQuote() ? order.account.protection : null;
        if (protection == null) {
            return;
        }
        if (venue.nowNanos > protection.windowEndNanos) {
            venue.countIf(protection.fills > 0, Case.PROTECTION_WINDOW_RENEWED);
            protection.windowEndNanos = venue.nowNanos + protection.windowNanos;
            protection.fills = 0;
            protection.notional = 0;
        }
        protection.fills++;
        if (protection.maxNotional != 0 && order.instrument.quote.id == protection.assetId) {
            protection.notional = Math.min(MAX_NOTIONAL, protection.notional + notional);
        }
        boolean byFills = protection.maxFills != 0 && protection.fills >= protection.maxFills;
        if (byFills || (protection.maxNotional != 0 && protection.notional >= protection.maxNotional)) {
            venue.count(byFills ? Case.PROTECTION_AT_FILLS : Case.PROTECTION_AT_NOTIONAL);
            atLimit.putIfAbsent(order.account, order.session);
        }
    }

    void afterLastMeeting() {
        if (atLimit.isEmpty()) {
            return;
        }
        atLimit.forEach((account, session) -> {
            account.protection.tripped = true;
            toPull.add(account);
            outputs.protectionTripped(session, account.protection);
        });
        atLimit.clear();
        lastTrippedIn = venue.sequence;
    }

    void afterRecord() {
        if (lastTrippedIn == venue.sequence) {
            pull(PULL_AFTER_TRIP);
        }
    }

    void pull(int mostWork) {
        toPull.removeIf(account -> account.quotes().isEmpty());
        cancelling.clearAway(List.copyOf(toPull), Account::quotes, toPull::remove, mostWork);
    }

    void forget() {
        venue.everyAccount.forEach(account -> account.protection = null);
        toPull.clear();
    }
}
