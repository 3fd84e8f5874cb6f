# M14: A bankrupt account kept its orders for as long as somebody filled a few cents' worth

Status: fixed.

Found by: a model's test of the rules, on real processes.

## How it showed

An account with 90,000 orders went bankrupt, and an accomplice sold $1.20 into its bids 500 times a second. After 8,384 liquidations it still had them all. When another book fell by 2%, the accomplice hit a bid
that had no margin behind it, and the fund lost $42,459. With $300,000 held under spot bids, the account instead stopped every withdrawal on the venue.

## Cause

Since [M13](M13-an-accounts-orders-put-off-its-liquidation.md), a record that closes anything of such an account cancels nothing, and there was always something to close. The few records that did cancel took spot sells,
which need no margin, and the account put those back.

## Fix

Every eighth liquidation of the account cancels 10,000 orders even if it has closed something. An account that is not healthy may not go beyond 10,000 open orders.

A job for the ticks would have shared them with other accounts' jobs, which an accomplice can make.

## Test

`ManyOrdersTest.dustDoesNotKeepItsOrdersOpen` and `norCanItPutBackThoseThatAreCancelled` each fail without their half of the fix. On real processes the orders were gone after 57 liquidations, the fund lost nothing, and no withdrawal was refused.

## Cost

The rules change in both versions. Closing 400 positions of an account with a million orders now includes cancelling half of those, which by M13's figures takes over a second.
A spot order of an unhealthy account with 10,000 open is rejected with `TooManyOpenOrders`.
