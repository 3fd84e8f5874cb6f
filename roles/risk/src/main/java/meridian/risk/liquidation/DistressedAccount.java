package meridian.risk.liquidation;

import java.util.Arrays;
import java.util.BitSet;
import java.util.concurrent.TimeUnit;

/**
 * How far the liquidation of one account has got: what this round has tried, and when its next {@link Review} is due.
 * A round that closes nothing is followed by a longer and longer rest. {@link DistressedAccounts} uses it again for another account.
 */
final class DistressedAccount {
    static final long IGNORED_AFTER_NANOS = TimeUnit.SECONDS.toNanos(1);

    /** The later messages of a proposal are sequenced within about this time of the first. */
    private static final long SOONEST_RESULT_NANOS = TimeUnit.MILLISECONDS.toNanos(10);

    /** Makers have this long to bid for a position before the backstop takes it. */
    private static final long BACKSTOP_AFTER_NANOS = TimeUnit.MILLISECONDS.toNanos(250);

    private static final long FIRST_REST_NANOS = TimeUnit.MILLISECONDS.toNanos(100);
    private static final long URGENT_REST_NANOS = TimeUnit.MILLISECONDS.toNanos(50);
    private static final long LONGEST_REST_NANOS = TimeUnit.SECONDS.toNanos(2);
    /** Accounts that wait for an order near the mark share 10,000 reviews a second. */
    private static final long WATCH_NANOS_PER_ACCOUNT = 100_000;

    // These belong to the queues.
    final int slot;
    boolean urgent;
    int sizeClass;
    /** It rises when the account starts afresh or recovers, which voids its places at the books. */
    int episode;
    /** Likewise for its place in the queue of reviews. */
    int turn;

    // These belong to the takers. The side is 0 unless it waits at a book.
    int awaitedSide;
    long awaitedQuantity;

    private int id;
    private long foundAtNanos;
    private long dueAtNanos;
    private long restNanos;
    private long progressedAtNanos;
    private long proposedAtNanos;
    private boolean restsForOrders;

    /** The instrument and the size of each position that this round has proposed. */
    private long[] tried = new long[4];

    private int triedEnd;
    /** Where those begin whose results have not been looked at. */
    private int unjudged;

    private boolean awaitsResult;
    private boolean triedSmall;
    private boolean progressed;
    private int rounds;

    DistressedAccount(int slot) {
        this.slot = slot;
    }

    void begin(int accountId, long nowNanos) {
        id = accountId;
        foundAtNanos = dueAtNanos = progressedAtNanos = nowNanos;
        restsForOrders = awaitsResult = false;
        startRoundAtOnce();
        rounds = 0;
    }

    int id() {
        return id;
    }

    long dueAtNanos() {
        return dueAtNanos;
    }

    /** When it was found, or last had something closed. */
    long progressedAtNanos() {
        return progressedAtNanos;
    }

    boolean hasWaited(long nowNanos) {
        return nowNanos - foundAtNanos >= BACKSTOP_AFTER_NANOS;
    }

    /** Its book has orders again. Returns whether that has ended a rest. */
    boolean onOrders(long nowNanos) {
        if (restsForOrders) {
            dueAtNanos = nowNanos;
        }
        return restsForOrders;
    }

    /** The core has acted on a proposal for it. Returns whether it was waiting for that. */
    boolean onLiquidated() {
        if (awaitsResult) {
            dueAtNanos = proposedAtNanos + SOONEST_RESULT_NANOS;
        }
        return awaitsResult;
    }

    /** Returns whether this round has closed anything. */
    boolean beginReview(Holdings holdings, long nowNanos) {
        for (; unjudged < triedEnd; unjudged += 2) {
            progressed |= Math.abs(holdings.size(id, (int) tried[unjudged])) < Math.abs(tried[unjudged + 1]);
            progressedAtNanos = progressed ? nowNanos : progressedAtNanos;
        }
        restsForOrders = awaitsResult = false;
        return progressed;
    }

    void listTried(BitSet instrumentIds) {
        instrumentIds.clear();
        for (int at = 0; at < triedEnd; at += 2) {
            instrumentIds.set((int) tried[at]);
        }
    }

    void onTried(Position position) {
        if (triedEnd == tried.length) {
            tried = Arrays.copyOf(tried, 2 * triedEnd);
        }
        tried[triedEnd++] = position.instrumentId();
        tried[triedEnd++] = position.size();
    }

    boolean hasTriedSmall() {
        return triedSmall;
    }

    /** Which of so many small positions has this round's last place. */
    int takeSmall(int positions) {
        triedSmall = true;
        return Math.floorMod(rounds, positions);
    }

    void awaitResult(long nowNanos) {
        awaitsResult = true;
        proposedAtNanos = nowNanos;
        dueAtNanos = nowNanos + IGNORED_AFTER_NANOS;
    }

    void postponeTo(long nanos) {
        dueAtNanos = nanos;
    }

    /** Ends the round. Only one that proposed something has cost the other replicas anything. */
    void rest(boolean briefly, boolean forOrders, int accountsInDistress, long nowNanos) {
        restsForOrders = forOrders;
        if (briefly) {
            restNanos = FIRST_REST_NANOS;
            dueAtNanos = nowNanos + URGENT_REST_NANOS;
        } else if (triedEnd == 0) {
            dueAtNanos = nowNanos
                    + Math.min(LONGEST_REST_NANOS, URGENT_REST_NANOS + accountsInDistress * WATCH_NANOS_PER_ACCOUNT);
        } else {
            dueAtNanos = nowNanos + restNanos;
            restNanos = Math.min(2 * restNanos, LONGEST_REST_NANOS);
        }
        if (!hasWaited(nowNanos) && hasWaited(dueAtNanos)) {
            dueAtNanos = foundAtNanos + BACKSTOP_AFTER_NANOS;
        }
        startRound();
    }

    void startRoundAtOnce() {
        restNanos = FIRST_REST_NANOS;
        startRound();
    }

    private void startRound() {
        rounds++;
        triedEnd = unjudged = 0;
        triedSmall = progressed = false;
    }
}
