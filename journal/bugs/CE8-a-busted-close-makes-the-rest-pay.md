# CE8: A busted close makes the rest of the account pay an isolated loss

Status: open.

Found by: a tester of version 7's first mends, on real processes.

## How it showed

An isolated position with a margin of 1,000 USD was closed, the price fell by 30%, and the close was busted. The bust moved 3,700 USD into the pool, and the owner lost it. That breaks promise 189.

## Cause

A bust that reopens an isolated position takes from the cross pool all that the position lacks.

## Fix

None yet, and none has been built. If the cross pool gave only the margin, a profit from a bad price, which the close has paid out to it, would be safe from the bust, and the venue would pay that instead. The core cannot tell the two apart, because it does not know the mark at the time of the trade. The bust would have to state the margin that the close released.

## Cost

None.

## Test

`OwnMarginTest.norDoesABustOfItsClose` is expected to fail.
