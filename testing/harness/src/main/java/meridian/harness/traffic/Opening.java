package meridian.harness.traffic;

import java.time.Duration;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicReference;
import java.util.function.IntFunction;
import meridian.client.OperatorRequests;
import meridian.harness.workload.Workload;
import meridian.protocol.Credential;
import meridian.protocol.sbe.SessionKind;

/** Opens a {@link Market} on an empty venue, with the requests that any operator would send. */
public final class Opening {
    static final int QUOTE_DECIMALS = 6;
    static final int BASE_DECIMALS = 8;

    private static final Duration PATIENCE = Duration.ofMinutes(5);
    private static final int MAX_OPEN_ORDERS = 1_000_000;
    private static final int MAX_ICEBERGS = 20_000;
    private static final int MAX_LISTENING_SESSIONS = 64;
    public static final int DEFAULT_CAPACITY = 2_000_000;
    private static final int MAX_CAPACITY = 8_000_000;
    /** The limiter does its work on every order, but no schedule reaches it. */
    private static final int ORDERS_PER_SECOND = 2_000_000;

    private static final long MONEY_SUPPLY = 800_000_000_000_000_000L;
    private static final long INSURANCE_FUND = 1_000_000_000L;

    /** Accounts with money to spare stand behind their orders in any fall, so those trade and do not lapse. */
    private static final int FIRM_BPS = 9_000;

    private final Workload workload;
    private final Market market;
    private final IntFunction<byte[]> credentials;
    private final OperatorRequests operator;
    private final AtomicReference<Throwable> firstFailure = new AtomicReference<>();
    private long transfers;

    public Opening(Workload workload, Passwords passwords, OperatorRequests operator) {
        this(workload, sessionId -> Credential.of(passwords.of(sessionId)), operator);
    }

    public Opening(Workload workload, IntFunction<byte[]> credentials, OperatorRequests operator) {
        this.workload = workload;
        this.market = new Market(workload);
        this.credentials = credentials;
        this.operator = operator;
    }

    /** Accounts with many orders can use only three quarters of it. */
    public static int capacity(Workload workload) {
        long orders = workload.restingOrders() + (long) workload.makers() * workload.quotesPerMaker();
        return (int) Math.min(MAX_CAPACITY, Math.max(DEFAULT_CAPACITY, 2 * orders));
    }

    public void open() {
        int assets = market.assets();
        expect(operator.listAsset(Market.MARGIN_ASSET, "USD", QUOTE_DECIMALS));
        expect(operator.listAsset(Market.SPOT_QUOTE_ASSET, "EUR", QUOTE_DECIMALS));
        for (int assetId = Market.SPOT_QUOTE_ASSET + 1; assetId <= assets; assetId++) {
            expect(operator.listAsset(assetId, "COIN" + assetId, BASE_DECIMALS));
        }
        expect(operator.fundInsurance(INSURANCE_FUND, ++transfers));
        expect(operator.setCapacity(capacity(workload)));
        Market.priceFeeds(workload).forEach(id -> openSession(id, SessionKind.PriceFeed, 0, false));
        for (int index = 0; index < Market.CLEARING_SESSIONS; index++) {
            openSession(Market.clearingSessionId(index), SessionKind.Clearing, 0, false);
        }
        if (workload.hasWithdrawals()) {
            openSession(Market.CUSTODY_SESSION, SessionKind.Operator, 0, false);
        }
        OfflinePositions offline = new OfflinePositions(workload);
        for (int accountId = 1; accountId <= workload.accounts(); accountId++) {
            expect(operator.openAccount(accountId, Market.clearingSessionId(accountId), MAX_OPEN_ORDERS, MAX_ICEBERGS));
            if (!offline.isHolder(accountId)) {
                fund(accountId, assets);
            }
        }
        for (int trader = 0; trader < workload.sessions(); trader++) {
            int accountId = market.accountId(trader);
            openSession(
                    Market.sessionId(trader),
                    SessionKind.Trader,
                    accountId,
                    market.cancelsOnDisconnect(trader),
                    market.isLeveraged(accountId) ? 0 : FIRM_BPS,
                    market.placeInAccount(trader) >= MAX_LISTENING_SESSIONS);
        }
        for (int maker = 1; maker <= workload.backstopFirms(); maker++) {
            expect(operator.setBackstop(maker, MONEY_SUPPLY));
        }
        for (int number = 0; number < offline.holders(); number++) {
            OfflinePositions.Holder holder = offline.holder(number);
            expect(operator.deposit(holder.accountId(), Market.MARGIN_ASSET, holder.deposit(), ++transfers));
            openSession(holder.sessionId(), SessionKind.Trader, holder.accountId(), false, 0, false);
        }
        // Last, so that no index grows stale before its feed starts.
        Listings listings = new Listings(workload);
        for (int id = 1; id <= workload.instruments(); id++) {
            int instrumentId = id;
            expect(operator.listInstrument(listing -> listings.describe(listing, instrumentId)));
        }
        operator.awaitOutcomes(PATIENCE);
        if (firstFailure.get() != null) {
            throw new IllegalStateException("the venue refused to open the market", firstFailure.get());
        }
    }

    /** Makers share half of all the money. */
    private void fund(int accountId, int assets) {
        long supply = workload.makers() == 0 ? MONEY_SUPPLY : MONEY_SUPPLY / 2;
        long plenty = supply / (market.isMaker(accountId) ? workload.makers() : workload.accounts());
        long margin = market.isLeveraged(accountId) ? market.leveragedDeposit(accountId) : plenty;
        for (int assetId = 1; assetId <= assets; assetId++) {
            expect(operator.deposit(accountId, assetId, assetId == Market.MARGIN_ASSET ? margin : plenty, ++transfers));
        }
    }

    private void openSession(int sessionId, SessionKind kind, int accountId, boolean cancelOnDisconnect) {

        openSession(sessionId, kind, accountId, cancelOnDisconnect, 0, false);
    }

    private void openSession(
            int sessionId,
            SessionKind kind,
            int accountId,
            boolean cancelOnDisconnect,
            int firmBps,
            boolean ordersOnly) {
        byte[] credential = credentials.apply(sessionId);
        expect(operator.openSession(
                sessionId,
                kind,
                accountId,
                cancelOnDisconnect,
                ORDERS_PER_SECOND,
                ORDERS_PER_SECOND,
                credential,
                firmBps,
                ordersOnly));
    }

    private void expect(CompletableFuture<?> outcome) {
        outcome.exceptionally(failure -> {
            firstFailure.compareAndSet(null, failure);
            return null;
        });
    }
}
