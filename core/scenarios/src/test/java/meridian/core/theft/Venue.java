package meridian.core.theft;

import java.util.List;
import java.util.function.Supplier;
import java.util.stream.IntStream;
import meridian.core.fixture.Sender;
import meridian.core.theft.Request.Kind;
import meridian.core.trading.Liquidations;
import meridian.core.view.ExchangeView;
import meridian.protocol.sbe.Flag;
import meridian.protocol.sbe.InstrumentStatus;
import meridian.protocol.sbe.ListInstrumentEncoder;
import meridian.protocol.sbe.MarginMode;
import meridian.protocol.sbe.OpenAccountEncoder;
import meridian.protocol.sbe.OpenSubAccountEncoder;
import meridian.protocol.sbe.OrderType;
import meridian.protocol.sbe.RejectReason;
import meridian.protocol.sbe.SessionKind;
import meridian.protocol.sbe.SetLeverageEncoder;
import meridian.protocol.sbe.Side;
import meridian.protocol.sbe.TimeInForce;

/** A fresh core with a scenario's books and accounts. Every record sent through it is judged, and no time passes by itself. */
final class Venue {
    private static final int MAX_OPEN_ORDERS = 2_000;

    final Ledger ledger;
    /** For the thieves to look at. They may believe its margin figures; the judges do not. */
    final ExchangeView view;

    private final Verdict verdict;
    private final Transcript transcript;
    final Bookkeeper bookkeeper;
    final Sender send;
    /** It looks at the core, and so judges only whole records. */
    private final Judge moneyJudge;

    private final List<Judge> judges;
    private final boolean hasBackstop;
    private Request current;

    Venue(Scenario scenario, Driver.Factory drivers, Verdict verdict, Transcript transcript) {
        this.verdict = verdict;
        this.transcript = transcript;
        ledger = new Ledger(scenario);
        hasBackstop = scenario.backstops();
        bookkeeper = new Bookkeeper(ledger, verdict, transcript, next -> {
            endRequest();
            beginRequest(next);
        });
        Driver driver = drivers.start(bookkeeper);
        view = driver.view();
        send = new Sender(driver.records());
        moneyJudge = new MoneyJudge(view, ledger, verdict);
        judges = List.of(
                new TheftJudge(ledger, verdict),
                new MarginJudge(ledger, verdict),
                new PriceJudge(ledger, verdict, send::nowNanos));
        open(scenario);
    }

    private void open(Scenario scenario) {
        send.genesis(scenario.rules());
        send.listAsset(Scenario.DOLLARS, Scenario.DOLLAR_DECIMALS);
        send.listAsset(Scenario.COINS, ledger.book(Scenario.SPOT).listing.coinDecimals());
        for (Listing listing : scenario.listings()) {
            listing.encode(send.write(new ListInstrumentEncoder()::wrapAndApplyHeader));
            send.request(Sender.OPERATOR);
        }
        for (Account account : ledger.accounts) {
            if (account.isIsolated()) {
                send.write(new SetLeverageEncoder()::wrapAndApplyHeader)
                        .instrumentId((short) Scenario.ISOLATED)
                        .marginMode(MarginMode.Isolated);
                send.request(account.session());
                continue;
            }
            if (scenario.extended() && account.thief && account.id > 1) {
                send.write(new OpenSubAccountEncoder()::wrapAndApplyHeader)
                        .accountId(account.id)
                        .parentId(1);
            } else {
                send.write(new OpenAccountEncoder()::wrapAndApplyHeader)
                        .accountId(account.id)
                        .maxOpenOrders(MAX_OPEN_ORDERS)
                        .maxIcebergs(MAX_OPEN_ORDERS);
            }
            send.request(Sender.OPERATOR);
            send.session(account.session(), SessionKind.Trader, account.id).firmBps((short) account.firmBps);
            send.request(Sender.OPERATOR);
        }
        if (bookkeeper.rejection() != null) {
            throw new IllegalArgumentException(bookkeeper.rejection() + " in setting up " + scenario);
        }
    }

    void order(Account owner, Book book, Side side, long price, long quantity, Style style) {
        Account account = owner.pool(book);
        boolean reduceOnly = style.reduceOnly() && book.listing.perpetual();
        boolean closes = reduceOnly
                && book.status == InstrumentStatus.Open
                && (account.openOrders() == account.orders.size() || !account.cross.timed)
                && style.market()
                && style.timeInForce() == TimeInForce.ImmediateOrCancel
                && account.size(book) == (side == Side.Buy ? -quantity : quantity);
        long lot = book.listing.units().lot();
        long display = style.iceberg() && quantity > lot ? (quantity / lot + 49) / 50 * lot : 0;
        send.order(book.id(), side, style.market() ? 0 : price, quantity)
                .orderType(style.market() ? OrderType.Market : OrderType.Limit)
                .timeInForce(style.timeInForce())
                .selfTradeRule(style.selfTradeRule())
                .reduceOnly(reduceOnly ? Flag.Yes : Flag.No)
                .displayQuantity(display);
        apply(
                new Request(
                        closes ? Kind.CLOSE : Kind.ORDER,
                        account,
                        new OpenOrder(account, book, side, reduceOnly, style.mayRest())),
                () -> send.request(account.session()),
                () -> "%s %s %d on %s at %s%s"
                        .formatted(
                                account,
                                Transcript.verb(side),
                                quantity,
                                book,
                                style.market() ? "market" : price,
                                style));
    }

    void replace(Account account, OpenOrder order, long price, long total) {
        apply(
                new Request(Kind.ORDER, account, order),
                () -> send.replace(account.session(), order.ref, price, total),
                () -> "%s replaces order %d with %d at %d".formatted(account, order.ref, total, price));
    }

    void cancel(Account account, OpenOrder order) {
        apply(
                new Request(Kind.CANCEL, account, null),
                () -> send.cancel(account.session(), order.ref),
                () -> account + " cancels order " + order.ref);
    }

    void cancelAll(Account account) {
        if (account.openOrders() > 0) {
            apply(
                    new Request(Kind.CANCEL, account, null),
                    () -> send.massCancel(account.session(), 0),
                    () -> account + " cancels all its orders");
        }
    }

    /** A deposit, or if the amount is negative a withdrawal. No account means the venue's fees. */
    void transfer(Account account, int asset, long amount) {
        int id = account == null ? 0 : account.id;
        boolean dollars = asset == Scenario.DOLLARS;
        if (amount != 0) {
            apply(
                    new Request(
                            Kind.TRANSFER,
                            account == null ? null : account.cross,
                            null,
                            dollars ? amount : 0,
                            dollars ? 0 : amount),
                    amount > 0 ? () -> send.deposit(id, asset, amount) : () -> send.withdraw(id, asset, -amount),
                    () -> "%s %s %d%s"
                            .formatted(
                                    account == null ? "the venue" : account,
                                    amount > 0 ? "deposits" : "withdraws",
                                    Math.abs(amount),
                                    dollars ? "" : " coins"));
        }
    }

    void fund(long amount) {
        apply(
                new Request(Kind.FUND, null, null, amount, 0),
                () -> send.fundInsurance(amount),
                () -> "the fund is paid");
    }

    /** Returns whether the price was taken for suspect. */
    boolean index(Book book, long price) {
        return index(book, price, send.nowNanos());
    }

    boolean index(Book book, long price, long observedNanos) {
        book.sent = new Book.Observation(price, observedNanos);
        apply(
                new Request(Kind.INDEX, null, null),
                () -> send.index(Sender.OPERATOR, book.id(), price, observedNanos),
                () -> "%s has index %d, seen %d ms ago"
                        .formatted(book, price, (send.nowNanos() - observedNanos) / 1_000_000));
        boolean suspect = bookkeeper.rejection() == RejectReason.SuspectIndex;
        book.sent = null;
        book.doubted |= suspect;
        if (bookkeeper.rejection() == RejectReason.StaleIndex) {
            verdict.reached(Event.LATE_PRICE_REFUSED);
        }
        return suspect;
    }

    long nowNanos() {
        return send.nowNanos();
    }

    void liquidate(Account owner, Book book, List<Account> counterparties) {
        Account account = owner.pool(book);
        IntStream waited =
                hasBackstop && counterparties.size() % 4 != 1 ? IntStream.of(Liquidations.BACKSTOP) : IntStream.empty();
        int[] ids = IntStream.concat(counterparties.stream().mapToInt(other -> other.id), waited)
                .toArray();
        apply(
                new Request(Kind.LIQUIDATE, account, null),
                () -> send.liquidate(account.id, book.id(), account.liquidations, ids),
                () -> "the liquidator takes %s on %s, naming %s".formatted(account, book, counterparties));
    }

    /** A second passes, and there are ticks until no book is uncrossing. */
    void tick() {
        pass(1_000);
        do {
            apply(new Request(Kind.OTHER, null, null), send::tick, () -> "a tick");
        } while (verdict.breach() == null
                && ledger.books.stream().anyMatch(book -> book.status == InstrumentStatus.Uncrossing));
    }

    void pass(long millis) {
        if (verdict.breach() == null) {
            send.advance(millis * 1_000_000);
            verdict.tookEffect();
            transcript.record(() -> millis + " ms pass");
        }
    }

    void apply(Request request, Runnable sending, Supplier<String> text) {
        if (verdict.breach() != null) {
            return;
        }
        transcript.record(text);
        moneyJudge.before(request);
        beginRequest(request);
        sending.run();
        verdict.countRecord();
        bookkeeper.isolation.afterRecord(view, request);
        moneyJudge.after(request, bookkeeper.rejection() != null);
        endRequest();
    }

    private void beginRequest(Request request) {
        current = request;
        for (Account account : ledger.accounts) {
            account.before = account.now();
            account.isKnownBefore = !bookkeeper.isolation.isUnknown(account);
            account.givenBack = 0;
        }
        judges.forEach(judge -> judge.before(request));
        bookkeeper.expect(request);
    }

    private void endRequest() {
        judges.forEach(judge -> judge.after(current, bookkeeper.rejection() != null));
    }
}
