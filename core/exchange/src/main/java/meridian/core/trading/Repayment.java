package meridian.core.trading;

import meridian.core.state.Account;

/**
 * What a correction needs of one account beyond what it has.
 *
 * @param loss what the venue's fee balance pays
 * @param topUp what an isolated pool takes from its cross pool
 */
public record Repayment(int accountId, int asset, long loss, long topUp) {
    /** For an amount that must leave the account. Its margin is left alone, or the fund would pay for the liquidation. */
    public static Repayment of(Margin margin, Account account, int asset, long amount) {
        long free = Math.max(0, margin.free(account, asset));
        return new Repayment(account.id(), asset, Math.max(0, amount - free), 0);
    }
}
