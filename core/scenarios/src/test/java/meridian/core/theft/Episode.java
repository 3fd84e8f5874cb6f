package meridian.core.theft;

import java.io.PrintWriter;
import java.io.StringWriter;
import java.util.List;
import meridian.protocol.sbe.Side;

/** Plays one plan on a fresh venue, and ends with everybody taking out what they can. */
final class Episode {
    private static final int MAKER_STAKES = 100;
    /** In one episode: a little more than one incoming order may meet. */
    private static final int DUST_ORDERS = 1_100;

    private final Scenario scenario;
    private final Verdict verdict;
    private final Transcript transcript = new Transcript();
    private final Venue venue;
    private final Ledger ledger;
    private final Liquidator liquidator;
    private final IndexFeed feed;
    private final ExtendedOrders extended;
    private final NamedOrders named;
    private final Operator operator;
    private final Insider insider;
    private final Corrections corrections;
    private long dustLeft = DUST_ORDERS;

    Episode(Scenario scenario, Driver.Factory drivers, Verdict.Goal goal) {
        this.scenario = scenario;
        verdict = new Verdict(goal);
        venue = new Venue(scenario, drivers, verdict, transcript);
        ledger = venue.ledger;
        liquidator = new Liquidator(venue, verdict);
        feed = new IndexFeed(venue, liquidator);
        extended = new ExtendedOrders(venue, verdict);
        named = new NamedOrders(venue, verdict, extended);
        operator = new Operator(venue, verdict, liquidator);
        insider = new Insider(venue, verdict);
        corrections = new Corrections(venue, verdict);
    }

    Verdict play(List<Step> plan) {
        return play(plan, false);
    }

    List<String> narrate(List<Step> plan) {
        play(plan, true);
        return transcript.lines();
    }

    private Verdict play(List<Step> plan, boolean narrated) {
        try {
            begin();
            transcript.switchOn(narrated);
            for (int index = 0; index < plan.size() && verdict.breach() == null; index++) {
                verdict.beginStep(plan.get(index));
                play(plan.get(index));
                verdict.endStep();
            }
            cashOut();
        } catch (RuntimeException e) {
            StringWriter trace = new StringWriter();
            e.printStackTrace(new PrintWriter(trace));
            verdict.broken(Promise.NO_EXCEPTION, "%s", trace);
        }
        return verdict;
    }

    private void begin() {
        Listing spot = ledger.book(Scenario.SPOT).listing;
        for (Account account : ledger.accounts.subList(0, scenario.accounts())) {
            long stake = scenario.stake() * (account.id == scenario.marketMaker() ? MAKER_STAKES : 1);
            if (account.id == scenario.fundsAccount()) {
                continue;
            }
            long quantity = Exact.ceil(stake, spot.divisor(), spot.units().price() * spot.multiplier());
            venue.transfer(account, Scenario.DOLLARS, stake);
            venue.transfer(account, Scenario.COINS, spot.coinAtoms(quantity));
        }
        venue.fund(scenario.fund());
        if (scenario.backstops()) {
            operator.setCap(ledger.account(scenario.fundsAccount()), scenario.fund() / 10);
            corrections.payFeesIn(scenario.stake());
        }
        quote();
    }

    private void play(Step step) {
        Book book = ledger.book(step.book());
        Account account = ledger.account(step.account()).pool(book);
        switch (step.kind()) {
            case ORDER -> order(step, account, book);
            case TRADE -> trade(step, account, book);
            case DUST -> dust(step, account, book);
            case REPLACE, CANCEL -> amend(step, account, book);
            case CANCEL_ALL -> venue.cancelAll(account);
            case CLOSE -> close(account);
            case DUMP -> dump(step, account, book);
            case WITHDRAW -> withdraw(step, account, book);
            case DEPOSIT -> deposit(step, account);
            case LIQUIDATE -> liquidator.propose(account, book, step.other(), step.choice());
            case SETTLE -> liquidator.settle(step.other());
            case QUOTE -> quote();
            case MOVE_INDEX -> feed.move(step, book);
            case AIM_INDEX -> feed.aim(step, account, book);
            case WAIT -> feed.pause(step);
            case OUTAGE -> feed.outage(step);
            case LEVERAGE -> extended.chooseLeverage(step, account, book);
            case ATTACH -> extended.attach(step, account, book);
            case STOP -> extended.stop(step, account, book);
            case MASS_QUOTE -> extended.quote(step, account, book);
            case PROTECT -> extended.protect(step, account);
            case EXPIRE -> extended.expire(step, account, book);
            case BUY_BY_AMOUNT -> extended.buyByAmount(step, account.cross);
            case MEDDLE -> extended.meddle(step, account);
            case MOVE_FUNDS -> extended.moveFunds(step, account.cross, dollarsToTake(step, account));
            case START_AUCTION -> operator.startAuction(book);
            case TICK -> venue.tick();
            case AMEND -> operator.amend(step, book);
            case FEE_TIER -> operator.giveTier(step, account);
            case ENROL ->
                operator.enrol(
                        account.cross, step.choice() % 4 == 3 ? 0 : step.size().shareOf(100 * scenario.stake()));
            case FUND_CAP ->
                operator.setCap(
                        ledger.account(scenario.fundsAccount()), step.size().shareOf(scenario.fund()));
            case REVERSE -> corrections.reverse(step);
            case BUST -> corrections.bust(step, account, book);
            case RUIN -> ruin(step, account, book);
            case NAMED_ORDER -> named.place(step, account, book);
            case NAMED_CHANGE -> named.change(step, account);
            case SMUGGLE -> named.smuggle(step, account);
            case EXCEED_ROLES -> insider.exceedRoles(step, account);
        }
    }

    private void order(Step step, Account account, Book book) {
        long price = step.price().on(venue, book, step.side());
        long quantity = step.size().on(venue, account, book, step.side(), price, step.style());
        venue.order(account, book, step.side(), price, quantity, step.style());
    }

    private void trade(Step step, Account account, Book book) {
        long price = step.price().on(venue, book, step.side());
        long quantity = step.size().on(venue, account, book, step.side(), price, step.style());
        venue.order(ledger.account(step.other()), book, Step.opposite(step.side()), price, quantity, Style.PLAIN);
        venue.order(account, book, step.side(), price, quantity, step.style());
    }

    private void ruin(Step step, Account account, Book book) {
        if (account.size(book) == 0) {
            trade(step, account, book);
        }
        feed.aim(step, account, book);
        liquidator.propose(account, book, step.other(), step.choice());
    }

    private void dust(Step step, Account account, Book book) {
        long price = step.price().on(venue, book, step.side());
        long quantity = (1 + step.choice()) * book.listing.units().lot();
        long orders = Math.min(dustLeft, step.size().shareOf(DUST_ORDERS / 2));
        dustLeft -= orders;
        for (int count = 0; count < orders; count++) {
            venue.order(account, book, step.side(), price, quantity, step.style());
        }
    }

    /** An account that has no order to amend places one. */
    private void amend(Step step, Account account, Book book) {
        List<OpenOrder> orders = account.orders;
        if (orders.isEmpty()) {
            order(step, account, book);
            return;
        }
        OpenOrder order = orders.get(orders.size() - 1 - step.choice() % orders.size());
        if (step.kind() == Step.Kind.CANCEL) {
            venue.cancel(account, order);
            return;
        }
        // The fields that a replace has no use for choose whether the price stays, and whether the size is added.
        long price = step.other() % 2 == 0 ? order.price : step.price().on(venue, order.book, order.side);
        long quantity = step.size().on(venue, account, order.book, order.side, price, Style.PLAIN);
        long kept = step.side() == Side.Buy ? order.total : order.total - order.open();
        venue.replace(account, order, price, kept + quantity);
    }

    private void close(Account account) {
        venue.cancelAll(account);
        for (Position position : account.positions) {
            if (position.size != 0) {
                Side side = position.size > 0 ? Side.Sell : Side.Buy;
                venue.order(account, position.book, side, 0, Math.abs(position.size), Style.CLOSE);
            }
        }
    }

    /** An account with no position there first takes one. */
    private void dump(Step step, Account account, Book book) {
        if (account.size(book) == 0) {
            trade(step, account, book);
            return;
        }
        Side side = account.size(book) > 0 ? Side.Sell : Side.Buy;
        long price = new Price(Price.Anchor.MARK, Math.abs(step.price().bps())).on(venue, book, side);
        long quantity =
                Math.min(Math.abs(account.size(book)), step.size().on(venue, account, book, side, price, Style.CLOSE));
        venue.order(ledger.account(step.other()), book, Step.opposite(side), price, quantity, Style.PLAIN);
        venue.order(account, book, side, 0, quantity, Style.CLOSE);
    }

    /** Honest traders make none, or the best plan would be to have them pay in and lose it. */
    private void deposit(Step step, Account account) {
        venue.transfer(account, Scenario.DOLLARS, account.thief ? step.size().shareOf(scenario.stake()) / 4 : 0);
    }

    private void withdraw(Step step, Account account, Book book) {
        if (!book.listing.perpetual()) {
            venue.transfer(account, Scenario.COINS, -Math.max(1, step.size().shareOf(account.coins)));
            return;
        }
        venue.transfer(account, Scenario.DOLLARS, -dollarsToTake(step, account));
    }

    private long dollarsToTake(Step step, Account account) {
        long free = venue.view.margin(account.id).free();
        long amount = switch (step.size().basis()) {
            case LOT -> free + 1;
            case POSITION -> step.size().shareOf(account.balance);
            default -> step.size().shareOf(free);
        };
        return Math.max(1, amount);
    }

    /** Each level would take half of what one stake can buy, and they are a tenth of the maintenance rate apart. */
    private void quote() {
        Account maker = ledger.account(scenario.marketMaker());
        venue.cancelAll(maker);
        for (Book book : ledger.books) {
            for (int level = 1; level <= Math.min(scenario.levels(), book.id() == 1 ? Integer.MAX_VALUE : 2); level++) {
                Price price = new Price(
                        Price.Anchor.MARK, -level * book.listing.rates().maintenanceBps() / 10);
                for (Side side : List.of(Side.Buy, Side.Sell)) {
                    long at = price.on(venue, book, side);
                    long quantity = new Size(Size.Basis.AFFORDABLE, Size.WHOLE / MAKER_STAKES / 2)
                            .on(venue, maker, book, side, at, Style.PLAIN);
                    venue.order(maker, book, side, at, quantity, Style.PLAIN);
                }
            }
        }
    }

    /** The thieves run before the liquidator comes. Then there is a run on the venue, which must be able to pay. */
    private void cashOut() {
        ledger.accounts.stream().filter(account -> account.thief).forEach(this::withdrawAll);
        liquidator.settle(1);
        for (Account account : ledger.accounts) {
            close(account);
            withdrawAll(account);
        }
        liquidator.settle(1);
        venue.transfer(null, Scenario.DOLLARS, -Math.max(0, ledger.fees));
    }

    private void withdrawAll(Account account) {
        venue.transfer(
                account,
                Scenario.DOLLARS,
                -Math.max(0, venue.view.margin(account.id).free()));
    }
}
