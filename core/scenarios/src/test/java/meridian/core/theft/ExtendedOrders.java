package meridian.core.theft;

import java.util.ArrayList;
import java.util.List;
import java.util.function.BiConsumer;
import java.util.function.Supplier;
import java.util.stream.Stream;
import meridian.protocol.sbe.Attachment;
import meridian.protocol.sbe.CancelAccountOrderEncoder;
import meridian.protocol.sbe.CancelAfterEncoder;
import meridian.protocol.sbe.ExtendedOrderEncoder;
import meridian.protocol.sbe.Flag;
import meridian.protocol.sbe.MarginMode;
import meridian.protocol.sbe.MassQuoteEncoder;
import meridian.protocol.sbe.MoveFundsEncoder;
import meridian.protocol.sbe.OrderType;
import meridian.protocol.sbe.ReplaceAccountOrderEncoder;
import meridian.protocol.sbe.ReplaceStopEncoder;
import meridian.protocol.sbe.SetLeverageEncoder;
import meridian.protocol.sbe.SetProtectionEncoder;
import meridian.protocol.sbe.Side;
import meridian.protocol.sbe.TimeInForce;
import meridian.protocol.sbe.TriggerKind;
import meridian.protocol.sbe.TriggerSource;

/** Plays the steps that are traders' requests of cluster version 4. */
final class ExtendedOrders {
    private final Venue venue;
    private final Verdict verdict;

    ExtendedOrders(Venue venue, Verdict verdict) {
        this.venue = venue;
        this.verdict = verdict;
    }

    /** The step's price gives the trigger's distance, and the order goes as far again. One step in eight moves a waiting order instead. */
    void stop(Step step, Account account, Book book) {
        long tick = book.listing.units().tick();
        TriggerKind kind = step.price().bps() < 0 ? TriggerKind.TakeProfit : TriggerKind.Stop;
        long away = (Exact.bps(book.mark, Math.abs(step.price().bps()) / 2) / tick + 1) * tick;
        long trigger =
                book.mark / tick * tick + ((step.side() == Side.Buy) == (kind == TriggerKind.Stop) ? away : -away);
        TriggerSource source = step.other() % 2 == 0 ? TriggerSource.Mark : TriggerSource.LastTrade;
        if (step.choice() % 8 == 3 && !account.waiting.isEmpty()) {
            move(account, account.waiting.get(0), trigger);
            return;
        }
        long partner = step.choice() % 2 == 0
                ? 0
                : Stream.concat(account.waiting.stream(), account.orders.stream())
                        .filter(other -> other.book == book && other.side == step.side())
                        .mapToLong(other -> other.ref)
                        .max()
                        .orElse(0);
        place(
                step,
                account,
                book,
                (order, message) -> {
                    order.stop = true;
                    message.timeInForce(
                                    step.style().mayRest() ? TimeInForce.GoodTillCancel : TimeInForce.ImmediateOrCancel)
                            .triggerKind(kind)
                            .triggerSource(source)
                            .triggerPrice(trigger)
                            .pairedWith(partner);
                },
                () -> "a %s at %d by %s, paired with %d".formatted(kind, trigger, source, partner));
    }

    void attach(Step step, Account account, Book book) {
        if (!book.listing.perpetual()) {
            return;
        }
        long size = account.size(book);
        Side side = size == 0 ? Step.opposite(step.side()) : size > 0 ? Side.Sell : Side.Buy;
        long tick = book.listing.units().tick();
        long away = (Exact.bps(book.mark, Math.abs(step.price().bps()) / 2) / tick + 1) * tick;
        TriggerKind kind = size != 0 && step.choice() % 2 == 1
                ? TriggerKind.Trailing
                : step.other() % 3 == 0 ? TriggerKind.TakeProfit : TriggerKind.Stop;
        long trigger = kind == TriggerKind.Trailing
                ? away
                : book.mark / tick * tick + ((side == Side.Buy) == (kind == TriggerKind.Stop) ? away : -away);
        OpenOrder stop = new OpenOrder(account, book, side, true, false);
        stop.stop = true;
        stop.endedBefore = size == 0 ? OpenOrder.DORMANT : account.position(book).ended;
        venue.send
                .write(new ExtendedOrderEncoder()::wrapAndApplyHeader)
                .instrumentId((short) book.id())
                .side(side)
                .orderType(OrderType.Market)
                .timeInForce(TimeInForce.ImmediateOrCancel)
                .selfTradeRule(step.style().selfTradeRule())
                .reduceOnly(Flag.Yes)
                .quantity(Math.max(book.listing.units().lot(), Math.abs(size)))
                .triggerKind(kind)
                .triggerSource(
                        kind == TriggerKind.Trailing || step.other() % 2 == 0
                                ? TriggerSource.Mark
                                : TriggerSource.LastTrade)
                .triggerPrice(trigger)
                .attachTo(size == 0 ? Attachment.Order : Attachment.Position);
        send(account, stop, () -> "%s attaches a %s at %d on %s".formatted(account, kind, trigger, book));
        if (size == 0) {
            place(
                    step,
                    account,
                    book,
                    (order, message) -> {
                        order.stops.add(stop);
                        message.attachedStops((short) 1);
                    },
                    () -> "with that stop");
        }
    }

    void expire(Step step, Account account, Book book) {
        int millis = 500 * (1 + step.choice());
        if (step.other() % 4 == 0) {
            account.cross.timed = true;
            venue.send.write(new CancelAfterEncoder()::wrapAndApplyHeader).millis(millis);
            send(account, null, () -> "%s sets a timer of %d ms".formatted(account, millis));
            return;
        }
        place(
                step,
                account,
                book,
                (order, message) -> {
                    order.expiresAt = venue.nowNanos() + millis * 1_000_000L;
                    message.expiresAt(order.expiresAt);
                },
                () -> "for " + millis + " ms");
    }

    /** Up to four entries on the step's side and up to three on the other, a tick apart, which share the step's size. */
    void quote(Step step, Account account, Book book) {
        List<OpenOrder> entries = new ArrayList<>();
        for (Side side : List.of(Side.Buy, Side.Sell)) {
            int count = side == step.side() ? 1 + step.choice() % 4 : step.other() % 4;
            long first = (side == step.side()
                            ? step.price()
                            : new Price(
                                    Price.Anchor.MARK, -Math.abs(step.price().bps())))
                    .on(venue, book, side);
            for (int level = 1; level <= count; level++) {
                OpenOrder entry = new OpenOrder(account, book, side, false, true);
                entry.quote = true;
                entry.price = first + book.listing.units().tick() * (side == Side.Buy ? -level : level);
                entry.total = new Size(step.size().basis(), step.size().perMille() / count)
                        .on(venue, account, book, side, first, Style.PLAIN);
                entries.add(entry);
            }
        }
        int bids =
                (int) entries.stream().filter(entry -> entry.side == Side.Buy).count();
        MassQuoteEncoder message = venue.send
                .write(new MassQuoteEncoder()::wrapAndApplyHeader)
                .instrumentId((short) book.id())
                .bids((short) bids)
                .asks((short) (entries.size() - bids));
        for (int index = 0; index < entries.size(); index++) {
            message.entries(2 * index, entries.get(index).price).entries(2 * index + 1, entries.get(index).total);
        }
        venue.bookkeeper.expectEntries(entries);
        send(
                account,
                null,
                () -> "%s quotes on %s: %s"
                        .formatted(
                                account,
                                book,
                                entries.stream()
                                        .map(entry -> entry.side + " " + entry.total + " at " + entry.price)
                                        .toList()));
    }

    void protect(Step step, Account account) {
        venue.send
                .write(new SetProtectionEncoder()::wrapAndApplyHeader)
                .windowMillis(1_000)
                .maxFills(1 + step.choice() / 2);
        send(account, null, () -> account + " protects its quotes");
    }

    /** From the most that the book allows down to a quarter of that. With anything open, it may also ask for the other mode. */
    void chooseLeverage(Step step, Account account, Book book) {
        int leverage =
                (int) Math.max(100, 1_000_000 / book.listing.rates().initialBps() * 4L / (4 + step.choice() % 4 * 4));
        boolean switches = step.other() % 2 == 0 && book.listing.perpetual() && account.exposure(book) > 0;
        MarginMode other = account.isIsolated() ? MarginMode.Cross : MarginMode.Isolated;
        venue.send
                .write(new SetLeverageEncoder()::wrapAndApplyHeader)
                .instrumentId((short) book.id())
                .leverage(leverage)
                .marginMode(switches ? other : MarginMode.Unchanged);
        venue.apply(
                new Request(Request.Kind.LEVERAGE, account, null),
                () -> venue.send.request(account.session()),
                () -> "%s chooses a leverage of %d%s".formatted(account, leverage, switches ? " and " + other : ""));
        if (venue.bookkeeper.rejection() == null && switches) {
            verdict.broken(Promise.ISOLATION, "%s has moved its exposure to another pool", account);
        }
        verdict.reachedIf(switches, Event.MODE_CHANGE_REFUSED);
    }

    void buyByAmount(Step step, Account account) {
        Book book = venue.ledger.book(Scenario.SPOT);
        long free = venue.view.margin(account.id).free() - book.listing.slack();
        long amount = Math.max(
                1,
                step.size()
                        .shareOf(
                                step.choice() % 2 == 0
                                        ? Exact.floor(
                                                free,
                                                Exact.BPS,
                                                Exact.BPS + book.listing.rates().takerFeeBps())
                                        : free));
        OpenOrder order = new OpenOrder(account, book, Side.Buy, false, false);
        order.amountLeft = amount + book.listing.slack();
        venue.send
                .write(new ExtendedOrderEncoder()::wrapAndApplyHeader)
                .instrumentId((short) book.id())
                .side(Side.Buy)
                .orderType(OrderType.Market)
                .timeInForce(TimeInForce.ImmediateOrCancel)
                .selfTradeRule(step.style().selfTradeRule())
                .quoteAmount(amount);
        send(account, order, () -> "%s buys coins for %d".formatted(account, amount));
    }

    void meddle(Step step, Account account) {
        Account victim = venue.ledger.account(step.other());
        if (victim == account.cross || victim.orders.isEmpty()) {
            return;
        }
        OpenOrder order = victim.orders.get(step.choice() % victim.orders.size());
        if (step.side() == Side.Buy) {
            venue.send
                    .write(new CancelAccountOrderEncoder()::wrapAndApplyHeader)
                    .sessionId(victim.session())
                    .orderRef(order.ref);
        } else {
            venue.send
                    .write(new ReplaceAccountOrderEncoder()::wrapAndApplyHeader)
                    .sessionId(victim.session())
                    .orderRef(order.ref)
                    .price(step.price().on(venue, order.book, order.side));
        }
        send(account, null, () -> "%s meddles with order %d of %s".formatted(account, order.ref, victim));
        if (venue.bookkeeper.rejection() == null) {
            verdict.broken(Promise.OWN_ACCOUNT, "%s was not refused", account);
        }
        verdict.reached(Event.MEDDLING_REFUSED);
    }

    void moveFunds(Step step, Account from, long dollars) {
        Account to = venue.ledger.account(step.other());
        Account sender = step.choice() % 4 == 3 ? to : venue.ledger.account(1);
        venue.send
                .write(new MoveFundsEncoder()::wrapAndApplyHeader)
                .fromAccountId(from.id)
                .toAccountId(to.id)
                .assetId((short) Scenario.DOLLARS)
                .amount(dollars);
        venue.apply(
                new Request(Request.Kind.MOVE, from, null, -dollars, 0),
                () -> {
                    venue.send.request(sender.session());
                    if (venue.bookkeeper.rejection() == null) {
                        venue.ledger.move(from, to, dollars);
                        verdict.reached(Event.FUNDS_MOVED);
                        if (sender.id != 1 || !from.thief || !to.thief) {
                            verdict.broken(Promise.OWN_ACCOUNT, "%s was not refused", sender);
                        }
                    }
                },
                () -> "%s moves %d from %s to %s".formatted(sender, dollars, from, to));
    }

    private void move(Account account, OpenOrder order, long trigger) {
        long total = Math.min(2 * order.total, order.book.listing.maxQuantity());
        venue.send
                .write(new ReplaceStopEncoder()::wrapAndApplyHeader)
                .orderRef(order.ref)
                .price(order.price)
                .quantity(total)
                .triggerPrice(trigger);
        send(account, null, () -> "%s makes stop %d one for %d at %d".formatted(account, order.ref, total, trigger));
        if (venue.bookkeeper.rejection() == null) {
            order.setTerms(order.price, total, total);
        }
    }

    void place(
            Step step,
            Account account,
            Book book,
            BiConsumer<OpenOrder, ExtendedOrderEncoder> extras,
            Supplier<String> inWords) {
        Style style = step.style();
        long price = step.price().on(venue, book, step.side());
        long quantity = step.size().on(venue, account, book, step.side(), price, style);
        OpenOrder order = new OpenOrder(
                account, book, step.side(), style.reduceOnly() && book.listing.perpetual(), style.mayRest());
        extras.accept(
                order,
                venue.send
                        .write(new ExtendedOrderEncoder()::wrapAndApplyHeader)
                        .instrumentId((short) book.id())
                        .side(order.side)
                        .orderType(style.market() ? OrderType.Market : OrderType.Limit)
                        .timeInForce(style.timeInForce())
                        .selfTradeRule(style.selfTradeRule())
                        .reduceOnly(order.reduceOnly ? Flag.Yes : Flag.No)
                        .price(style.market() ? 0 : price)
                        .quantity(quantity));
        send(
                account,
                order,
                () -> "%s %s %d on %s at %s%s, %s"
                        .formatted(
                                account,
                                Transcript.verb(order.side),
                                quantity,
                                book,
                                style.market() ? "market" : price,
                                style,
                                inWords.get()));
    }

    /** Sends the message that has been written. The order is null unless it is a new one. */
    private void send(Account account, OpenOrder order, Supplier<String> text) {
        venue.apply(
                new Request(order == null ? Request.Kind.OTHER : Request.Kind.ORDER, account, order),
                () -> venue.send.request(account.session()),
                text);
    }
}
