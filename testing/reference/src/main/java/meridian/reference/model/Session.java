package meridian.reference.model;

import static meridian.reference.model.Numbers.between;
import static meridian.reference.model.Rejection.require;

import java.util.ArrayList;
import java.util.List;
import java.util.NavigableSet;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.function.IntUnaryOperator;
import java.util.stream.Stream;
import meridian.protocol.sbe.Flag;
import meridian.protocol.sbe.RejectReason;
import meridian.protocol.sbe.SessionKind;
import org.agrona.collections.Int2ObjectHashMap;
import org.agrona.collections.Long2ObjectHashMap;

final class Session {
    /** Oldest first. */
    final List<Order> unclaimed = new ArrayList<>();

    /** From so many orders on, a mass cancel on one instrument does not look through them all. */
    static final int MANY_ORDERS = 200;

    final int id;
    final SessionKind kind;
    /** Null unless the session is a trader's. */
    final Account account;

    boolean cancelOnDisconnect;
    boolean hungUp;
    long burst;
    long firmBps;
    final Long2ObjectHashMap<Order> ordersByRef = new Long2ObjectHashMap<>();
    long passwordMark;
    int epoch;
    boolean loggedIn;
    boolean disabled;
    boolean ordersOnly;
    boolean readOnly;
    boolean isKey;
    /** Whether a loss of records has come since it was given its credential. */
    boolean outlivedALoss;

    int roles;
    boolean speaksFix;
    boolean locked;
    boolean outdated;
    long requests;
    long responses;
    /** The last client order IDs of its request ends. */
    final NavigableSet<Long> requestEnds = new TreeSet<>();
    /** 0 while it is off. */
    long timerNanos;

    // Of a Clearing session, or a Trader that speaks FIX.
    Session firm = this;
    String senderCompId = "";
    long clearingMessages;
    long sinceLastReport;
    long logon;
    long received;
    long owesBefore;
    long resumeLimit;
    long reportsKept;
    long origin;
    long firstUnconfirmed;
    long resetAt;
    long lastRepeat;
    long firstLostReport;
    boolean toldOfLoss;
    long logonSendingTime;
    long logonLag;
    long setBackBefore;
    long setBack;
    long overtakenLag;

    // Of a firm's first session.
    final List<Session> laterSessions = new ArrayList<>();
    long reports;

    /** 0 for a session that has no rate limit. */
    private long intervalNanos;

    long perSecond;

    private long dueNanos;

    /** By instrument, and then by order ID. Null until there has been one. */
    private SortedMap<Integer, List<Order>> quotes;

    /** The same orders, by instrument and then by reference. Null until there have been many. */
    private Int2ObjectHashMap<Long2ObjectHashMap<Order>> ordersByInstrument;

    Session(
            int id,
            SessionKind kind,
            Account account,
            boolean cancelOnDisconnect,
            long ordersPerSecond,
            long burst,
            long firmBps) {
        this.id = id;
        this.kind = kind;
        this.account = account;
        setTerms(cancelOnDisconnect, ordersPerSecond, burst, firmBps);
    }

    static boolean areInRange(Flag cancelOnDisconnect, long ordersPerSecond, long burst, long firmBps) {
        return Numbers.isKnown(cancelOnDisconnect)
                && between(ordersPerSecond, 0, Numbers.SECOND)
                && burst >= 1
                && between(firmBps, 0, 9_000);
    }

    void setTerms(boolean cancels, long ordersPerSecond, long newBurst, long newFirmBps) {
        cancelOnDisconnect = cancels;
        burst = newBurst;
        perSecond = ordersPerSecond;
        firmBps = newFirmBps;
        intervalNanos = ordersPerSecond == 0 ? 0 : Numbers.SECOND / ordersPerSecond;
    }

    void setCredential(IntUnaryOperator byteAt) {
        passwordMark = 0;
        outlivedALoss = false;
        for (int place = 0; place < 8; place++) {
            passwordMark |= ((byteAt.applyAsInt(8 + place) ^ byteAt.applyAsInt(40 + place)) & 0xFFL) << 8 * place;
        }
    }

    /** Returns whether it had one that covers no open order. */
    boolean forgetRequestEnd(boolean keepsOldest) {
        NavigableSet<Long> spare = new TreeSet<>(requestEnds);
        if (keepsOldest) {
            spare.pollFirst();
        }
        for (Order order : ordersByRef.values()) {
            Long covering = requestEnds.ceiling(order.ref % MassQuotes.REF_PER_ENTRY);
            if (covering != null) {
                spare.remove(covering);
            }
        }
        return !spare.isEmpty() && requestEnds.remove(spare.last());
    }

    void limitResuming() {
        if ((kind == SessionKind.Clearing || speaksFix) && resumeLimit == 0) {
            resumeLimit = clearingMessages + 1;
            reportsKept = firm.reports;
        }
    }

    boolean timerHasRunOut(Venue venue) {
        return timerNanos != 0 && (venue.nowNanos > timerNanos || venue.rollingBack);
    }

    void forgiveSpending(long nowNanos) {
        dueNanos = Math.min(dueNanos, nowNanos);
    }

    boolean isRateLimited() {
        return intervalNanos != 0;
    }

    boolean hasAllowance(long nowNanos, long aheadIfUnlimitedNanos) {
        return dueNanos - nowNanos <= (isRateLimited() ? (burst - 1) * intervalNanos : aheadIfUnlimitedNanos);
    }

    void checkAllowance(long nowNanos, long aheadIfUnlimitedNanos) {
        long waitNanos = isRateLimited() ? dueNanos - nowNanos - (burst - 1) * intervalNanos : 0;
        require(hasAllowance(nowNanos, aheadIfUnlimitedNanos), RejectReason.RateLimit, perSecond, waitNanos);
    }

    void spend(int units, long nowNanos) {
        pay(units * intervalNanos, nowNanos);
    }

    /** @param eights how many full eights of meetings an order has had */
    void spendOnMeetings(int eights, long nowNanos) {
        pay(Math.max(Math.min(eights, burst) * intervalNanos, eights * 80_000L), nowNanos);
    }

    private void pay(long costNanos, long nowNanos) {
        if (costNanos != 0) {
            dueNanos = Math.max(dueNanos, nowNanos) + costNanos;
        }
    }

    /** In the order of "Cancelling many". */
    Stream<Order> quotes() {
        return quotes == null ? Stream.empty() : quotes.values().stream().flatMap(List::stream);
    }

    /** By ascending order ID. */
    List<Order> quotesOn(Instrument instrument) {
        quotes = quotes == null ? new TreeMap<>() : quotes;
        return quotes.computeIfAbsent(instrument.id, none -> new ArrayList<>());
    }

    void add(Order order) {
        if (order.isQuote()) {
            quotesOn(order.instrument).add(order);
        }
        ordersByRef.put(order.ref, order);
        if (ordersByInstrument != null) {
            index(order);
        } else if (ordersByRef.size() >= MANY_ORDERS) {
            ordersByInstrument = new Int2ObjectHashMap<>();
            ordersByRef.values().forEach(this::index);
        }
    }

    void remove(Order order) {
        if (order.isQuote()) {
            quotesOn(order.instrument).remove(order);
        }
        ordersByRef.remove(order.ref);
        if (ordersByInstrument != null) {
            indexOf(order.instrument.id).remove(order.ref);
        }
    }

    private void index(Order order) {
        indexOf(order.instrument.id).put(order.ref, order);
    }

    private Long2ObjectHashMap<Order> indexOf(int instrumentId) {
        return ordersByInstrument.computeIfAbsent(instrumentId, none -> new Long2ObjectHashMap<>());
    }

    /** In no particular order. */
    Stream<Order> ordersOn(int instrumentId) {
        if (ordersByInstrument != null && instrumentId != Cancelling.ALL_INSTRUMENTS) {
            return indexOf(instrumentId).values().stream();
        }
        return ordersByRef.values().stream()
                .filter(order -> instrumentId == Cancelling.ALL_INSTRUMENTS || order.instrument.id == instrumentId);
    }
}
