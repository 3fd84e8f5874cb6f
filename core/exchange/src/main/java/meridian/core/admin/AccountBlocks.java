package meridian.core.admin;

import meridian.core.state.Account;
import meridian.core.state.State;
import meridian.core.state.SubAccounts;
import meridian.core.state.Version;
import meridian.core.trading.MassCancels;
import meridian.core.wire.Input;
import meridian.protocol.sbe.BlockAccountDecoder;
import meridian.protocol.sbe.CancelReason;
import meridian.protocol.sbe.Flag;
import meridian.protocol.sbe.RejectReason;

/** The kill switch. A parent's block is copied to its sub-accounts, so that no request has to look the parent up. */
final class AccountBlocks {
    private final Version version;
    private final SubAccounts subAccounts;
    private final MassCancels cancels;
    private final Account account;

    AccountBlocks(State state, MassCancels cancels) {
        this.version = state.version;
        this.subAccounts = state.subAccounts;
        this.cancels = cancels;
        this.account = new Account(state.accounts);
    }

    RejectReason onBlockAccount(BlockAccountDecoder request) {
        int id = request.accountId();
        if (!account.find(id)) {
            return RejectReason.UnknownAccount;
        }
        if (!Input.isValid(request.blocked(), Flag.SBE_UNKNOWN)) {
            return RejectReason.InvalidField;
        }
        boolean blocks = request.blocked() == Flag.Yes;
        if (!blocks && hasBlockedParent(id)) {
            return RejectReason.AccountBlocked;
        }
        account.moveTo(id).setBlocked(blocks);
        subAccounts.setBlockedWithParent(id, false);
        if (blocks) {
            cancels.ofAccount(id, CancelReason.AccountBlocked);
        }
        subAccounts.of(id).forEach(this::followParent);
        return null;
    }

    /** Leaves alone a block that was meant for the sub-account itself. */
    void followParent(int subAccount) {
        boolean blocks = hasBlockedParent(subAccount);
        if (blocks ? account.moveTo(subAccount).isBlocked() : !subAccounts.isBlockedWithParent(subAccount)) {
            return;
        }
        account.moveTo(subAccount).setBlocked(blocks);
        subAccounts.setBlockedWithParent(subAccount, blocks);
        if (blocks) {
            cancels.ofSubAccount(subAccount, CancelReason.AccountBlocked);
        }
    }

    private boolean hasBlockedParent(int id) {
        return version.active() >= 5 && account.find(subAccounts.parentOf(id)) && account.isBlocked();
    }
}
