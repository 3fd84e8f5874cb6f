# 452: Staff roles, fee tiers and sub-accounts

These choices were reasoned, and not measured.

## Roles

Five fixed roles, and not a mask of templates. A mask cannot tell a halt from a delisting, or a member's withdrawal from one of the fees, and every release would change its meaning.
A request that no role lists is for administrators, so a new one is safe if somebody forgets it. No role can touch an operator's or a price feed's session, since a new password there would give its rights.

`OpenSession` has no field for roles. The command opens the session with a password that it throws away, limits it, and only then gives it the real one.

## Fee tiers

| Option | Result |
|---|---|
| A tier replaces the instrument's rates | Holds, the margin rules and the fund's bound all rest on the taker's fee, and each order would have to remember its own |
| A percentage off | It cannot turn a fee into a rebate |
| **A tier is a ceiling, applied at the execution** | Chosen. No hold changes, and an account without a tier pays one branch on a row that is already in hand |

A rebate is capped by the taker's fee in the same execution. Otherwise two accounts in the best tier could trade the venue's fees away.

## Sub-accounts

A sub-account is an ordinary account with a parent, so margin, liquidation and drop copy needed nothing. Only a new account can become one: to link two that exist would give one trader another's money.
A move passes the checks of a withdrawal on its account. It skips the venue's cover, because the money stays inside, and the withdrawal that takes it out is checked as ever.

On seven shared processors a move took 1.3 ms through the Java client, 100,000 of them took 0.35 to 0.75 s, and 50,000 accounts were put into a tier in 0.2 s.
