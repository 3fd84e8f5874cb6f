# MN8: One far bid got a stop-loss refused

Status: fixed from cluster version 7.

Found by: a tester of the core and its money, on real processes.

## How it showed

The price that triggered a stop-loss took its account below maintenance, half of which was for a far bid. The stop was refused, and a liquidation then cancelled only the bid.

## Cause

Only a healthy account could close, and a liquidation cancelled waiting stops although they hold nothing.

## Fix

Any account that is not bankrupt can spend the closed part's share of its equity. If other orders keep a stop-loss from the book, they are cancelled first. A liquidation leaves reduce-only stops waiting. [Journal 1620](../1620-what-a-close-may-spend.md).

## Cost

A stop-loss can cancel orders on other books. A reduce-only stop that is not attached outlives a liquidation, as it does any other close.

## Test

`StopLossTest.aFarBidThatPutsTheAccountBelowMaintenanceDoesNotGetItRefused`, `thatBidGoesIfItsMarginIsNeededToReachTheBook` and `aLiquidationThatOnlyCancelsLeavesItAndThenRests`.
