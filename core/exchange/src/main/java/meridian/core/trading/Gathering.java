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
    public record Part(int accountId, int pool, int asset, long amount) {}

    private static final int NOBODY = 0;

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
        List<Part> parts = fromRelatives(accountId, NOBODY, asset, lack, List.of());
        if (asset == MARGIN_ASSET && state.version.active() >= 7) {
            family(accountId, NOBODY).forEach(id -> addPools(id, lack, parts));
        }
        return new Repayment(accountId, NOBODY, asset, lack - sum(parts), 0, parts);
    }

    /** @param promised what the other side of the bust is to get from the same relatives */
    List<Part> fromRelatives(int accountId, int otherSide, int asset, long lack, List<Part> promised) {
        List<Part> parts = new ArrayList<>();
        if (state.version.active() >= 7 && lack > 0) {
            family(accountId, otherSide)
                    .filter(id -> id != accountId && isPriced(id, asset))
                    .forEach(id -> {
                        long taken = sum(promised.stream()
                                .filter(part -> part.accountId() == id && part.asset() == asset)
                                .toList());
                        long free = margin.toGiveBack(account.moveTo(id), asset) - taken;
                        add(parts, new Part(id, CROSS, asset, Math.min(free, lack - sum(parts))));
                    });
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

    private void addPools(int id, long lack, List<Part> parts) {
        if (!choices.hasAny(id) || !isPriced(id, MARGIN_ASSET)) {
            return;
        }
        for (int book = state.positions.nextId(id, 0); book != 0; book = state.positions.nextId(id, book)) {
            Instrument perpetual = state.instruments.listed(book);
            int pool = choices.poolOf(id, book);
            if (pool != CROSS && perpetual.trustsIndex(state.venue.nowNanos())) {
                long beyondListed = choices.cash(pool)
                        - margin.isolated.own.of(id, perpetual, pool, 0).fullMargin();
                add(parts, new Part(id, pool, MARGIN_ASSET, Math.min(beyondListed, lack - sum(parts))));
            }
        }
    }

    private static void add(List<Part> parts, Part part) {
        if (part.amount() > 0) {
            parts.add(part);
        }
    }

    private boolean isPriced(int id, int asset) {
        return asset != MARGIN_ASSET || !margin.isUnpriced(id);
    }

    private IntStream family(int accountId, int otherSide) {
        int parent = state.subAccounts.parentOf(accountId);
        int head = parent == 0 ? accountId : parent;
        int funds = state.backstops.account(Backstops.FUND_ROW);
        return IntStream.concat(IntStream.of(head), state.subAccounts.of(head))
                .filter(id -> id == accountId || (id != otherSide && id != funds))
                .sorted();
    }
}
