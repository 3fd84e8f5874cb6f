package meridian.harness.traffic;

import java.util.List;
import java.util.stream.IntStream;
import meridian.harness.workload.Fault;
import meridian.harness.workload.Workload;

/** The venue that a workload implies: who trades what, at which prices and with how much money. */
public final class Market {
    public static final int OPERATOR_SESSION = 1;
    public static final int PRICE_FEED_SESSION = 2;
    public static final int CLEARING_SESSIONS = 4;
    /** It is opened only for a workload with withdrawals. */
    public static final int CUSTODY_SESSION = 100;

    static final int MARGIN_ASSET = 1;
    /** Not the margin asset, so that an account without margin to spare can still trade spot. */
    static final int SPOT_QUOTE_ASSET = 2;

    public static final long TICK = 5;
    public static final long LOT = 10;
    public static final int MEAN_ORDER_LOTS = 10;
    static final int INITIAL_MARGIN_BPS = 500;
    static final int LEVERAGED_POSITION_LOTS = 100 * MEAN_ORDER_LOTS;

    private static final List<Integer> THREE_PRICE_FEEDS = List.of(PRICE_FEED_SESSION, 98, 99);
    private static final int FIRST_CLEARING_SESSION = 3;
    private static final int FIRST_TRADER_SESSION = 101;
    /** Books share base assets, because every account needs a deposit of each. */
    private static final int MAX_BASE_ASSETS = 6;

    private static final int LEVERAGED_ONE_IN = 10;
    private static final int CANCEL_ON_DISCONNECT_ONE_IN = 5;
    private static final long LOWEST_MID_TICKS = 2_000;
    private static final int MID_IN_BOOK_DEPTHS = 20;

    private final Workload workload;
    private final int[] perpetualIds;

    /** A switch to cluster version 7 leaves a perpetual with a lone feed only closing orders, so a workload that has one has three. */
    public static List<Integer> priceFeeds(Workload workload) {
        return workload.has(Fault.Action.ACTIVATE_VERSION) ? THREE_PRICE_FEEDS : List.of(PRICE_FEED_SESSION);
    }

    public Market(Workload workload) {
        this.workload = workload;
        perpetualIds = IntStream.rangeClosed(1, workload.instruments())
                .filter(this::isPerpetual)
                .toArray();
    }

    public static int sessionId(int trader) {
        return FIRST_TRADER_SESSION + trader;
    }

    public static int clearingSessionId(int index) {
        return FIRST_CLEARING_SESSION + index % CLEARING_SESSIONS;
    }

    public long mid(int instrumentId, double priceFactor) {
        long lowestTicks = Math.max(LOWEST_MID_TICKS, (long) MID_IN_BOOK_DEPTHS * workload.bookLevels());
        long openingTicks = lowestTicks + instrumentId * 37L % 100 * lowestTicks / 100;
        return Math.max(2, Math.round(openingTicks * priceFactor)) * TICK;
    }

    /** Perpetuals are spread evenly over the busy and the quiet books. */
    public boolean isPerpetual(int instrumentId) {
        double share = workload.perpetualShare();
        return Math.round(instrumentId * share) > Math.round((instrumentId - 1) * share);
    }

    /** The busiest first. */
    int[] perpetualIds() {
        return perpetualIds.clone();
    }

    int perpetuals() {
        return perpetualIds.length;
    }

    public String symbol(int instrumentId) {
        return "B" + instrumentId + (isPerpetual(instrumentId) ? "-PERP" : "-EUR");
    }

    /** They are numbered from 1. */
    public int assets() {
        return SPOT_QUOTE_ASSET + baseAssets();
    }

    int baseAssets() {
        return Math.min(MAX_BASE_ASSETS, workload.instruments() - perpetualIds.length);
    }

    int baseAssetId(int instrumentId) {
        return isPerpetual(instrumentId) ? 0 : SPOT_QUOTE_ASSET + 1 + instrumentId % baseAssets();
    }

    /** The first traders are the makers. Each has an account to itself, and the others are dealt to the rest. */
    int accountId(int trader) {
        int makers = workload.makers();
        return 1 + (trader < makers ? trader : makers + (trader - makers) % (workload.accounts() - makers));
    }

    /** From 0, among the sessions of its account. */
    int placeInAccount(int trader) {
        return Math.max(0, trader - workload.makers()) / (workload.accounts() - workload.makers());
    }

    boolean isMaker(int accountId) {
        return accountId <= workload.makers();
    }

    boolean cancelsOnDisconnect(int trader) {
        return trader % CANCEL_ON_DISCONNECT_ONE_IN == CANCEL_ON_DISCONNECT_ONE_IN - 2;
    }

    boolean isLeveraged(int accountId) {
        return perpetualIds.length > 0
                && !isMaker(accountId)
                && (accountId - workload.makers()) % LEVERAGED_ONE_IN == 0;
    }

    /** Leveraged accounts come in pairs, one long and one short, that open their positions against each other. */
    boolean isLong(int leveragedAccountId) {
        return (leveragedAccountId - workload.makers()) / LEVERAGED_ONE_IN % 2 == 1;
    }

    int leveragedInstrumentId(int leveragedAccountId) {
        return perpetualIds[pair(leveragedAccountId) % perpetualIds.length];
    }

    /** From 5.5% to 8% of the position, so that moves of 3% to 5.5% reach the maintenance margin. */
    long leveragedDeposit(int leveragedAccountId) {
        long notional = mid(leveragedInstrumentId(leveragedAccountId), 1) * LEVERAGED_POSITION_LOTS * LOT;
        return notional * (INITIAL_MARGIN_BPS + 50 + pair(leveragedAccountId) % 11 * 25) / 10_000;
    }

    private int pair(int leveragedAccountId) {
        return ((leveragedAccountId - workload.makers()) / LEVERAGED_ONE_IN - 1) / 2;
    }
}
