# PU9: A cancelled order's margin stayed in an isolated position

Status: fixed from cluster version 7.

Found by: a tester who traded through ccxt, on real processes.

## How it showed

A bid was cancelled while the feeds were silent. Its margin of 1,002.50 stayed in the pool, and a later fall cost 400 in place of 100.

## Cause

Nothing came back without a trusted index, and nothing looked at the pool again afterwards.

## Fix

What comes back no longer depends on the price, so it comes at once. [Journal 1621](../1621-a-positions-own-margin.md).

## Cost

A higher leverage does depend on it, and is rejected while the index is in doubt.

## Test

`OwnMarginTest.andWhileTheIndexIsStaleAsDoesThatOfAPartThatIsClosed` and `aHigherLeverageWaitsForATrustedIndex`.
