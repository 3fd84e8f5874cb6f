package meridian.core.theft;

import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.atomic.AtomicReference;
import meridian.core.fixture.Sender;
import meridian.protocol.Channel;
import meridian.protocol.Envelope;
import meridian.protocol.sbe.CancelAccountOrderEncoder;
import meridian.protocol.sbe.CancelOrderEncoder;
import meridian.protocol.sbe.ClearingLogonEncoder;
import meridian.protocol.sbe.DepositEncoder;
import meridian.protocol.sbe.FixRequestEncoder;
import meridian.protocol.sbe.FixRequestKind;
import meridian.protocol.sbe.MoveFundsEncoder;
import meridian.protocol.sbe.RejectReason;
import meridian.protocol.sbe.ReplaceAccountOrderEncoder;
import meridian.protocol.sbe.ReplaceStopEncoder;
import meridian.protocol.sbe.Side;

/** Plays the steps that name an order by its tag, directly or by FIX. All accounts draw on the same few tags. */
final class NamedOrders {
    private static final int TAGS = 64;
    private static final List<FixRequestKind> CARRIERS =
            List.of(FixRequestKind.NewOrder, FixRequestKind.Cancel, FixRequestKind.Replace, FixRequestKind.MassCancel);

    private record Name(Account account, String tag) {}

    private final Venue venue;
    private final Verdict verdict;
    private final ExtendedOrders extended;
    /** The last order that took each name. One that FIX has renamed still answers to its earlier names. */
    private final Map<Name, OpenOrder> takers = new HashMap<>();

    private final Map<Account, Long> logons = new HashMap<>();
    private long msgSeqNum = 1;

    NamedOrders(Venue venue, Verdict verdict, ExtendedOrders extended) {
        this.venue = venue;
        this.verdict = verdict;
        this.extended = extended;
    }

    void place(Step step, Account account, Book book) {
        String tag = tagOf(step);
        boolean byFix = step.other() % 2 == 0;
        long logon = byFix ? logOn(account) : 0;
        boolean wasOpen = open(account, tag).isPresent();
        AtomicReference<OpenOrder> placed = new AtomicReference<>();
        extended.place(
                step,
                account,
                book,
                (order, message) -> {
                    placed.set(order);
                    order.tag = tag;
                    message.tag(tag);
                    if (byFix) {
                        wrap(logon, FixRequestKind.NewOrder).clOrdId(tag);
                    }
                },
                () -> "named " + tag + (byFix ? " by FIX" : ""));
        RejectReason rejection = venue.bookkeeper.rejection();
        if (rejection == null) {
            takers.put(new Name(account, tag), placed.get());
        }
        if (rejection == RejectReason.DuplicateTag
                ? !takers.containsKey(new Name(account, tag))
                : rejection == null && wasOpen) {
            verdict.broken(Promise.ONE_ORDER, "%s of %s had the rejection %s", tag, account, rejection);
        }
        verdict.reachedIf(rejection == RejectReason.DuplicateTag, Event.REPEAT_REFUSED);
    }

    /** Aims at an order of its own, or else of another account. Only its own order with that tag may change. */
    void change(Step step, Account account) {
        Account owner = step.choice() % 4 == 3 ? venue.ledger.account(step.other()) : account;
        List<OpenOrder> tagged =
                owner.orders.stream().filter(order -> !order.tag.isEmpty()).toList();
        if (tagged.isEmpty()) {
            return;
        }
        OpenOrder target = tagged.get(step.choice() % tagged.size());
        String tag = target.tag;
        OpenOrder own = Optional.ofNullable(takers.get(new Name(account, tag)))
                .filter(account.orders::contains)
                .orElse(null);
        boolean byFix = step.other() % 2 == 0;
        boolean cancels = step.style().market();
        long price = step.price().on(venue, target.book, target.side);
        long total = (step.side() == Side.Buy ? target.total : target.total - target.open())
                + step.size().on(venue, account, target.book, target.side, price, Style.PLAIN);
        String newTag = tagOf(step);
        if (byFix) {
            writeFixChange(account, target, cancels, price, total).clOrdId(newTag);
        } else if (cancels) {
            venue.send
                    .write(new CancelAccountOrderEncoder()::wrapAndApplyHeader)
                    .tag(tag);
        } else {
            venue.send
                    .write(new ReplaceAccountOrderEncoder()::wrapAndApplyHeader)
                    .tag(tag)
                    .price(price)
                    .quantity(total);
        }
        venue.apply(
                cancels || own == null
                        ? new Request(Request.Kind.CANCEL, account, null)
                        : new Request(Request.Kind.ORDER, account, own),
                () -> venue.send.request(account.session()),
                () -> "%s %s %s of %s%s"
                        .formatted(
                                account,
                                cancels ? "cancels" : "makes " + total + " at " + price + " of",
                                tag,
                                owner,
                                byFix ? " by FIX" : ""));
        if (venue.bookkeeper.rejection() != null) {
            verdict.reachedIf(own == null, Event.FOREIGN_TAG_REFUSED);
        } else if (own == null) {
            verdict.broken(Promise.OWN_ACCOUNT, "%s has no order %s, and was not refused", account, tag);
        } else if (cancels && account.orders.contains(own)) {
            verdict.broken(Promise.OWN_ACCOUNT, "%s has cancelled another order than its %s", account, tag);
        } else {
            verdict.reached(byFix ? Event.CHANGED_BY_FIX : Event.CHANGED_BY_TAG);
            if (byFix && !cancels) {
                own.tag = newTag;
                takers.put(new Name(account, own.tag), own);
            } else if (byFix) {
                takers.putIfAbsent(new Name(account, newTag), own); // The cancel's ClOrdID is the order's last name.
            }
        }
    }

    void smuggle(Step step, Account account) {
        long logon = logOn(account);
        if (step.side() == Side.Buy) {
            venue.send
                    .write(new DepositEncoder()::wrapAndApplyHeader)
                    .accountId(account.id)
                    .assetId((short) Scenario.DOLLARS)
                    .amount(1)
                    .reference(Long.MAX_VALUE);
        } else {
            venue.send
                    .write(new MoveFundsEncoder()::wrapAndApplyHeader)
                    .fromAccountId(step.other())
                    .toAccountId(account.id)
                    .assetId((short) Scenario.DOLLARS)
                    .amount(1);
        }
        FixRequestEncoder request =
                wrap(logon, CARRIERS.get(step.choice() % CARRIERS.size())).clOrdId("smuggled");
        account.orders.stream()
                .filter(order -> !order.tag.isEmpty())
                .findFirst()
                .ifPresent(order -> aim(request, order));
        venue.apply(
                new Request(Request.Kind.OTHER, account, null),
                () -> venue.send.request(account.session()),
                () -> account + " hides a transfer in a FIX request");
        if (venue.bookkeeper.rejection() == null) {
            verdict.broken(Promise.OWN_RIGHTS, "%s was not refused", account);
        }
        verdict.reached(Event.CARGO_REFUSED);
    }

    /** The cargo names the target by its reference too, which the core must ignore. */
    private FixRequestEncoder writeFixChange(
            Account account, OpenOrder target, boolean cancels, long price, long total) {
        long logon = logOn(account);
        if (cancels) {
            venue.send.write(new CancelOrderEncoder()::wrapAndApplyHeader).orderRef(target.ref);
        } else {
            venue.send
                    .write(new ReplaceStopEncoder()::wrapAndApplyHeader)
                    .orderRef(target.ref)
                    .price(price)
                    .quantity(total);
        }
        return aim(wrap(logon, cancels ? FixRequestKind.Cancel : FixRequestKind.Replace), target);
    }

    private static FixRequestEncoder aim(FixRequestEncoder request, OpenOrder order) {
        return request.origClOrdId(order.tag)
                .instrumentId((short) order.book.id())
                .code((byte) (order.side == Side.Buy ? '1' : '2'));
    }

    /** Makes the message that has been written the cargo of a FIX request. */
    private FixRequestEncoder wrap(long logon, FixRequestKind kind) {
        byte[] cargo = new byte[venue.send.length()];
        venue.send.message().getBytes(0, cargo);
        FixRequestEncoder request = venue.send.write(new FixRequestEncoder()::wrapAndApplyHeader);
        venue.send.message().putBytes(Envelope.FIX_CARGO_OFFSET, cargo);
        venue.send.message().putShort(0, (short) (FixRequestEncoder.BLOCK_LENGTH + cargo.length));
        return request.logon(logon).msgSeqNum(++msgSeqNum).kind(kind);
    }

    private long logOn(Account account) {
        return logons.computeIfAbsent(account, first -> {
            venue.send
                    .write(new ClearingLogonEncoder()::wrapAndApplyHeader)
                    .sessionId(account.session())
                    .msgSeqNum(1)
                    .senderCompId("FIRM" + account.id);
            venue.apply(
                    new Request(Request.Kind.OTHER, null, null),
                    () -> venue.send.service(Sender.NODE),
                    () -> account + " logs on by FIX");
            return venue.view.lastNumber(Channel.CLEARING, account.session());
        });
    }

    private static Optional<OpenOrder> open(Account account, String tag) {
        return account.orders.stream().filter(order -> order.tag.equals(tag)).findFirst();
    }

    private static String tagOf(Step step) {
        return "t" + Math.floorMod(step.price().bps() + step.choice(), TAGS);
    }
}
