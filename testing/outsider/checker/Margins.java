import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;

/**
 * Margin on the perpetuals, by docs/rules.md, sections 7 and 8. Marks come from the feeds, open orders from traders' own responses, and positions
 * from the ledger. It judges new orders, liquidations and answers. It does not predict matching, or how much is liquidated.
 */
final class Margins {
    private static final int BUY = 1, GOOD_TILL_CANCEL = 1, POST_ONLY = 4, INSUFFICIENT_MARGIN = 18, TO_MAKE_WAY = 7, FOR_A_LIQUIDATION = 9;
    private static final long[] NO_POSITION = new long[3];

    private record Event(int session, byte[] message) {
        long sequence() { return Bytes.i64(message, 0); }
    }

    private record Order(int book, int side, long price, long total, long open, long reservedMark, boolean reduceOnly) {
        Order with(long newTotal, long newOpen) { return new Order(book, side, price, newTotal, newOpen, reservedMark, reduceOnly); }
        long hold() { return Math.abs(price - reservedMark) * open * Market.MULTIPLIER + price * open * Market.MULTIPLIER * Market.TAKER_BPS / 10_000; }
    }

    private static final class Account {
        /** By session and order reference. */
        final Map<List<Long>, Order> orders = new HashMap<>();
        /** By book and side: of all orders, and of those that are reduce-only. */
        final long[][] open = new long[2][3], reducing = new long[2][3];
        long distressedSince, lastTraded;
    }

    private final Checker checker;
    private final Market market;
    private final Ledger ledger;
    private final Map<Integer, Account> accounts = new HashMap<>();
    private final List<Event> events = new ArrayList<>();
    private final long[] marks = {Market.MID, Market.MID};
    private int applied;

    Margins(Checker checker, Ledger ledger) {
        this.checker = checker;
        this.ledger = ledger;
        market = checker.market;
        for (int session = Market.FIRST_TRADER + market.spotSessions; session < market.endOfSessions(); session++) {
            accounts.computeIfAbsent(Market.account(session), id -> new Account());
            Tape.Numbered history = checker.sessions.all[session].history;
            for (int number = 1; number <= history.last; number++) events.add(new Event(session, checker.tape.bytes(history.get(number))));
        }
        for (int book = market.spotBooks + 1; book <= market.books(); book++)
            for (int number = 1; number <= checker.feeds.histories[book].last; number++) {
                byte[] message = checker.tape.bytes(checker.feeds.histories[book].get(number));
                if (Bytes.template(message) == Bytes.UPDATE) events.add(new Event(0, message));
            }
        events.sort(Comparator.comparingLong(Event::sequence));
    }

    long mark(int book) { return marks[place(book)]; }
    private int place(int book) { return book - market.spotBooks - 1; }
    private Account of(int session) { return accounts.get(Market.account(session)); }

    /** The ledger must stand just before that record, since all that the record does is judged by the figures before it. */
    void onRecord(long sequence) {
        int first = applied;
        while (applied < events.size() && events.get(applied).sequence() <= sequence) applied++;
        List<Event> record = new ArrayList<>();
        boolean acceptsClose = events.subList(first, applied).stream().anyMatch(this::acceptsClose);
        for (Event event : events.subList(first, applied)) {
            if (fromSix(event) ? acceptsClose && givesWay(event) : makesWay(event)) apply(event);
            else record.add(event);
        }
        for (Event event : record) if (Bytes.template(event.message) == Bytes.FILLED && Bytes.i64(event.message, 24) != 0) of(event.session).lastTraded = sequence;
        record.forEach(this::judge);
        if (market.closes) judgeReductions(record);
        record.forEach(this::apply);
    }

    private static int version(Event event) { return Bytes.i16(event.message, -2); }
    private static boolean fromSix(Event event) { return version(event) >= 6; }

    private boolean acceptsClose(Event event) {
        return Bytes.template(event.message) == Bytes.ACCEPTED && Bytes.isReduceOnly(request(event.session, Bytes.i64(event.message, 16)));
    }

    /** From version 6, a close is judged without any of the excess, which is cancelled or reduced before it is accepted. */
    private static boolean givesWay(Event event) {
        int template = Bytes.template(event.message);
        return template == Bytes.REPLACED || template == Bytes.CANCELLED && Bytes.u8(event.message, 40) == TO_MAKE_WAY;
    }

    /** In version 5, a close is judged without the plain orders that are cancelled for it. */
    private boolean makesWay(Event event) {
        if (Bytes.template(event.message) != Bytes.CANCELLED || Bytes.u8(event.message, 40) != TO_MAKE_WAY) return false;
        Order order = of(event.session).orders.get(List.of((long) event.session, Bytes.i64(event.message, 24)));
        return order != null && !order.reduceOnly;
    }

    private void judge(Event event) {
        byte[] message = event.message;
        switch (Bytes.template(message)) {
            case Bytes.UPDATE -> accounts.forEach((id, account) -> watch(id, account, Bytes.i64(message, 8)));
            case Bytes.ACCEPTED -> judgeOrder(event, true);
            case Bytes.REJECTED -> { if (List.of(INSUFFICIENT_MARGIN, Bytes.WOULD_NOT_REDUCE, Gates.NO_PRICE_QUORUM, Gates.NO_RISK_REPLICA).contains(Bytes.u8(message, 24))) judgeOrder(event, false); }
            case Bytes.LIQUIDATED -> { if (Bytes.i64(message, 26) != 0) judgeLiquidation(event); }
            case Bytes.CANCELLED -> { if (Bytes.u8(message, 40) == FOR_A_LIQUIDATION) judgeLiquidation(event); }
            default -> { }
        }
    }

    /** An account that stays below maintenance must be liquidated again and again. The limit is that of Queries, which sees only a sample. */
    private void watch(int id, Account account, long now) {
        long since = account.distressedSince;
        if (equity(id) >= required(id, false)) account.distressedSince = 0;
        else if (since == 0) account.distressedSince = now;
        else if (checker.timing.counted(since, now, true) > 2 * Timing.LIMIT && !checker.timing.touches("deaf", since, now)) {
            checker.findings.broken("not-liquidated", () -> "by its fills, account " + id + " was below maintenance for " + (now - since) / Bytes.MS + " ms, from " + checker.timing.where(since));
            account.distressedSince = now;
        }
    }

    /** In a roll call, an account can lose its health as the maker of an earlier liquidation in the same record. */
    private void judgeLiquidation(Event event) {
        of(event.session).distressedSince = 0;
        if (of(event.session).lastTraded != event.sequence() && equity(event.session) >= required(event.session, false)) report("healthy-liquidated", event);
    }

    private byte[] request(int session, long clientId) { return checker.tape.bytes(checker.sessions.all[session].contents.get(clientId)); }

    /** No fill of a reduce-only order may open or enlarge a position. */
    private void judgeReductions(List<Event> record) {
        Map<List<Integer>, Long> sizes = new HashMap<>();
        for (Event fill : record.stream().filter(event -> Bytes.template(event.message) == Bytes.FILLED).sorted(Comparator.comparingLong(event -> Bytes.i64(event.message, 32))).toList()) {
            int book = Bytes.i16(fill.message, 40);
            long ref = Bytes.i64(fill.message, 24), change = Bytes.i64(fill.message, 52) * (Bytes.u8(fill.message, 42) == BUY ? 1 : -1);
            long size = position(fill.session, book)[0] + sizes.merge(List.of(Market.account(fill.session), book), change, Long::sum);
            if (ref == 0 || !Bytes.isReduceOnly(request(fill.session, ref))) continue;
            checker.findings.count("fills of reduce-only orders", 1);
            if (Long.signum(size) == Long.signum(change)) report("wrong-close", fill);
        }
    }

    private void judgeOrder(Event event, boolean accepted) {
        int id = event.session;
        byte[] request = request(id, Bytes.i64(event.message, 16));
        if (Bytes.template(request) != Bytes.NEW) return;
        Order order = order(Bytes.i16(request, 16), Bytes.u8(request, 18), Bytes.i64(request, 23), Bytes.i64(request, 31), Bytes.i64(request, 31), Bytes.isReduceOnly(request));
        long[] open = of(id).open[place(order.book)];
        long size = position(id, order.book)[0], opposite = Math.max(0, order.side == BUY ? -size : size);
        long counted = open[order.side] - of(id).reducing[place(order.book)][order.side] + order.open <= opposite ? 0 : order.open;
        boolean mayRest = Bytes.u8(request, 20) == GOOD_TILL_CANCEL || Bytes.u8(request, 20) == POST_ONLY;
        boolean wouldNotReduce = order.reduceOnly && (mayRest ? open[order.side] : 0) + order.open > opposite;
        if (wouldNotReduce != (!accepted && Bytes.u8(event.message, 24) == Bytes.WOULD_NOT_REDUCE)) report("wrong-close", event);
        if (wouldNotReduce) return;
        if (accepted || Bytes.u8(event.message, 24) != INSUFFICIENT_MARGIN) {
            checker.gates.judge(order.book, counted == 0, event.message);
            if (!accepted) return;
        }
        checker.findings.count(accepted ? "orders with enough margin" : "orders without", 1);
        if (counted == 0 && version(event) >= 7) {
            judgeClose(event, order, mayRest, accepted);
            return;
        }
        open[order.side] += counted;
        boolean covered = equity(id) - order.hold() >= required(id, true);
        open[order.side] -= counted;
        boolean mayClose = counted == 0 && order.hold() <= margin(order.book, order.open, Market.MAINTENANCE_BPS) && equity(id) - (mayRest ? order.hold() : 0) >= required(id, false);
        boolean withinBudget = fromSix(event) && counted == 0 && !mayRest && equity(id) >= required(id, false) && order.hold() <= budget(id, order);
        // Neither cover nor a budget helps a closing order while an index is not trusted, which is not followed here.
        if (accepted ? !covered && !mayClose && !withinBudget : mayClose || covered && counted != 0) report("wrong-margin", event);
    }

    /** From version 7. Whether the account is unpriced is not followed here, so it may have the larger budget, and must have the smaller. */
    private void judgeClose(Event event, Order order, boolean mayRest, boolean accepted) {
        int id = event.session;
        long equity = equity(id), listed = required(id, true), maintenance = required(id, false), exposure = exposure(id, order.book);
        long least = margin(order.book, order.open, Market.MAINTENANCE_BPS);
        long keepsInitial = Math.max(0, equity - listed) + margin(order.book, order.open, rate(Market.INITIAL_BPS, exposure));
        long share = equity >= listed ? keepsInitial : Math.max(0, equity) * margin(order.book, order.open, rate(Market.MAINTENANCE_BPS, exposure)) / maintenance;
        boolean healthy = equity >= maintenance, standing = mayRest ? equity - order.hold() >= maintenance : equity >= 0;
        boolean mayPass = equity - order.hold() >= listed || standing && order.hold() <= (healthy ? Math.max(least, Math.min(share, keepsInitial)) : share);
        boolean mustPass = standing && order.hold() <= (healthy ? least : Math.min(least, share));
        if (accepted && !healthy) checker.findings.count("closes below maintenance", 1);
        if (accepted ? !mayPass : mustPass || Bytes.i64(event.message, 33) != equity - listed || Bytes.i64(event.message, 41) != order.hold()) report("wrong-margin", event);
    }

    /** Of a close that may not rest, in version 6. */
    private long budget(int id, Order order) {
        long exposure = exposure(id, order.book);
        return Math.min(equity(id) - required(id, false) + margin(order.book, order.open, rate(Market.MAINTENANCE_BPS, exposure)),
                Math.max(0, equity(id) - required(id, true)) + margin(order.book, order.open, rate(Market.INITIAL_BPS, exposure)));
    }

    private void report(String check, Event event) {
        checker.findings.broken(check, () -> "session " + event.session + " had an equity of " + equity(event.session) + " and margins of " + required(event.session, true) + " and "
                + required(event.session, false) + ", " + checker.timing.where(Bytes.i64(event.message, 8)) + ": " + Findings.hex(event.message));
    }

    private void apply(Event event) {
        byte[] message = event.message;
        int template = Bytes.template(message);
        if (template == Bytes.UPDATE) marks[place(Bytes.i16(message, 16))] = Bytes.i64(message, 36);
        if (template == Bytes.ACCEPTED)
            put(event.session, Bytes.i64(message, 16), order(Bytes.i16(message, 24), Bytes.u8(message, 26), Bytes.i64(message, 27), Bytes.i64(message, 35), Bytes.i64(message, 35),
                    Bytes.isReduceOnly(request(event.session, Bytes.i64(message, 16)))));
        if (template != Bytes.FILLED && template != Bytes.CANCELLED && template != Bytes.REPLACED) return;
        long ref = Bytes.i64(message, 24);
        Order old = of(event.session).orders.get(List.of((long) event.session, ref));
        if (old == null) {
            if (ref != 0) report("wrong-margin", event);
        } else if (template != Bytes.REPLACED) put(event.session, ref, old.with(old.total, template == Bytes.FILLED ? Bytes.i64(message, 60) : 0));
        else if (Bytes.i64(message, 32) == old.price && Bytes.i64(message, 40) < old.total)
            put(event.session, ref, old.with(Bytes.i64(message, 40), Bytes.i64(message, 48)));
        else put(event.session, ref, order(old.book, old.side, Bytes.i64(message, 32), Bytes.i64(message, 40), Bytes.i64(message, 48), old.reduceOnly));
    }

    private Order order(int book, int side, long price, long total, long open, boolean reduceOnly) {
        return new Order(book, side, price, total, open, side == BUY ? Math.min(price, mark(book)) : Math.max(price, mark(book)), reduceOnly);
    }

    private void put(int session, long ref, Order order) {
        Account account = of(session);
        Order old = order.open == 0 ? account.orders.remove(List.of((long) session, ref)) : account.orders.put(List.of((long) session, ref), order);
        account.open[place(order.book)][order.side] += order.open - (old == null ? 0 : old.open);
        if (order.reduceOnly) account.reducing[place(order.book)][order.side] += order.open - (old == null ? 0 : old.open);
        ledger.of(session).holds[Market.MARGIN] += order.hold() - (old == null ? 0 : old.hold());
    }

    private long[] position(int id, int book) { return ledger.of(id).positions.getOrDefault(book, NO_POSITION); }
    private long margin(int book, long quantity, long rate) { return -Math.floorDiv(-mark(book) * quantity * Market.MULTIPLIER * rate, 10_000); }
    int openOrders(int id) { return of(id).orders.size(); }
    long free(int id) { return Math.min(ledger.of(id).free(Market.MARGIN), equity(id) - required(id, true)); }

    long equity(int id) {
        long equity = ledger.of(id).free(Market.MARGIN);
        for (int book = market.spotBooks + 1; book <= market.books(); book++) equity += mark(book) * position(id, book)[0] * Market.MULTIPLIER - position(id, book)[1] - ledger.owed(book, position(id, book));
        return equity;
    }

    /** The initial margin, or else the maintenance margin. */
    long required(int id, boolean initial) {
        long sum = 0;
        for (int book = market.spotBooks + 1; book <= market.books(); book++) {
            long exposure = exposure(id, book);
            sum += margin(book, exposure, rate(initial ? Market.INITIAL_BPS : Market.MAINTENANCE_BPS, exposure));
        }
        return sum;
    }

    private long exposure(int id, int book) {
        long size = position(id, book)[0];
        long[] open = of(id).open[place(book)];
        return Math.max(open[BUY] + Math.max(size, 0), open[3 - BUY] + Math.max(-size, 0));
    }

    private static long rate(long listedBps, long exposure) { return listedBps * (2 + Math.min(18, (exposure - 1) / Market.TIER)) / 2; }
}
