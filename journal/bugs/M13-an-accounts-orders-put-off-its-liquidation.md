# M13: An account's own orders put off its liquidation

Status: fixed.

Found by: a model's test of the rules, on real processes.

## How it showed

A long of $4.8 million at 20 times leverage rested 990,000 tiny sells on a spot book. In a fall of 1% a second with no bids it went from maintenance to bankrupt untouched, and the fund lost $15,000 to $34,413 in three runs of three.
With the default margins it lost nothing. The default limit for an account is 1,000 orders.

## Cause

A liquidation closed nothing while the account had any order, even one that held no margin. A record cancels 10,000, and that machine cancelled about 400,000 a second.

## Fix

An account with more orders than one record cancels, which is below half of the maintenance margin of its positions alone, now has those closed while its orders remain. A record that closes something
cancels nothing but the reduce-only orders that have lost their position, or an account with many positions would wait as long as before. Its own orders in the way on the book are cancelled as self-trades, and count as dust does.

Margin for orders is left out, so it is no reason to close. What they hold is not counted as equity, because an accomplice could still fill them and leave the fund to pay. But neither the fund nor a counterparty gives anything for money that is only held.

We first had the risk replica send sixteen proposals to cancel at once. On real processes the fund then lost $139,957: the time goes on the cancelling itself, and not on round trips. That was not kept.

## Test

`KeepingUpTest.anAccountsOwnOrdersDoNotPutOffItsLiquidation` was expected to fail, and now passes. `ManyOrdersTest` has the details, and checks each record against the reference model.
On real processes the first case then left the fund $22,862 better off, as with no orders at all.

## Cost

The rules change in both versions. An account with over 10,000 orders can have a position closed that it could have kept once they were cancelled, if their holds are what took it below half of maintenance.
A test saw an account with 30,002 orders, healthy but for their holds, have 82% of its long closed and pay $17,829 in penalties. With 3,002 orders it paid nothing.
