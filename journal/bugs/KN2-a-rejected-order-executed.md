# KN2, KN3: An order that had been rejected executed when a copy of it came

Status: fixed, once cluster version 6 is final.

Found by: a second look at the known bugs, at 908eb3d2.

## How it showed

A web order was rejected for lack of funds. Funds were freed, and an earlier copy with its `orderLinkId`, which had been held up, filled (KN2). A FIX order was rejected, and its copy with PossResend filled (KN3).
The same kind had a third case. A FIX copy that was over a minute old, and whose ClOrdID had been forgotten, was told "rejected" although its first copy had filled.

## Cause

Only an accepted order took its tag, so the venue had no memory of a rejection. An order that a front end shed reached the sequence without its tag, and the web server refused an unknown symbol by itself.

## Fix

Every rejection of a request with a tag passes through `FirstOutcomes`, which gives a copy its first copy's outcome and remembers a first copy's rejection. A shed order keeps its tag, as `ShedTagged`, and the web server has the sequence reject an unknown symbol.
A copy that may be older than its account's memory gets `TagForgotten`, which FIX gives as a BusinessMessageReject. [Journal 860](../860-tags-on-pages.md) has the options.

The web server used to send a stop without a direction twice, under one tag. The core now chooses the direction.

## Test

`FirstOutcomeTest`, `FixRequestsTest.aResentCopyOfARejectedOrderIsRejectedAgainThoughItCouldNowFill` and those after it, `SheddingTest.aTaggedOrderThatIsShedUsesUpItsTag`, `TraderReportTest`, and `testing/ccxt/copies.test.js`.

## Cost

A program that retries a rejected order must give it a new ID. That includes a web order that was sequenced late, was shed or passed its key's rate, which ccxt used to retry by itself.
