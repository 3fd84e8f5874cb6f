# MN7: One liquidation stopped every replica, and rejecting it did not help

Status: fixed.

Found by: a tester of the core and its money, on real processes.

## How it showed

An account with over 512 orders isolated all books but one, on a venue with an unused instrument ID. Its liquidation threw on every replica. Halted risk replicas proposed it twice a second, and 17 rejections did not resume trading.

## Cause

Once an account had rings, `OpenOrders.nextBook` gave every ID as a book with orders, listed or not. Rings are no part of the state, so copies threw at different records. Nothing kept a rejected liquidation from being tried again.

## Fix

`nextBook` gives only books on which the session has orders, with rings or without. That holds under every version. A halted risk replica proposes nothing. From version 7, a rejected liquidation spares its account for ten minutes, and a rejected tick stops roll calls for as long.

A bug in a tick's other work, such as a queued cancel, would still throw at each tick, and needs a mended binary.

## Cost

A spared account can lose the fund money for ten minutes.

## Test

`CachesChangeNothingTest`, `HaltedProposerTest` and `RejectedLiquidationTest`. The scene in the first threw before the fix. Its random comparison did not find this bug, so it guards only against others of the kind.
