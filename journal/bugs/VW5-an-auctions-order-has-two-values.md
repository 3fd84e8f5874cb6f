# VW5: An order that traded in a perpetual's auction has two values

Status: fixed.

Found by: the outside test of the views of orders and markets.

## How it showed

After 30 fills, `cumExecValue` was 370.507077 in `order/realtime` and 370.50705 in `order/history`. The first is what was settled. They differ by at most an atom for each fill, and balances and the ledger are right.

## Cause

A perpetual's `OrderFilled` did not report its value, so the web server rounded it as matching does. An auction rounds the running total of all accounts' executions instead.

## Fix

From cluster version 5, `OrderFilled` has the `notional` at which it was settled. The history keeps it in a new column of `fills`, and the web server uses it in every view.
The web server alone could not have mended it, because an account's responses say neither that a fill was in an auction nor what others executed before it. So fills from before that version keep their estimate, which rounds each fill as matching does. It can differ by an atom for each fill from what 0.4.0 showed.

Sending the field only for auctions would have saved its bytes, but every client would then have to work out all other fills' values for ever.

## Test

`WebAnswersTest.anAuctionsOrderHasOneValue` failed without the fix. Its traders now have IDs that nothing else takes. It had failed with `AlreadyExists` instead when the whole class ran.

## Cost

Each `OrderFilled` and each row of `fills` is 8 bytes longer. PostgreSQL may fail one read on each of a running web server's connections when the column is added.
