package meridian.core.stages;

import static meridian.core.store.Invariant.invariant;
import static meridian.core.store.Table.NONE;

import java.util.Arrays;
import meridian.core.state.Assets;
import meridian.core.state.Instruments;
import meridian.core.state.OrderStub;
import meridian.core.state.Outline;
import meridian.core.state.OwnersPrefetch;
import meridian.core.state.State;
import meridian.core.store.Numbers;
import meridian.core.trading.DirectOwner;
import meridian.core.trading.DryRun;
import meridian.core.wire.Intent;
import meridian.core.wire.Responses;

/**
 * The first stage, by account. It gives each request its client order ID, finds its book, and guesses what its sender will
 * answer there. An account with plenty will say yes to everything. One that is near a limit has its requests tried in a
 * {@link DryRun}, which goes wrong only if one of its orders trades during the run and tips the balance.
 */
final class GuessStage {
    private static final int BATCH = 128;
    /** An account is near a limit if it could not make this many such requests. */
    private static final int AMPLE = 8;

    private static final int NO_PLACE = -1;
    private static final int RUNS_BETWEEN_PRICES = 256;

    /** For each lane, a bit for each index whose book is that lane's. */
    final long[][] routes;

    private final Lane lane;
    private final State view;
    private final Run run;
    private final Inbox inbox;
    private final BookLanes bookLanes;
    private final Intent intent;
    private final OwnersPrefetch prefetch;
    private final DirectOwner sender;
    private final DryRun dryRun;
    private final RunMap latestPlaces = new RunMap();
    /** For each account that is near a limit, the last place at which that matters. */
    private final RunMap nearALimit = new RunMap();
    // For each place: the one before it from the same session; and the row that the dry run gave its order.
    private final int[] earlierPlaces = new int[Run.CAPACITY];
    private final int[] triedRows = new int[Run.CAPACITY];
    // For each place: the reference of the order that it places or names, and that order's stub as far as it is known.
    private final long[] orderRefs = new long[Run.CAPACITY];
    private final long[] stubs = new long[Run.CAPACITY];
    private final Numbers tried = new Numbers(Run.CAPACITY);
    /** A recent reference price of each book, by which to value market orders without waiting for another lane's row. */
    private final long[] prices = new long[Instruments.MAX_ID + 1];

    private int runs;
    private int first;
    private int end;

    GuessStage(Lane lane, Run run, BookLanes bookLanes, Responses responses) {
        this.lane = lane;
        this.view = lane.view;
        this.run = run;
        this.inbox = run.inboxes[lane.number];
        this.bookLanes = bookLanes;
        this.routes = new long[run.inboxes.length][Run.CAPACITY / Long.SIZE];
        this.intent = new Intent(inbox.slots);
        this.prefetch = new OwnersPrefetch(view, BATCH);
        this.sender = new DirectOwner(view, lane.margin, responses);
        this.dryRun = new DryRun(view, lane.margin, sender, Run.CAPACITY);
    }

    void run() {
        for (long[] route : routes) {
            Arrays.fill(route, 0);
        }
        latestPlaces.clear();
        nearALimit.clear();
        lane.margin.beginGuessing();
        first = run.firstPlace(lane.number, run.from);
        end = run.firstPlace(lane.number, run.to);
        inbox.reclaimGuesses(first, end);
        if (++runs % RUNS_BETWEEN_PRICES == 0) {
            Arrays.fill(prices, 0);
        }
        read();
        for (int batch = first; batch < end; batch += BATCH) {
            int batchEnd = Math.min(end, batch + BATCH);
            prefetch(batch, batchEnd);
            for (int place = batch; place < batchEnd; place++) {
                route(place);
            }
        }
        if (!nearALimit.isEmpty()) {
            tryNearLimits();
        }
    }

    /** For the third stage, by when the books have pushed them out of the cache. */
    void prefetchSenders() {
        for (int batch = first; batch < end; batch += BATCH) {
            prefetch(batch, Math.min(end, batch + BATCH));
        }
    }

    private void read() {
        long sum = 0;
        for (int place = first; place < end; place++) {
            sum += inbox.touch(place);
        }
        lane.touched += sum;
        for (int place = first; place < end; place++) {
            orderRefs[place] = intent.moveTo(Inbox.start(place)).orderRef();
            long own = OrderStub.of(NONE, intent.instrument(), intent.sells(), false);
            stubs[place] = intent.namesOrder() ? OrderStub.NO_ORDER : own;
        }
    }

    private void prefetch(int from, int to) {
        for (int place = from; place < to; place++) {
            prefetch.expect(inbox.session(place), orderRefs[place]);
        }
        prefetch.fetchOwners();
        for (int place = from; place < to; place++) {
            long stub = stubs[place] != OrderStub.NO_ORDER ? stubs[place] : prefetch.stub(place - from);
            Outline book = view.instruments.outline(OrderStub.instrument(stub));
            if (book != null) {
                prefetch.expectHold(prefetch.account(place - from), book, OrderStub.sells(stub));
            }
        }
        prefetch.fetchBalances();
    }

    private void route(int place) {
        enter(place);
        long latest = latestPlaces.put(sender.sessionId(), place);
        int earlier = latest == RunMap.ABSENT ? NO_PLACE : (int) latest;
        earlierPlaces[place] = earlier;
        long clientOrderId = earlier == NO_PLACE ? sender.nextClientOrderId() : inbox.clientOrderId(earlier) + 1;
        boolean placedInRun = intent.namesOrder() && intent.orderRef() >= sender.nextClientOrderId();
        long stub = placedInRun
                ? stubInRun(earlier)
                : intent.namesOrder()
                        ? view.openOrders.candidate(sender.account, sender.sessionId(), intent.orderRef())
                        : stubs[place];
        int flags = Guess.AFFORDS_ANYTHING | (placedInRun && stub != OrderStub.NO_ORDER ? Guess.PLACED_IN_RUN : 0);
        inbox.setGuesses(place, clientOrderId, stub, Guess.of(sender, flags));
        routes[bookLanes.of(OrderStub.instrument(stub))][lane.index / Long.SIZE] |= 1L << lane.index;
        if (isNearItsFunds(stub) | isNearALimitOnRequests()) {
            nearALimit.put(sender.accountId(), place);
        }
    }

    private void enter(int place) {
        lane.index = inbox.index(place);
        view.venue.enterRecord(run.sequence(lane.index), inbox.timeNanos(place));
        invariant(sender.moveToSender(inbox.session(place)), "a staged request has a session");
        intent.moveTo(Inbox.start(place));
    }

    /** The book learns the row itself. If that request places no order, it finds none. */
    private long stubInRun(int latest) {
        int place = latest;
        while (place != NO_PLACE && inbox.clientOrderId(place) > intent.orderRef()) {
            place = earlierPlaces[place];
        }
        if (place == NO_PLACE || inbox.clientOrderId(place) != intent.orderRef()) {
            return OrderStub.NO_ORDER;
        }
        long placed = inbox.stub(place);
        return OrderStub.of(inbox.index(place), OrderStub.instrument(placed), OrderStub.sells(placed), false);
    }

    private boolean isNearItsFunds(long stub) {
        Outline book = view.instruments.outline(OrderStub.instrument(stub));
        if (book == null || !intent.isNewOrder() && !intent.isReplace()) {
            return false;
        }
        long price = intent.price() != 0 ? intent.price() : recentPrice(OrderStub.instrument(stub));
        int sells = OrderStub.sells(stub);
        long worth = book.worth(sells, price, intent.quantity());
        long unheld = sender.unheld(book.heldAsset(sells));
        return unheld / AMPLE <= worth
                || book.heldAsset(sells) == Assets.MARGIN_ASSET
                        && (unheld - sender.account.requirement()) / AMPLE - worth
                                <= sender.account.doubt(view.drift) / AMPLE;
    }

    private boolean isNearALimitOnRequests() {
        return sender.account.openOrders() + AMPLE > sender.account.maxOpenOrders()
                || !sender.session.hasAllowance(AMPLE, view.venue.nowNanos());
    }

    private long recentPrice(int book) {
        if (prices[book] == 0) {
            prices[book] = view.instruments.listed(book).referencePrice();
        }
        return prices[book];
    }

    private void tryNearLimits() {
        tried.clear();
        for (int place = first; place < end; place++) {
            int account = Guess.account(inbox.guess(place));
            if (place <= nearALimit.get(account)) {
                tried.add(place);
                dryRun.expect(account, OrderStub.instrument(inbox.stub(place)), OrderStub.row(inbox.stub(place)));
            }
        }
        dryRun.fetch();
        view.orders.stock(tried.size);
        view.positions.stock(tried.size);
        view.balances.stock(tried.size);
        tryRequests(false);
        if (lane.margin.removeDoubts()) {
            tryRequests(true);
        }
    }

    private void tryRequests(boolean onlyIfMadeExact) {
        view.store.startRecording();
        for (int next = 0; next < tried.size; next++) {
            if (!onlyIfMadeExact || lane.margin.isExact(Guess.account(inbox.guess(tried.values[next])))) {
                tryRequest(tried.values[next]);
            }
        }
        view.store.stopRecording(false);
    }

    private void tryRequest(int place) {
        enter(place);
        long stub = inbox.stub(place);
        long guess = Guess.of(sender, (int) inbox.guess(place) & Guess.PLACED_IN_RUN | Guess.AFFORDS_ANYTHING);
        int row = Guess.says(guess, Guess.PLACED_IN_RUN)
                ? triedRows[run.place(OrderStub.row(stub))]
                : OrderStub.row(stub);
        triedRows[place] = NONE;
        boolean usefulCancel = intent.isCancel() && dryRun.cancel(row);
        if (Guess.whyBarred(guess) == null && !usefulCancel) {
            if (intent.isNewOrder()) {
                boolean reserves = place < nearALimit.get(sender.accountId());
                triedRows[place] = dryRun.place(inbox.clientOrderId(place), intent.order(), reserves);
            } else if (intent.isReplace()) {
                dryRun.replace(row, intent.replace());
            }
            sender.charge(1);
        }
        inbox.setGuesses(place, inbox.clientOrderId(place), stub, guess & ~lane.margin.takeRefusals());
    }
}
