package meridian.core.trading;

import static meridian.core.state.MarginChoices.CROSS;
import static meridian.core.store.Table.NONE;

import java.util.Arrays;
import java.util.function.Predicate;
import meridian.core.state.Account;
import meridian.core.state.CancelJobs;
import meridian.core.state.Instrument;
import meridian.core.state.Order;
import meridian.core.state.Selection;
import meridian.core.state.Session;
import meridian.core.state.State;
import meridian.core.wire.Input;
import meridian.core.wire.Responses;
import meridian.protocol.sbe.CancelReason;
import meridian.protocol.sbe.DiskLevel;
import meridian.protocol.sbe.Flag;
import meridian.protocol.sbe.MassCancelDecoder;
import meridian.protocol.sbe.RejectReason;

/** Cancels all the orders of a session or an account. What is too much for one record is left to the ticks. */
public final class MassCancels {
    static final int ORDERS_PER_RECORD = 10_000;

    private static final int ORDERS_PER_SUB_ACCOUNT = 100;
    private static final int ALL_SESSIONS = 0;
    private static final int ALL_INSTRUMENTS = 0;
    private static final int TURN_OVER = -1;

    // The kinds of order that some cancels are limited to.
    private static final Predicate<Order> NOT_REDUCING = order -> !order.isReduceOnly();
    private static final Predicate<Order> RESTING = order -> !order.isWaiting();
    private static final Predicate<Order> PLAIN_AND_RESTING = NOT_REDUCING.and(RESTING);
    /** On one book. All the others are of each of those kinds. */
    private static final int MOST_WAITING_OR_REDUCING = StopEntry.MAX_ON_A_BOOK + OrderEntry.MAX_REDUCE_ONLY;

    private final State state;
    private final Cancels cancels;
    private final Responses responses;
    private final Account account;
    private final Session session;
    private final Selection selection;

    /** By account, how much of its share of the present tick is used. Nothing in it outlasts the tick. */
    private int[] usedOfShare = {};

    /** How many more this record may cancel. */
    private int budget;
    /** Of the orders that the present work takes from one pool, or null if it takes all of its owner's. */
    private Predicate<Order> kind;

    /** By the last job that was begun, in its own record. */
    private int cancelled;
    /** Whether the last job that was worked on has only orders on frozen books left, and has some. */
    private boolean waitsForAuction;

    MassCancels(State state, Cancels cancels, Responses responses) {
        this.state = state;
        this.cancels = cancels;
        this.responses = responses;
        this.account = new Account(state.accounts);
        this.session = new Session(state.sessions);
        this.selection = new Selection(state);
    }

    /** @param ifNothing the reason to reject a request that finds nothing to cancel, or null to answer it */
    public RejectReason onMassCancel(
            Session sender, long clientOrderId, MassCancelDecoder request, RejectReason ifNothing) {
        if (!Input.isValid(request.wholeAccount(), Flag.SBE_UNKNOWN)) {
            return RejectReason.InvalidField;
        }
        if (request.instrumentId() != ALL_INSTRUMENTS) {
            Instrument instrument = state.instruments.find(request.instrumentId());
            if (instrument == null) {
                return RejectReason.UnknownInstrument;
            }
            if (!cancels.areTakenBy(instrument)) {
                return RejectReason.InstrumentNotOpen;
            }
        }
        int sessionId = request.wholeAccount() == Flag.Yes ? ALL_SESSIONS : sender.id();
        if (mustWait(sender.account(), sessionId, request.instrumentId())) {
            return RejectReason.CancelUnfinished;
        }
        boolean finished = begin(sender.account(), sessionId, request.instrumentId(), CancelReason.MassCancel);
        if (cancelled == 0 && finished && ifNothing != null) {
            return ifNothing;
        }
        responses.massCancelled(sender, clientOrderId, cancelled, !finished);
        return null;
    }

    public void ofSession(Session owner, CancelReason reason) {
        begin(owner.account(), owner.id(), ALL_INSTRUMENTS, reason);
    }

    public void ofAccount(int accountId, CancelReason reason) {
        begin(accountId, ALL_SESSIONS, ALL_INSTRUMENTS, reason);
    }

    /** All of a parent's together cancel no more at once than one account may. */
    public void ofSubAccount(int accountId, CancelReason reason) {
        begin(accountId, ALL_SESSIONS, ALL_INSTRUMENTS, reason, ORDERS_PER_SUB_ACCOUNT);
    }

    /** Returns whether none is left. There is no job, since the account is proposed again while it is not healthy. */
    boolean forLiquidation(int accountId, int pool) {
        budget = ORDERS_PER_RECORD;
        return workOnPool(accountId, pool, state.version.active() >= 7 ? NOT_REDUCING : null, CancelReason.Liquidation);
    }

    /** From version 7 that spares the reduce-only orders. This goes on with those that rest, and returns whether none is left. */
    boolean goOnForLiquidation(int accountId, int pool) {
        return workOnPool(accountId, pool, RESTING, CancelReason.Liquidation);
    }

    /** Cancels the orders that take margin from an account's cross pool, or a record's worth of them. Returns how many. */
    int forStopLoss(int accountId) {
        budget = ORDERS_PER_RECORD;
        workOnPool(accountId, CROSS, PLAIN_AND_RESTING, CancelReason.ReduceOnly);
        return ORDERS_PER_RECORD - budget;
    }

    private boolean workOnPool(int accountId, int pool, Predicate<Order> wanted, CancelReason reason) {
        int instrument = pool == CROSS ? ALL_INSTRUMENTS : state.choices.book(pool);
        kind = wanted;
        boolean finished = work(accountId, ALL_SESSIONS, instrument, Long.MAX_VALUE, reason);
        kind = null;
        return finished;
    }

    boolean waitsForAuction() {
        return waitsForAuction;
    }

    /** Accounts share the tick equally, or a rival could keep anybody's quotes on the book with a large job of its own. */
    void onTick() {
        CancelJobs jobs = state.cancelJobs;
        int share = Math.max(1, ORDERS_PER_RECORD / Math.max(1, beginTurns()));
        int kept = NONE;
        for (int job = jobs.oldest(); job != NONE; job = jobs.after(kept)) {
            if (workWithin(share, job)) {
                jobs.removeAfter(kept);
            } else {
                kept = job;
            }
        }
        if (state.storage.diskLevel() == DiskLevel.Full) {
            emptyTheBooks();
        }
    }

    /** Their owners can no longer reach them. */
    private void emptyTheBooks() {
        budget = ORDERS_PER_RECORD;
        for (int id = 1; id <= state.sessions.highestRow() && budget > 0 && state.openOrders.count() > 0; id++) {
            if (session.find(id) && session.openOrders() > 0) {
                work(session.account(), id, ALL_INSTRUMENTS, state.venue.sequence(), CancelReason.DisksFull);
            }
        }
    }

    /** Returns how many accounts have jobs. */
    private int beginTurns() {
        CancelJobs jobs = state.cancelJobs;
        for (int job = jobs.oldest(); job != NONE; job = jobs.next(job)) {
            if (jobs.account(job) >= usedOfShare.length) {
                usedOfShare = Arrays.copyOf(usedOfShare, 2 * jobs.account(job) + 1);
            }
            usedOfShare[jobs.account(job)] = TURN_OVER;
        }
        int accounts = 0;
        for (int job = jobs.oldest(); job != NONE; job = jobs.next(job)) {
            if (usedOfShare[jobs.account(job)] == TURN_OVER) {
                usedOfShare[jobs.account(job)] = 0;
                accounts++;
            }
        }
        return accounts;
    }

    /** Returns whether the job is finished. */
    private boolean workWithin(int share, int job) {
        CancelJobs jobs = state.cancelJobs;
        int used = usedOfShare[jobs.account(job)];
        if (used == TURN_OVER) {
            return false;
        }
        budget = share - used;
        boolean finished =
                work(jobs.account(job), jobs.session(job), jobs.instrument(job), jobs.key(job), jobs.reason(job));
        boolean turnGoesOn = finished || (waitsForAuction && budget-- > 0);
        usedOfShare[jobs.account(job)] = turnGoesOn ? share - budget : TURN_OVER;
        return finished;
    }

    /** Or a burst of requests would do at once what the ticks spread out. A trader can still widen a job to all books. */
    private boolean mustWait(int accountId, int sessionId, int instrument) {
        CancelJobs jobs = state.cancelJobs;
        for (int job = jobs.oldest(); job != NONE; job = jobs.next(job)) {
            if (jobs.account(job) == accountId
                    && jobs.session(job) == sessionId
                    && (instrument != ALL_INSTRUMENTS || jobs.instrument(job) == instrument)) {
                return true;
            }
        }
        return false;
    }

    private boolean begin(int accountId, int sessionId, int instrument, CancelReason reason) {
        return begin(accountId, sessionId, instrument, reason, ORDERS_PER_RECORD);
    }

    /** An account's records share one quota, or many small jobs would do at once what one large one may not. */
    private boolean begin(int accountId, int sessionId, int instrument, CancelReason reason, int quota) {
        long nowNanos = state.venue.nowNanos();
        int allowed = (int) Math.max(1, quota - state.cancelQuotas.used(accountId, nowNanos));
        budget = allowed;
        boolean finished = work(accountId, sessionId, instrument, state.venue.sequence(), reason);
        cancelled = allowed - budget;
        state.cancelQuotas.use(accountId, nowNanos, cancelled);
        if (!finished) {
            state.cancelJobs.add(state.venue.sequence(), accountId, sessionId, instrument, reason);
        }
        return finished;
    }

    /** Returns whether it finished within the budget. */
    private boolean work(int accountId, int sessionId, int instrument, long belowId, CancelReason reason) {
        waitsForAuction = false;
        boolean withinBudget = workOnOwner(accountId, sessionId, instrument, belowId, reason);
        waitsForAuction &= withinBudget;
        return withinBudget && !waitsForAuction;
    }

    private boolean workOnOwner(int accountId, int sessionId, int instrument, long belowId, CancelReason reason) {
        // A session that is no trader's has no account.
        if (!account.find(accountId)) {
            return true;
        }
        if (sessionId != ALL_SESSIONS) {
            return workOnSession(sessionId, instrument, belowId, reason);
        }
        for (int id = account.firstSession();
                id != 0 && account.openOrders() > 0;
                id = state.logins.nextOfAccount(id)) {
            if (!workOnSession(id, instrument, belowId, reason)) {
                return false;
            }
        }
        return true;
    }

    private boolean workOnSession(int sessionId, int instrument, long belowId, CancelReason reason) {
        session.moveTo(sessionId);
        if (instrument != ALL_INSTRUMENTS) {
            return session.openOrders() == 0 || workOnBook(instrument, belowId, reason);
        }
        for (int book = nextBook(0); book != 0; book = nextBook(book)) {
            boolean isSpared = (reason == CancelReason.Liquidation || kind != null) && isolates(book);
            if (!isSpared && !workOnBook(book, belowId, reason)) {
                return false;
            }
        }
        return true;
    }

    private boolean isolates(int book) {
        return state.choices.poolOf(account, book) != CROSS
                && state.instruments.listed(book).isPerpetual();
    }

    private int nextBook(int after) {
        return session.openOrders() > 0 ? state.openOrders.nextBook(account, session.id(), after) : 0;
    }

    private boolean workOnBook(int book, long belowId, CancelReason reason) {
        if (state.instruments.isFrozen(book)) {
            waitsForAuction |= hasOrdersOn(book, belowId);
            return true;
        }
        budget -= kind == null
                ? cancels.oldest(account, session.id(), book, belowId, budget, reason)
                : cancels.oldest(account, session.id(), book, belowId, budget, kind, MOST_WAITING_OR_REDUCING, reason);
        return budget > 0 || !hasOrdersOn(book, belowId);
    }

    private boolean hasOrdersOn(int book, long belowId) {
        if (kind == null) {
            return state.openOrders.selectOfSession(account, session.id(), book, belowId, 1, null) > 0;
        }
        state.openOrders.selectOfSession(
                account, session.id(), book, belowId, MOST_WAITING_OR_REDUCING + 1, selection.of(kind));
        boolean hasAny = selection.close() > 0;
        selection.discard();
        return hasAny;
    }
}
