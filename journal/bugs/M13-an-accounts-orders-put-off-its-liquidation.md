# M13: An account's own orders put off its liquidation

Status: open.

Found by: a tester of the rules, on real processes.

## How it showed

A long of $4.8 million at 20 times leverage rested 990,000 tiny sells on a spot book. In a fall of 1% a second with no bids it went from maintenance to bankrupt untouched, and the fund lost $15,000 to $34,413 in three runs of three.
With the default margins it lost nothing. The default limit for an account is 1,000 orders.

## Cause

A liquidation closes nothing while the account has any order, even one that holds no margin. A record cancels 10,000, and that machine cancelled about 400,000 a second.

## Fix

We had the risk replica send sixteen such proposals at once, instead of waiting for each result. In simulated time that cleared 500,000 orders in under 200 ms. On real processes, with busier processors than before, the fund lost $139,957:
the time goes on the cancelling itself, and not on round trips. It also kept everybody's orders waiting for longer, so it was not kept.

What is left to try is to close an urgent account's position while its other orders remain. Its equity and margin must then be worked out as if those were gone, or it would lose more than it must. Orders on the same book would still have to go first,
and an account can have as many of those for no more margin as its position is worth.

## Test

`KeepingUpTest.anAccountsOwnOrdersDoNotPutOffItsLiquidation` is expected to fail.

## Cost

None.

## Still open

An account that the operator has allowed hundreds of thousands of open orders can put off its liquidation by seconds, while they are cancelled. With thinner margins than the default, a fall of 1% a second then costs the fund money: `KeepingUpTest.anAccountsOwnOrdersDoNotPutOffItsLiquidation`.
