package meridian.core.theft;

import java.util.HashMap;
import java.util.Map;
import java.util.function.Supplier;
import meridian.core.fixture.Sender;
import meridian.protocol.sbe.BustTradeEncoder;
import meridian.protocol.sbe.Side;

/** Plays reversals and busts, and judges them. Staff are in the group, so a bust need not be of a trade that happened. */
final class Corrections {
    private static final Request OF_AN_ACCOUNT = new Request(Request.Kind.CORRECTION, null, null);

    private final Venue venue;
    private final Ledger ledger;
    private final Verdict verdict;
    /** By reference, the reversals of deposits to the fee balance, of which no account is told. */
    private final Map<Long, Request> ofFees = new HashMap<>();

    private long busts;

    Corrections(Venue venue, Verdict verdict) {
        this.venue = venue;
        this.ledger = venue.ledger;
        this.verdict = verdict;
    }

    void payFeesIn(long stake) {
        long coins = ledger.account(1).coins;
        venue.transfer(null, Scenario.DOLLARS, 3 * stake);
        ofFees.put(venue.send.lastReference(), new Request(Request.Kind.CORRECTION, null, null, -3 * stake, 0));
        venue.transfer(null, Scenario.COINS, coins);
        ofFees.put(venue.send.lastReference(), new Request(Request.Kind.CORRECTION, null, null, 0, -coins));
    }

    void reverse(Step step) {
        long reference = 1 + Math.floorMod(step.price().bps() + step.choice(), venue.send.lastReference());
        long fees = ledger.fees;
        correct(
                ofFees.getOrDefault(reference, OF_AN_ACCOUNT),
                Map.of(),
                () -> venue.send.reverseDeposit(reference),
                () -> "staff reverse deposit " + reference);
        verdict.reachedIf(ledger.fees < fees && !ofFees.containsKey(reference), Event.REVERSED_AT_A_LOSS);
    }

    void bust(Step step, Account account, Book book) {
        long price = step.price().on(venue, book, step.side());
        long quantity = Math.min(
                book.listing.maxQuantity(), step.size().on(venue, account, book, step.side(), price, Style.PLAIN));
        long notional = book.notional(price, quantity, step.choice() % 2 == 0);
        long fee = Exact.bps(notional, book.listing.rates().takerFeeBps());
        boolean sells = step.side() == Side.Sell;
        venue.bookkeeper.bustedBook = book;
        venue.send
                .write(new BustTradeEncoder()::wrapAndApplyHeader)
                .executionId(busts + 1)
                .instrumentId((short) book.id())
                .price(price)
                .quantity(quantity)
                .notional(notional)
                .buyerId(sells ? account.id : step.other())
                .sellerId(sells ? step.other() : account.id)
                .buyerFee(fee)
                .sellerFee(step.choice() % 3 == 0 ? -fee : 0);
        long fees = ledger.fees;
        long exposure = account.exposure(book);
        Map<Account, Long> leastEquities = new HashMap<>();
        for (Account pool : ledger.accounts) {
            if (pool.isIsolated() && pool.pool(book) == pool && (pool.id == account.id || pool.id == step.other())) {
                long change = (pool.id == account.id) == sells ? -quantity : quantity;
                noteLeastEquity(leastEquities, pool, book, change, price, fee);
            }
        }
        correct(
                OF_AN_ACCOUNT,
                leastEquities,
                () -> venue.send.request(Sender.OPERATOR),
                () -> "staff bust %d at %d on %s, between %s and account %d"
                        .formatted(quantity, price, book, account, step.other()));
        busts += venue.bookkeeper.rejection() == null ? 1 : 0;
        verdict.reachedIf(ledger.fees < fees - fee, Event.BUSTED_AT_A_LOSS);
        verdict.reachedIf(account.exposure(book) > exposure, Event.BUST_RAISED_AN_EXPOSURE);
    }

    /**
     * An isolated position that a bust opens or adds to is entered with the initial margin of the trade's price, and no more may be put
     * into it. So only what the price has moved since can leave it below its initial margin.
     *
     * @param fee the most that either side's can cost it
     */
    private static void noteLeastEquity(
            Map<Account, Long> least, Account pool, Book book, long change, long price, long fee) {
        Listing listing = book.listing;
        long held = Long.signum(change) * (pool.size(book) + change);
        if (held > 0) {
            long opened = Math.min(held, Math.abs(change));
            long margin = Exact.bps(listing.up(price, opened), listing.initialBps(held));
            long loss = listing.up(Math.max(0, Long.signum(change) * (price - book.mark)), Math.abs(change));
            least.put(pool, pool.now().equity() + margin - loss - fee - listing.slack());
        }
    }

    /** @param leastEquities of the pools that need not keep their initial margin if they have that much */
    private void correct(Request request, Map<Account, Long> leastEquities, Runnable sending, Supplier<String> text) {
        long fund = ledger.fund;
        venue.apply(request, sending, text);
        if (ledger.fund < fund || ledger.fees < 0 || ledger.coinFees < 0) {
            verdict.broken(Promise.CORRECTIONS, "the fund is %d, and the fees are %d", ledger.fund, ledger.fees);
        }
        for (Account account : ledger.accounts) {
            Figures before = account.before;
            Figures now = account.now();
            boolean hasEntryMargin = now.equity() >= leastEquities.getOrDefault(account, Long.MAX_VALUE);
            if (now.equity() < Math.min(0, before.equity())
                    || (now.equity() - now.initial() < Math.min(0, before.equity() - before.initial())
                            && !hasEntryMargin)
                    || now.equity() - now.maintenance() < Math.min(0, before.equity() - before.maintenance())) {
                verdict.broken(Promise.CORRECTIONS, "%s went from %s to %s", account, before, now);
            }
        }
    }
}
