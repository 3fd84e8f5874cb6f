package meridian.core.theft;

import java.util.function.Supplier;
import meridian.core.fixture.Sender;
import meridian.protocol.sbe.AmendInstrumentEncoder;
import meridian.protocol.sbe.SetAccountTierEncoder;
import meridian.protocol.sbe.SetBackstopEncoder;
import meridian.protocol.sbe.SetFeeTierEncoder;
import meridian.protocol.sbe.SetFundCapEncoder;
import meridian.protocol.sbe.Side;
import meridian.protocol.sbe.StartAuctionEncoder;

/** Plays the steps that are an operator's. The thieves choose them, which is more than real ones could. */
final class Operator {
    private final Venue venue;
    private final Verdict verdict;
    private final Liquidator liquidator;

    Operator(Venue venue, Verdict verdict, Liquidator liquidator) {
        this.venue = venue;
        this.verdict = verdict;
        this.liquidator = liquidator;
    }

    void startAuction(Book book) {
        byte[] books = {(byte) (1 << book.id())};
        venue.send
                .write(new StartAuctionEncoder()::wrapAndApplyHeader)
                .millis(1_000)
                .putBooks(books, 0, books.length);
        send(() -> {}, () -> "an auction starts");
    }

    void amend(Step step, Book book) {
        Listing old = book.listing;
        long tick = old.units().tick();
        long lot = old.units().lot();
        boolean up = step.side() == Side.Buy;
        Listing amended = switch (step.choice() % 4) {
            case 0 -> old.with(tick, lot, fees(old, step));
            case 1 -> old.perpetual() ? old.with(tick, lot, margins(old.rates(), step)) : old;
            case 2 -> old.with(up ? Math.max(1, Math.min(3 * tick, book.mark / 20)) : 1, lot, old.rates());
            default -> old.with(tick, up ? lot + step.other() : 1, old.rates());
        };
        if (amended.rates().maintenanceBps() != old.rates().maintenanceBps()
                || amended.tierQuantity() != old.tierQuantity()) {
            liquidator.settle(step.other());
        }
        boolean settled = venue.ledger.settled();
        amended.encode(venue.send
                .write(new AmendInstrumentEncoder()::wrapAndApplyHeader)
                .expectedAmendments(book.amendments));
        send(
                () -> {
                    book.listing = amended;
                    book.amendments++;
                    venue.ledger.accounts.forEach(Account::changed);
                },
                () -> "the terms become " + amended);
        verdict.reachedIf(settled && !venue.ledger.settled(), Event.UNHEALTHY_BY_AMENDMENT);
    }

    /** The takers of a tier pay little or nothing, and its makers are promised any rebate. */
    void giveTier(Step step, Account account) {
        short tier = (short) account.id;
        byte discount = (byte) (account.id % 2 * 50);
        short taker = (short) step.choice();
        short maker = (short) -Math.min(1_000, Math.abs(step.price().bps()));
        venue.send
                .write(new SetFeeTierEncoder()::wrapAndApplyHeader)
                .tier(tier)
                .spotMakerBps(maker)
                .spotTakerBps(taker)
                .perpetualMakerBps(maker)
                .perpetualTakerBps(taker)
                .perpetualMakerDiscount(discount)
                .perpetualTakerDiscount(taker == 0 ? 0 : discount);
        send(() -> {}, () -> "tier %d has the rates %d and %d".formatted(tier, maker, taker));
        venue.send
                .write(new SetAccountTierEncoder()::wrapAndApplyHeader)
                .accountId(account.id)
                .tier(tier);
        send(() -> account.inFeeTier = true, () -> account + " is in that tier");
    }

    void enrol(Account firm, long maxNotional) {
        venue.send
                .write(new SetBackstopEncoder()::wrapAndApplyHeader)
                .accountId(firm.id)
                .maxNotional(maxNotional);
        send(() -> firm.maxNotional = maxNotional, () -> "%s takes over up to %d".formatted(firm, maxNotional));
    }

    void setCap(Account account, long cap) {
        venue.send
                .write(new SetFundCapEncoder()::wrapAndApplyHeader)
                .accountId(account.id)
                .fundCap(cap);
        long fundBefore = venue.ledger.fund;
        send(
                () -> {
                    account.isTheFunds = cap > 0 || account.balance != 0 || !account.flat() || account.openOrders() > 0;
                    account.maxNotional = account.isTheFunds ? Long.MAX_VALUE : 0;
                },
                () -> "the fund's cap is " + cap);
        long paid = fundBefore - venue.ledger.fund;
        if (paid > 0
                ? account.now().equity() > cap || venue.ledger.fund < venue.ledger.deficits()
                : -paid > Math.max(0, account.before.free())) {
            verdict.broken(Promise.FUND_CAP, "the fund paid %d for a cap of %d", paid, cap);
        }
    }

    /** The most that is allowed, or none. The maker pays the same, or is paid it. */
    private static Terms.Rates fees(Listing listing, Step step) {
        Terms.Rates old = listing.rates();
        int taker =
                step.side() == Side.Buy ? Math.min(1_000, listing.perpetual() ? old.maintenanceBps() / 4 : 1_000) : 0;
        return new Terms.Rates(
                old.bandBps(),
                step.other() % 2 == 0 ? taker : -taker,
                taker,
                old.initialBps(),
                old.maintenanceBps(),
                old.liquidationFeeBps(),
                old.fundingSeconds());
    }

    /** Maintenance halves, doubles, or rises to the initial rate. */
    private static Terms.Rates margins(Terms.Rates old, Step step) {
        int raised = step.other() % 2 == 0 ? old.initialBps() : Math.min(old.initialBps(), 2 * old.maintenanceBps());
        int maintenance = step.side() == Side.Buy ? Math.min(5_000, raised) : old.maintenanceBps() / 2;
        return new Terms.Rates(
                old.bandBps(),
                old.makerFeeBps(),
                old.takerFeeBps(),
                step.price().bps() < 0 ? Math.max(old.initialBps(), maintenance + 1) : 2 * maintenance,
                maintenance,
                old.liquidationFeeBps(),
                old.fundingSeconds());
    }

    /** Sends the message that has been written. */
    private void send(Runnable ifAccepted, Supplier<String> text) {
        venue.apply(
                new Request(Request.Kind.OTHER, null, null),
                () -> {
                    venue.send.request(Sender.OPERATOR);
                    if (venue.bookkeeper.rejection() == null) {
                        ifAccepted.run();
                    }
                },
                text);
    }
}
