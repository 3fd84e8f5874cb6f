package meridian.core.trading;

import static meridian.core.state.Assets.MARGIN_ASSET;
import static meridian.core.state.MarginChoices.CROSS;

import java.util.ArrayList;
import java.util.List;
import java.util.stream.IntStream;
import meridian.core.state.Account;
import meridian.core.state.Backstops;
import meridian.core.state.Instrument;
import meridian.core.state.MarginChoices;
import meridian.core.state.State;
import meridian.protocol.sbe.ChangeCause;
import meridian.protocol.sbe.RejectReason;

/** Finds the money that a customer has put elsewhere, so that the venue does not pay for a correction in its place. */
public final class Gathering {
    /** What one pool of one account gives. */
    public record Part(int accountId, int pool, int asset, long amount) {
        private boolean hasSameSource(Part other) {
            return accountId == other.accountId && pool == other.pool && asset == other.asset;
        }
    }

    private static final int NOBODY = 0;
    private static final int NO_BOOK = 0;

    private final State state;
    private final MarginChoices choices;
    private final Margin margin;
    private final AccountUpdates updates;
    private final Account account;

    Gathering(State state, Margin margin, AccountUpdates updates) {
        this.state = state;
        this.choices = state.choices;
        this.margin = margin;
        this.updates = updates;
        this.account = new Account(state.accounts);
    }

    public Repayment forReversal(int accountId, int asset, long amount) {
        long lack = Math.max(0, amount - margin.toGiveBack(account.moveTo(accountId), asset));
        List<Part> parts = find(accountId, NOBODY, NO_BOOK, asset, lack, List.of());
        return new Repayment(accountId, NOBODY, asset, lack - sum(parts), 0, parts);
    }

    /**
     * Up to that lack, from the account's relatives and then from the family's isolated pools.
     *
     * @param bustedBook on which the account's own pool gives nothing
     * @param promised what the other side of the bust is to get from the same relatives
     */
    List<Part> find(int accountId, int otherSide, int bustedBook, int asset, long lack, List<Part> promised) {
        List<Part> parts = new ArrayList<>();
        if (state.version.active() < 7 || lack == 0) {
            return parts;
        }
        int[] family =
                family(accountId, otherSide).filter(id -> isPriced(id, asset)).toArray();
        List<Part> offers = new ArrayList<>();
        for (int id : family) {
            if (id != accountId) {
                offers.add(new Part(id, CROSS, asset, margin.toGiveBack(account.moveTo(id), asset)));
            }
        }
        for (int id : family) {
            if (asset == MARGIN_ASSET && choices.hasAny(id)) {
                addPools(id, id == accountId ? bustedBook : NO_BOOK, offers);
            }
        }
        for (Part offer : offers) {
            long left = offer.amount()
                    - sum(promised.stream().filter(offer::hasSameSource).toList());
            long amount = Math.min(left, lack - sum(parts));
            if (amount > 0) {
                parts.add(new Part(offer.accountId(), offer.pool(), asset, amount));
            }
        }
        return parts;
    }

    /** Whether the venue may pay that loss. Otherwise the customer could hide its money in orders, or behind a stale price. */
    public RejectReason checkNothingIsHidden(Repayment repayment) {
        if (repayment.loss() == 0) {
            return null;
        }
        IntStream owners = state.version.active() >= 7
                ? family(repayment.accountId(), repayment.otherSide())
                : IntStream.of(repayment.accountId());
        for (int id : owners.toArray()) {
            if (account.moveTo(id).openOrders() > 0) {
                return RejectReason.OrdersOpen;
            }
            if (!isPriced(id, repayment.asset())) {
                return RejectReason.StaleIndex;
            }
        }
        return null;
    }

    /** Brings its parts into the account's cross pool. */
    public void carryOut(Repayment repayment) {
        int to = repayment.accountId();
        for (Part part : repayment.gathered()) {
            int from = part.accountId();
            if (part.pool() != CROSS) {
                choices.moveToPosition(part.pool(), -part.amount());
                choices.announce(part.pool());
            }
            if (from != to) {
                updates.credit(account.moveTo(from), part.asset(), -part.amount(), ChangeCause.SubAccountTransfer, to);
                updates.credit(account.moveTo(to), part.asset(), part.amount(), ChangeCause.SubAccountTransfer, from);
            }
        }
    }

    static long sum(List<Part> parts) {
        return parts.stream().mapToLong(Part::amount).sum();
    }

    private void addPools(int id, int exceptBook, List<Part> offers) {
        for (int book = state.positions.nextId(id, 0); book != 0; book = state.positions.nextId(id, book)) {
            Instrument perpetual = state.instruments.listed(book);
            int pool = choices.poolOf(id, book);
            if (pool != CROSS && book != exceptBook && perpetual.trustsIndex(state.venue.nowNanos())) {
                long listed = margin.isolated.own.of(id, perpetual, pool, 0).fullMargin();
                offers.add(new Part(id, pool, MARGIN_ASSET, choices.cash(pool) - listed));
            }
        }
    }

    private boolean isPriced(int id, int asset) {
        return asset != MARGIN_ASSET || !margin.isUnpriced(id);
    }

    private IntStream family(int accountId, int otherSide) {
        int head = state.subAccounts.headOf(accountId);
        int funds = state.backstops.account(Backstops.FUND_ROW);
        return IntStream.concat(IntStream.of(head), state.subAccounts.of(head))
                .filter(id -> id == accountId || (id != otherSide && id != funds))
                .sorted();
    }
}
