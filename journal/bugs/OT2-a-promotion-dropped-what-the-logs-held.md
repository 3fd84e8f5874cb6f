# OT2: A promotion dropped orders that all the logs held

Status: fixed.

Found by: a test of two sites on real processes.

## How it showed

All three places lost power, and only the trading site came back. `recover` said that nothing was lost, and the promotion undid 899 accepted orders.

## Cause

A promotion went by the ends of streams, which are forced only after every 256 kB. It then discarded the Raft logs, which had every order.

## Fix

It takes the furthest stream, and then whatever the best log within reach adds to it. See [1600](../1600-one-history-for-the-plan-and-the-promotion.md).

## Test

`DisasterTest.theTradingSiteKeepsWhatOnlyItsLogsHoldAfterAPowerCutEverywhere`, and `fence.pml` with `-DSTREAMS_ONLY`.

## Cost

Each sequencer numbers its log once for a promotion. There are two new messages between sequencers, which release 0.6.0 declines, and the file `promotion-tail`.
