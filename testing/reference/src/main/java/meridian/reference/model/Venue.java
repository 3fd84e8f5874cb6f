package meridian.reference.model;

import static meridian.reference.model.Rejection.require;

import java.util.ArrayList;
import java.util.BitSet;
import java.util.Comparator;
import java.util.HashSet;
import java.util.List;
import java.util.NavigableSet;
import java.util.Set;
import java.util.TreeSet;
import meridian.protocol.sbe.InstrumentStatus;
import meridian.protocol.sbe.RejectReason;
import meridian.protocol.sbe.SessionKind;

/** Everything that the venue remembers, and the record that it is working on. */
final class Venue {
    final ById<Asset> assets = new ById<>();
    final ById<Instrument> instruments = new ById<>();
    final ById<Account> accounts = new ById<>();
    /** The same accounts, for visiting them without the gaps between their IDs. */
    final List<Account> everyAccount = new ArrayList<>();

    final BitSet accountIds = new BitSet();

    final ById<Session> sessions = new ById<>();
    final Set<Integer> witnesses = new HashSet<>();
    final Set<Order> icebergs = new HashSet<>();
    final NavigableSet<Order> expiring = new TreeSet<>(
            Comparator.<Order>comparingLong(order -> order.expiresAt).thenComparing(Order.BY_ID));
    final Fees fees = new Fees(this);
    final Tags tags = new Tags(this);
    final PriceLog priceLog = new PriceLog();
    final Memory memory = new Memory(this);
    final Disks disks = new Disks();
    final Leverages leverages = new Leverages(this);
    final Backstop backstop = new Backstop(this);
    final Attachments attachments = new Attachments(this);
    final BustDebts bustDebts = new BustDebts(this);
    final Earmarks earmarks = new Earmarks(this);
    final long[] caseCounts = new long[Case.values().length];
    /** 0 before Genesis. */
    int rules;

    int version = Governance.FIRST_VERSION;
    int finalVersion = Governance.FIRST_VERSION;
    boolean rollingBack;
    int capacity = 2_000_000;
    int openOrders;
    int waitingOrders;
    int quotes;
    int highestAccountId;
    boolean withdrawalsFrozen;
    boolean accessUnconfirmed;
    boolean clocksInDoubt;
    long insuranceFund;
    /** The sum of the balances in the margin asset, and of the isolated margins, that are below 0. */
    long negativeBalances;
    /** Less what was paid to balances. */
    long fundingTaken;
    /** Of the fills made by delisting: buys less sells. */
    long delistedNotional;

    /** 0 before the first timeline. */
    long timelineId;

    /** Whether the witnesses have voted against the present record. */
    boolean isRejected;

    long versionChangedAt;

    /** The same, but counting changes to and from version 7. */
    long anyVersionChangeAt;

    final Lines lines = new Lines();

    boolean isLaterTimeline;
    boolean hasLostRecords;
    boolean isTimelineMeasured;
    long timelineStartNanos;

    /** The book on which the present record is to end with a step, or null. */
    Instrument firstTriggered;

    /** Null unless the present record is a {@code FixRequest} in turn. */
    FixMessage fixMessage;

    /** A clock that stands still during outages. */
    long runningNanos;

    /** Whether the order that is being matched is a stop that has just been released. */
    boolean releasing;

    long lastExecutionId;
    long sequence;
    long nowNanos;
    long dueNanos;
    long riskSeenNanos;
    long rollCallsStoppedUntilNanos;

    /** Null unless it has been worked out since the last record that could change it. */
    private Long allTrustedUntilNanos;

    Asset asset(int id) {
        return found(assets.get(id), RejectReason.UnknownAsset);
    }

    Instrument instrument(int id) {
        return found(instruments.get(id), RejectReason.UnknownInstrument);
    }

    /** For an amendment or an auction. */
    Instrument changeable(int id) {
        Instrument book = instrument(id);
        require(
                book.status != InstrumentStatus.Delisted && book.status != InstrumentStatus.Uncrossing,
                RejectReason.InstrumentNotOpen);
        return book;
    }

    Account account(int id) {
        return found(accounts.get(id), RejectReason.UnknownAccount);
    }

    Session session(int id) {
        return found(sessions.get(id), RejectReason.UnknownSession);
    }

    boolean isClearingSession(int id) {
        return sessions.containsKey(id) && sessions.get(id).kind == SessionKind.Clearing;
    }

    /** While this holds, nobody is unpriced. */
    boolean trustsEveryIndex() {
        if (allTrustedUntilNanos == null) {
            long until = Long.MAX_VALUE;
            for (Instrument instrument : instruments.values()) {
                if (instrument.perpetual && instrument.status != InstrumentStatus.Delisted) {
                    until = Math.min(until, instrument.trustedUntilNanos());
                }
            }
            allTrustedUntilNanos = until;
        }
        return nowNanos <= allTrustedUntilNanos;
    }

    /** Section 12, "Triggering". */
    void lookAtSources(Instrument instrument) {
        if (instrument.waiting.look() && firstTriggered == null) {
            firstTriggered = instrument;
        }
    }

    void requireNoRollback() {
        require(!rollingBack, RejectReason.FeatureNotActive);
    }

    /** For what leaves lasting state. */
    void requireFinal(int needed) {
        require(finalVersion >= needed, RejectReason.FeatureNotActive);
    }

    /** For an order of the venue's own, whose first execution is the next. */
    long imposedOrderId(boolean liquidates) {
        return version >= 5 ? (liquidates ? 8 : 9) * 1_000_000_000_000_000_000L + lastExecutionId + 1 : sequence;
    }

    long timelineInReports() {
        return isLaterTimeline ? Math.floorMod(timelineId, 1L << 40) : 0;
    }

    void forgetTrust() {
        allTrustedUntilNanos = null;
    }

    /** Every change to a balance goes through here. */
    void credit(Account account, int assetId, long amount) {
        negativeBalances -= Math.min(0, account.collateral.balance);
        account.change(assetId, amount, 0);
        negativeBalances += Math.min(0, account.collateral.balance);
    }

    /** Section 8. */
    boolean riskIsCurrent() {
        return nowNanos <= riskSeenNanos + 6 * Numbers.SECOND;
    }

    /** Section 8. */
    long cover() {
        Asset marginAsset = assets.get(Numbers.MARGIN_ASSET);
        long cover = insuranceFund + (marginAsset == null ? 0 : marginAsset.fees);
        for (Account account : everyAccount) {
            for (Pool pool : account.pools()) {
                cover = Math.addExact(cover, Math.min(0, pool.equity()));
            }
        }
        return cover;
    }

    /** Section 3. A liquidation is no trader's order. */
    boolean isCutShort(Order order) {
        return order.session != null
                && !releasing
                && (order.account.dueNanos - nowNanos > Numbers.SECOND || dueNanos - nowNanos > Numbers.SECOND * 5 / 4);
    }

    void count(Case reached) {
        caseCounts[reached.ordinal()]++;
    }

    void countIf(boolean condition, Case reached) {
        if (condition) {
            count(reached);
        }
    }

    /** A check whose reason is shared with others, so that its failures are counted apart. */
    void check(boolean condition, RejectReason otherwise, Case failure) {
        countIf(!condition, failure);
        require(condition, otherwise);
    }

    static <T> T found(T thing, RejectReason otherwise) {
        require(thing != null, otherwise);
        return thing;
    }
}
