# VW5: An order that traded in a perpetual's auction has two values

Status: open.

Found by: the outside test of the views of orders and markets.

## How it showed

After 30 fills, `cumExecValue` was 370.507077 in `order/realtime` and 370.50705 in `order/history`. The first is what was settled. They differ by at most an atom for each fill, and balances and the ledger are right.

## Cause

A perpetual's `OrderFilled` does not report its value, so the web server rounds it as matching does. An auction rounds the running total of all accounts' executions instead.

## Fix

None has been built, and none can be in the web server. An account's responses say neither that a fill was in an auction nor what others executed before it.
The history could work the value out into a new column, but the private stream would then disagree with it about the same fill. The cure is a field in `OrderFilled`, under a new cluster version.

## Test

`WebAnswersTest.anAuctionsOrderHasOneValue` is expected to fail.

## Cost

None.
