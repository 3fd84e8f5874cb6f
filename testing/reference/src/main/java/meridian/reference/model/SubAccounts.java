package meridian.reference.model;

import static meridian.reference.model.Numbers.between;
import static meridian.reference.model.Rejection.require;
import static meridian.reference.model.Rejection.requireAtMost;

import java.util.HashMap;
import java.util.Map;
import meridian.protocol.sbe.ChangeCause;
import meridian.protocol.sbe.MoveFundsDecoder;
import meridian.protocol.sbe.OpenSubAccountDecoder;
import meridian.protocol.sbe.RejectReason;

/** Section 18: accounts that have a parent, and money that moves within a family. */
final class SubAccounts {
    private static final int MAX_PER_PARENT = 100;

    private final Venue venue;
    private final Outputs outputs;
    private final Membership membership;
    private final Map<MoveName, Move> moves = new HashMap<>();

    private record MoveName(Account sender, long reference) {}

    private record Move(Account from, Account to, int assetId, long amount) {}

    SubAccounts(Venue venue, Outputs outputs, Membership membership) {
        this.venue = venue;
        this.outputs = outputs;
        this.membership = membership;
    }

    void open(OpenSubAccountDecoder request) {
        venue.requireFinal(4);
        require(between(request.accountId(), 1, Numbers.MAX_LARGE_ID), RejectReason.InvalidField);
        require(!venue.accounts.containsKey(request.accountId()), RejectReason.AlreadyExists);
        Account parent = venue.account(request.parentId());
        require(parent.parent == null, RejectReason.InvalidField);
        require(parent.subAccounts.size() < MAX_PER_PARENT, RejectReason.TooManySubAccounts);
        Account account = membership.open(
                request.accountId(), parent.clearingSessionId, parent.maxOpenOrders, parent.maxIcebergs);
        account.feeTier = parent.feeTier;
        account.parent = parent;
        parent.subAccounts.add(0, account);
        account.blocked = account.blockedWithParent = venue.version >= 5 && parent.blocked;
    }

    void moveFunds(Session sender, MoveFundsDecoder request) {
        venue.requireFinal(request.reference() == 0 ? 4 : 6);
        require(venue.version < 5 || !sender.isKey, RejectReason.NotPermitted);
        Account from = within(sender.account, request.fromAccountId());
        Account to = within(sender.account, request.toAccountId());
        int assetId = venue.asset(request.assetId()).id;
        long amount = request.amount();
        require(amount > 0 && from != to, RejectReason.InvalidField);
        MoveName reference = new MoveName(sender.account, request.reference());
        Move move = new Move(from, to, assetId, amount);
        Move earlier = moves.get(reference);
        venue.countIf(move.equals(earlier), Case.MOVE_REPEATED);
        require(
                earlier == null,
                move.equals(earlier) ? RejectReason.DuplicateReference : RejectReason.ReferenceConflict);
        venue.backstop.requireNotTheFunds(from);
        venue.check(!from.withdrawalsFrozen, RejectReason.WithdrawalsFrozen, Case.MOVE_FROM_FROZEN_ACCOUNT);
        venue.check(
                assetId != Numbers.MARGIN_ASSET || !from.isUnpriced(venue),
                RejectReason.StaleIndex,
                Case.UNPRICED_MOVE);
        requireAtMost(amount, from.free(assetId), RejectReason.InsufficientFunds);
        if (request.reference() != 0) {
            venue.tags.pages.checkPlace(sender.account, false);
        }
        if (venue.version >= 5 && assetId != Numbers.MARGIN_ASSET && to.funds(assetId).balance == 0) {
            venue.memory.takeHolding();
        }
        venue.count(Case.FUNDS_MOVED);
        credit(from, assetId, -amount, to);
        credit(to, assetId, amount, from);
        if (request.reference() != 0) {
            moves.put(reference, move);
            venue.tags.pages.write(sender, TagPages.Kind.MOVES, 4, () -> moves.remove(reference));
        }
        outputs.done(sender);
    }

    private Account within(Account head, int id) {
        Account account = venue.accounts.get(id);
        require(account != null && (account == head || account.parent == head), RejectReason.NotPermitted);
        return account;
    }

    private void credit(Account account, int assetId, long amount, Account other) {
        venue.credit(account, assetId, amount);
        outputs.balanceChanged(account, assetId, ChangeCause.SubAccountTransfer, amount, other.id);
    }
}
