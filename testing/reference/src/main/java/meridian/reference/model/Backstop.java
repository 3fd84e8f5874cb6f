package meridian.reference.model;

import static meridian.reference.model.Rejection.require;
import static meridian.reference.model.Rejection.requireAtMost;

import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import meridian.protocol.sbe.ChangeCause;
import meridian.protocol.sbe.InstrumentStatus;
import meridian.protocol.sbe.RejectReason;
import meridian.protocol.sbe.SetBackstopDecoder;
import meridian.protocol.sbe.SetFundCapDecoder;
import meridian.protocol.sbe.Side;

/** Who takes over what the book will not, and how much (docs/rules/backstop.md). */
final class Backstop {
    private static final long MOST_ATOMS = 1_000_000_000_000_000_000L;

    private final Venue venue;
    private final Map<Account, Long> maxNotionals = new TreeMap<>(Comparator.comparingInt(account -> account.id));
    /** Null if no account is the fund's. */
    private Account ofFund;

    Backstop(Venue venue) {
        this.venue = venue;
    }

    void enrol(SetBackstopDecoder request) {
        Account account = named(request.accountId());
        require(Numbers.between(request.maxNotional(), 0, MOST_ATOMS) && account != ofFund, RejectReason.InvalidField);
        if (request.maxNotional() == 0) {
            maxNotionals.remove(account);
        } else {
            require(maxNotionals.size() < 16 || maxNotionals.containsKey(account), RejectReason.TooManyFirms);
            maxNotionals.put(account, request.maxNotional());
        }
    }

    void setCap(SetFundCapDecoder request, Outputs outputs) {
        Account account = named(request.accountId());
        require(
                Numbers.between(request.fundCap(), 0, MOST_ATOMS) && !maxNotionals.containsKey(account),
                RejectReason.InvalidField);
        require(ofFund == null || ofFund == account, RejectReason.AlreadyExists);
        require(ofFund == account || isEmpty(account), RejectReason.PositionOpen);
        require(!account.isUnpriced(venue), RejectReason.StaleIndex);
        long amount = request.fundCap() - account.equity();
        if (amount > 0) {
            Asset marginAsset = venue.assets.get(Numbers.MARGIN_ASSET);
            long fees = marginAsset == null ? 0 : marginAsset.fees;
            requireAtMost(amount, venue.cover() - fees, RejectReason.InsufficientFunds);
        } else {
            long most = venue.version >= 7 ? Math.max(0, account.equity() - worth(account, null)) : Long.MAX_VALUE;
            amount = -Numbers.least(-amount, account.available(), most);
            venue.countIf(amount < 0, Case.CAP_GOES_BACK_TO_THE_FUND);
        }
        venue.insuranceFund -= amount;
        venue.credit(account, Numbers.MARGIN_ASSET, amount);
        outputs.balanceChanged(account, Numbers.MARGIN_ASSET, ChangeCause.FundCap, amount, 0);
        ofFund = request.fundCap() == 0 && isEmpty(account) ? null : account;
    }

    boolean isTheFunds(Account account) {
        return account == ofFund;
    }

    void requireNotTheFunds(Account payer) {
        venue.check(payer == null || payer != ofFund, RejectReason.NotPermitted, Case.FUNDS_ACCOUNT_CANNOT_PAY);
    }

    /** In the order of their turns. */
    List<Account> takers(Instrument book) {
        if (!book.indexIsTrusted(venue.nowNanos)
                || !book.feeds.haveQuorum(venue.nowNanos)
                || book.hasTooFewFeeds
                || book.status == InstrumentStatus.Delisted
                || !venue.riskIsCurrent()
                || !venue.disks.areAmple()) {
            return List.of();
        }
        List<Account> takers = new ArrayList<>(maxNotionals.keySet());
        Collections.rotate(takers, (int) -(venue.lastExecutionId % Math.max(1, takers.size())));
        if (ofFund != null) {
            takers.add(ofFund);
        }
        return takers;
    }

    /** What the taker's turn comes to, which may be 0. It claims the memory for that. */
    long turn(Account taker, Order liquidation, long price, long wanted) {
        Instrument book = liquidation.instrument;
        Position position = taker.position(book);
        if (taker == liquidation.account || taker.blocked || taker.isUnpriced(venue) || position.isIsolated()) {
            return 0;
        }
        long quantity = wanted;
        while (!canTake(taker, position, Numbers.opposite(liquidation.side), quantity)) {
            quantity = quantity / 2 / book.lot * book.lot;
            if (quantity == 0 || book.down(price, quantity) < book.minNotional) {
                return 0;
            }
        }
        if (position.exposure() == 0 && !venue.memory.tryToTakeHolding()) {
            return 0;
        }
        venue.count(taker == ofFund ? Case.TAKEOVER_BY_THE_FUND : Case.TAKEOVER_BY_A_FIRM);
        venue.countIf(quantity < wanted, Case.TAKEOVER_OF_A_PART);
        return quantity;
    }

    private boolean canTake(Account taker, Position position, Side side, long quantity) {
        Instrument book = position.instrument;
        long reach = position.reach(side) + quantity;
        if (reach > book.maxQuantity
                || (position.limit >= 0 && reach > position.limit)
                || book.up(book.mark(), reach) > maxNotionals.getOrDefault(taker, Long.MAX_VALUE)) {
            return false;
        }
        if (venue.version >= 7 && taker == ofFund) {
            if (taker.equity() - book.slack() < book.up(book.mark(), reach) + worth(taker, position)
                    || (side == Side.Sell && quantity + position.sells > position.size)) {
                return false;
            }
        }
        long more = position.initialMargin(Math.max(reach, position.exposure())) - position.initialMargin();
        return taker.equity() - book.slack() >= taker.initial() + more;
    }

    /** Of the cross pool's positions at their marks. */
    private static long worth(Account account, Position except) {
        return account.cross.sum(
                each -> each == except ? 0 : each.instrument.up(each.instrument.mark(), Math.abs(each.size)));
    }

    private Account named(int id) {
        venue.requireFinal(6);
        Account account = venue.account(id);
        require(!account.sessions.isEmpty(), RejectReason.UnknownSession);
        return account;
    }

    private static boolean isEmpty(Account account) {
        return account.openOrders == 0
                && account.cross.positions() == 0
                && account.collateral.isolated == 0
                && account.collateral.balance == 0;
    }
}
