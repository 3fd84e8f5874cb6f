# KR1: A replace was told that a live order was unknown

Status: fixed.

Found by: the outside test of the mended rules, as a lead.

## How it showed

While the sequencers' clocks disagreed after a restart, a replace got `UnknownOrder`. The order was never cancelled, and could trade once the clocks agreed.

## Cause

A replace called every void order unknown, because the next tick was sure to cancel it. That is not true of an order that [may only have expired](KC1-one-wild-clock-expired-orders.md). Nor is it true of one that becomes void after an auction has counted it, which still trades.

## Fix

From cluster version 5, the first gets `VenueRestarted` and the second `InstrumentNotOpen`. Neither says that the order has gone.

## Test

`AfterAnOutageTest.aReplaceIsNotToldThatSuchAnOrderIsUnknown` and `FrozenBookTest.anOrderThatExpiresMeanwhileIsNotCalledUnknown` failed without the fix.

## Cost

None.
