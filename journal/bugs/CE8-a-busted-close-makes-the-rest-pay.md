# CE8: A busted close makes the rest of the account pay an isolated loss

Status: fixed from cluster version 7.

Found by: a tester of version 7's first mends, on real processes.

## How it showed

An isolated position with a margin of 1,000 USD was closed, the price fell by 30%, and the close was busted. The bust moved 3,700 USD into the pool, and the owner lost it. That breaks promise 189.

## Cause

A bust that reopens an isolated position takes from the cross pool all that the position lacks.

## Fix

A position that a bust opens takes only its margin at the trade's price, and what the trade won against the mark of its time. It need then only be healthy, so the venue pays nothing until the loss would have had it liquidated.

The core does not know that mark, and without it a fair close before a fall looks like a close at a bad price. So the request states it, and is rejected with `MarkNeeded` if it matters and is missing. The back office takes it from the history's candle of that minute, as near to the trade's price as the candle allows.

We first meant to have the request state what the close had paid out. That fails for the bust of an opening trade at a bad price, whose profit a later close has paid out.

## Cost

The fee balance pays for a gap between the trade and its bust. A program that sends `BustTrade` itself must state the mark when it is asked for.

## Test

`OwnMarginTest.norDoesABustOfItsClose` and the three tests after it failed without the fix.

The search for theft demanded that no bust leaves any pool further below its initial margin, which an isolated one can keep only by taking more than its own. Of a position that a bust opens, it now demands the initial margin of the trade's price instead, less what the price has moved since.
