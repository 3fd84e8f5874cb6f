package meridian.operator.warmup;

import java.util.ArrayList;
import java.util.List;
import meridian.core.Core;
import meridian.protocol.Credential;
import meridian.protocol.RecordKind;
import meridian.protocol.sbe.DepositEncoder;
import meridian.protocol.sbe.Flag;
import meridian.protocol.sbe.GenesisEncoder;
import meridian.protocol.sbe.IndexPriceEncoder;
import meridian.protocol.sbe.InstrumentKind;
import meridian.protocol.sbe.ListAssetEncoder;
import meridian.protocol.sbe.ListInstrumentEncoder;
import meridian.protocol.sbe.OpenAccountEncoder;
import meridian.protocol.sbe.OpenSessionEncoder;
import meridian.protocol.sbe.RiskAliveEncoder;
import meridian.protocol.sbe.SessionKind;
import meridian.protocol.sbe.StartAuctionEncoder;
import meridian.protocol.sbe.WithdrawEncoder;
import meridian.protocol.version.KnownVersions;

/** What is listed on the scratch venue, and who trades there. */
final class ScratchMarket {
    static final int OPERATOR = 1;
    static final int CLEARING_FIRM = 2;
    static final int FIRST_TRADER = 3;
    static final int TRADERS = 1_024;
    static final int MOST_OPENING_REQUESTS = 3 * TRADERS;
    static final int INSTRUMENTS = 32;
    static final long MID = 10_000;
    static final long TICK = 5;
    static final long LOT = 10;
    static final int[] WITNESSES = {1, 2, 3};

    private static final int ACCOUNTS = TRADERS / 3;
    private static final int ASSETS = 3;
    private static final int FIRST_FEED = FIRST_TRADER + TRADERS;
    private static final int FEEDS = 3;
    private static final int BOOKS_WITH_ONE_FEED = INSTRUMENTS / 2;
    private static final int UNREACHED_RATE = 1_000_000;

    private static final int ROUNDS_PER_AUCTION = 40;
    private static final int GAMBLERS = 32;
    private static final int HOARDER = FIRST_FEED + FEEDS + GAMBLERS;
    private static final int ROUNDS_PER_HOARD = 4;
    private static final long STAKE = 2 * LOT * MID;
    /** Indexes swing by this many steps of 2% to either side, which is more than a margin. */
    private static final int SWING_STEPS = 3;

    interface Sequence {
        void append(RecordKind kind, int writerId, Message payload);
    }

    private final String password = Credential.newPassword();
    private final byte[] credential = Credential.of(password);
    private final Message message = new Message();
    private final long[] feedRequests = new long[FEEDS];
    private final List<ScratchGambler> gamblers = new ArrayList<>();
    private final ScratchHoarder hoarder = new ScratchHoarder(HOARDER);
    private long operatorRequests;
    private int rounds;

    /** Of every session. */
    String password() {
        return password;
    }

    void found(Sequence sequence) {
        GenesisEncoder genesis = message.begin(new GenesisEncoder())
                .clusterVersion(KnownVersions.ALL.newest())
                .rules((short) Core.newestRules())
                .putCredential(credential, 0, Credential.LENGTH);
        for (int index = 0; index < WITNESSES.length; index++) {
            genesis.witnesses(index, (short) WITNESSES[index]);
        }
        sequence.append(RecordKind.SERVICE, WITNESSES[0], message);
    }

    void open(Sequence sequence, long venueNanos) {
        for (int id = 1; id <= ASSETS; id++) {
            message.begin(new ListAssetEncoder()).assetId((short) id).symbol("ASSET" + id);
            operate(sequence);
        }
        for (int feed = 0; feed < FEEDS; feed++) {
            openSession(sequence, FIRST_FEED + feed, SessionKind.PriceFeed, 0);
        }
        for (int id = 1; id <= INSTRUMENTS; id++) {
            list(sequence, id);
        }
        openSession(sequence, CLEARING_FIRM, SessionKind.Clearing, 0);
        for (int id = 1; id <= ACCOUNTS; id++) {
            openAccount(sequence, id);
            fund(sequence, id);
        }
        for (int trader = 0; trader < TRADERS; trader++) {
            openSession(sequence, FIRST_TRADER + trader, SessionKind.Trader, 1 + trader % ACCOUNTS);
        }
        openSession(sequence, HOARDER, SessionKind.Trader, 2);
        for (int each = 0; each < GAMBLERS; each++) {
            int accountId = ACCOUNTS + 1 + each;
            int sessionId = FIRST_FEED + FEEDS + each;
            openAccount(sequence, accountId);
            openSession(sequence, sessionId, SessionKind.Trader, accountId);
            gamblers.add(new ScratchGambler(sessionId, accountId, 2 + 4 * each % INSTRUMENTS));
        }
        for (int feed = 0; feed < FEEDS; feed++) {
            moveIndexes(sequence, venueNanos);
        }
    }

    /** The feeds take turns. A risk replica speaks too, or the perpetuals would take only closing orders. */
    void moveIndexes(Sequence sequence, long venueNanos) {
        int feed = rounds++ % FEEDS;
        for (int id = feed == 0 ? 1 : BOOKS_WITH_ONE_FEED + 1; id <= INSTRUMENTS; id++) {
            long price = index(id) + TICK * (feedRequests[feed] % 7 - 3);
            message.begin(new IndexPriceEncoder())
                    .instrumentId((short) id)
                    .price(price)
                    .observedAt(venueNanos);
            message.setClientOrderId(++feedRequests[feed]);
            sequence.append(RecordKind.REQUEST, FIRST_FEED + feed, message);
        }
        message.begin(new RiskAliveEncoder()).seenTime(venueNanos);
        sequence.append(RecordKind.SERVICE, WITNESSES[0], message);
    }

    /** Two of the busier books are in an auction for half of the time. */
    void doRarerThings(Sequence sequence) {
        message.begin(new WithdrawEncoder())
                .accountId(1 + rounds % ACCOUNTS)
                .assetId((short) (1 + rounds % ASSETS))
                .amount(1)
                .reference(operatorRequests);
        operate(sequence);
        if (rounds % ROUNDS_PER_HOARD == 0) {
            hoarder.takeTurn(sequence, rounds % ROUNDS_PER_AUCTION == ROUNDS_PER_AUCTION / 2);
        }
        if (rounds % ROUNDS_PER_AUCTION == FEEDS + 1) {
            message.begin(new StartAuctionEncoder()).millis(1_000).books(0, (short) (1 << 3 | 1 << 4));
            operate(sequence);
        }
    }

    /** One perpetual in two swings, so that orders lapse and accounts fail as they do in a crash. */
    private long index(int instrumentId) {
        int steps = Math.abs((rounds + SWING_STEPS) % (4 * SWING_STEPS) - 2 * SWING_STEPS) - SWING_STEPS;
        return instrumentId % 4 == 2 ? MID + steps * MID / 50 : MID;
    }

    void gamble(Sequence sequence, Core core) {
        for (ScratchGambler gambler : gamblers) {
            gambler.liquidate(sequence, core);
            if (core.margin(gambler.accountId()).equity() < STAKE / 10) {
                deposit(sequence, gambler.accountId(), 1, STAKE);
            }
            gambler.followTheTrend(sequence, core);
        }
    }

    /** Some books have all the feeds, and some only the first, whose prices are judged by other code. */
    private void list(Sequence sequence, int id) {
        boolean perpetual = id % 2 == 0;
        message.begin(new ListInstrumentEncoder())
                .instrumentId((short) id)
                .kind(perpetual ? InstrumentKind.Perpetual : InstrumentKind.Spot)
                .symbol("BOOK" + id)
                .baseAssetId((short) (perpetual ? 0 : ASSETS))
                .quoteAssetId((short) (perpetual ? 1 : 2))
                .tickSize(TICK)
                .lotSize(LOT)
                .maxPrice(10 * MID)
                .maxQuantity(1_000_000)
                .minNotional(1)
                .maxNotional(1_000_000 * 10 * MID)
                .referencePrice(MID)
                .bandBps((short) 2_500)
                .makerFeeBps((short) -1)
                .takerFeeBps((short) 3)
                .initialMarginBps((short) 500)
                .maintenanceMarginBps((short) 250)
                .liquidationFeeBps((short) 50)
                .fundingIntervalSeconds(1)
                .indexTimeoutMillis(id == INSTRUMENTS ? 1_000 : 15_000)
                .indexStepBps((short) 1_000)
                .tierQuantity(200 * LOT)
                .maxOpenInterest(1_000_000_000)
                .feeds(0, id <= BOOKS_WITH_ONE_FEED ? FIRST_FEED : 0)
                .allowFewerFeeds(Flag.Yes)
                .impactNotional((id % 8 == 2 ? 30_000 : 30) * LOT * MID);
        operate(sequence);
    }

    private void openAccount(Sequence sequence, int id) {
        message.begin(new OpenAccountEncoder())
                .accountId(id)
                .clearingSessionId(CLEARING_FIRM)
                .maxOpenOrders(100_000)
                .maxIcebergs(1_000);
        operate(sequence);
    }

    /** A few are poor, so that some orders lack funds or margin. */
    private void fund(Sequence sequence, int id) {
        for (int asset = 1; asset <= ASSETS; asset++) {
            deposit(sequence, id, asset, id % 50 == 0 ? 50 * LOT * MID : 1L << 45);
        }
    }

    private void deposit(Sequence sequence, int accountId, int assetId, long amount) {
        message.begin(new DepositEncoder())
                .accountId(accountId)
                .assetId((short) assetId)
                .amount(amount)
                .reference(operatorRequests);
        operate(sequence);
    }

    private void openSession(Sequence sequence, int id, SessionKind kind, int accountId) {
        message.begin(new OpenSessionEncoder())
                .sessionId(id)
                .kind(kind)
                .accountId(accountId)
                .cancelOnDisconnect(accountId % 5 == 1 ? Flag.Yes : Flag.No)
                .ordersPerSecond(id % 4 == 0 ? 0 : UNREACHED_RATE)
                .burst(UNREACHED_RATE)
                .firmBps((short) (accountId % 2 == 0 ? 0 : 5_000))
                .putCredential(credential, 0, Credential.LENGTH);
        operate(sequence);
    }

    private void operate(Sequence sequence) {
        message.setClientOrderId(++operatorRequests);
        sequence.append(RecordKind.REQUEST, OPERATOR, message);
    }
}
